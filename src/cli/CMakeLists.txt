epochstore_add_module(cli DEPENDS epochstore_cluster epochstore_container_migration
                                  epochstore_coordinator epochstore_mount)
epochstore_add_executable(epochstore epochstore_cli epochstore_client epochstore_server)
if(EPOCHSTORE_SANITIZERS)
  set_source_files_properties(main.cc PROPERTIES COMPILE_DEFINITIONS EPOCHSTORE_HAS_SANITIZERS)
endif()
