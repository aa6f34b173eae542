epochstore_add_module(runtime DEPENDS epochstore_common external::sodium external::uring
                      TEST_DEPENDS epochstore_simulated_runtime TEST_COST 15)
target_link_libraries(epochstore_runtime PRIVATE external::ssl)
if(EPOCHSTORE_SANITIZERS)
  set_source_files_properties(system_runtime.cc PROPERTIES
                              COMPILE_DEFINITIONS EPOCHSTORE_HAS_SANITIZERS)
endif()
