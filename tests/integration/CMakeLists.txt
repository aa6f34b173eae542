# Under ThreadSanitizer its 64 MiB records take minutes.
if(EPOCHSTORE_SANITIZERS STREQUAL "thread")
  set(test_filter -BadInputTest.AcceptsInputAtTheLimits)
endif()

epochstore_add_module(integration DEPENDS epochstore_client epochstore_cluster GTest::gmock
                      TEST_COST 60 TEST_FILTER ${test_filter})
target_include_directories(epochstore_integration PUBLIC ${PROJECT_SOURCE_DIR}/tests)
add_dependencies(integration_test epochstore)
