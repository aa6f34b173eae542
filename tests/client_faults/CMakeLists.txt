epochstore_add_module(client_faults DEPENDS epochstore_simulated_runtime epochstore_client
                      epochstore_server epochstore_coordinator)
