# The 35,040-epoch runs take minutes under a sanitizer and reach no further code.
if(EPOCHSTORE_SANITIZERS)
  set(test_filter -*YearOf*)
endif()

epochstore_generate_schemas(generated_sources)
# Each StoreModelTest needs a shard of its own, and starts before the simulator.
epochstore_add_module(storage DEPENDS epochstore_protocol GENERATED_SOURCES ${generated_sources}
                      TEST_DEPENDS epochstore_simulated_runtime DETERMINISTIC
                      TEST_COST 120 TEST_SHARD_COUNT 12 TEST_FILTER ${test_filter})
