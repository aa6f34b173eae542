epochstore_add_module(log_loss DEPENDS epochstore_simulated_runtime epochstore_container_migration
                      epochstore_server epochstore_coordinator DETERMINISTIC TEST_COST 7)
