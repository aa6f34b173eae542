epochstore_generate_schemas(generated_sources)
epochstore_add_module(consensus DEPENDS epochstore_protocol external::raft
                      GENERATED_SOURCES ${generated_sources}
                      TEST_DEPENDS epochstore_simulated_runtime DETERMINISTIC TEST_COST 9)
