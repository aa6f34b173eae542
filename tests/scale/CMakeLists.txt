epochstore_add_module(scale DEPENDS epochstore_simulated_agent epochstore_server
                      epochstore_coordinator)
epochstore_add_executable(epochstore-scale-simulator epochstore_scale)
