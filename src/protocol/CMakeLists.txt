epochstore_generate_schemas(generated_sources)
epochstore_add_module(protocol DEPENDS epochstore_runtime protobuf::libprotobuf external::lz4
                      external::isal
                      TEST_DEPENDS epochstore_simulated_runtime GENERATED_SOURCES ${generated_sources})
