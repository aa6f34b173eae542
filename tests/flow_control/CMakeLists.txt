epochstore_add_module(flow_control DEPENDS epochstore_simulated_runtime epochstore_client
                      epochstore_server epochstore_coordinator
                      DETERMINISTIC TEST_COST 30 TEST_SHARD_COUNT 12)
