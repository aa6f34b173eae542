epochstore_add_module(cli DEPENDS epochstore_archive epochstore_cluster)
epochstore_add_executable(epochstore epochstore_cli epochstore_client epochstore_coordinator
                          epochstore_server)
