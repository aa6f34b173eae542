epochstore_generate_schemas(generated_sources)
epochstore_add_module(storage DEPENDS epochstore_protocol GENERATED_SOURCES ${generated_sources}
                      TEST_DEPENDS epochstore_simulated_runtime)

# The 35,040-epoch runs take minutes under a sanitizer and reach no further code.
if(EPOCHSTORE_BUILD_TESTS AND EPOCHSTORE_SANITIZERS)
  set_property(TEST storage_test APPEND PROPERTY ENVIRONMENT "GTEST_FILTER=-*YearOf*")
endif()
