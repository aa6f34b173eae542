epochstore_add_module(integration DEPENDS epochstore_client epochstore_cluster GTest::gmock)
target_include_directories(epochstore_integration PUBLIC ${PROJECT_SOURCE_DIR}/tests)
add_dependencies(integration_test epochstore)

# Under ThreadSanitizer its 64 MiB records take minutes.
if(EPOCHSTORE_SANITIZERS STREQUAL "thread")
  set_property(TEST integration_test APPEND PROPERTY ENVIRONMENT
               "GTEST_FILTER=-BadInputTest.AcceptsInputAtTheLimits")
endif()
