epochstore_add_module(client_faults DEPENDS epochstore_simulated_agent epochstore_server
                      epochstore_coordinator DETERMINISTIC TEST_COST 30 TEST_SHARD_COUNT 4)
