epochstore_add_module(client_faults DEPENDS epochstore_simulated_agent epochstore_server
                      epochstore_coordinator)
