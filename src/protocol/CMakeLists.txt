epochstore_generate_schemas(generated_sources)
epochstore_add_module(protocol DEPENDS epochstore_runtime protobuf::libprotobuf
                      GENERATED_SOURCES ${generated_sources})
