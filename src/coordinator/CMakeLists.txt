epochstore_generate_schemas(generated_sources)
epochstore_add_module(coordinator DEPENDS epochstore_consensus epochstore_migration epochstore_protocol
                      GENERATED_SOURCES ${generated_sources}
                      TEST_DEPENDS epochstore_simulated_runtime DETERMINISTIC
                      TEST_COST 40 TEST_SHARD_COUNT 4)
