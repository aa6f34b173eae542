epochstore_generate_schemas(generated_sources)
epochstore_add_module(migration DEPENDS epochstore_common protobuf::libprotobuf
                      GENERATED_SOURCES ${generated_sources} DETERMINISTIC)
add_subdirectory(containers)
