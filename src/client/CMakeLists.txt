find_package(Threads REQUIRED)
epochstore_generate_schemas(generated_sources)
epochstore_add_module(client DEPENDS epochstore_config Threads::Threads
                      GENERATED_SOURCES ${generated_sources})
