epochstore_add_module(scale DEPENDS epochstore_simulated_agent epochstore_server
                      epochstore_coordinator DETERMINISTIC TEST_COST 12 TEST_SHARD_COUNT 4)
epochstore_add_executable(epochstore-scale-simulator epochstore_scale)
