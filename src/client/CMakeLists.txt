find_package(Threads REQUIRED)
epochstore_add_module(client DEPENDS epochstore_config Threads::Threads)
