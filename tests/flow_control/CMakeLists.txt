epochstore_add_module(flow_control DEPENDS epochstore_simulated_runtime epochstore_client
                      epochstore_server epochstore_coordinator)

# In one process these simulations take five minutes, and over twenty under AddressSanitizer.
set(last_shard_index 7)
math(EXPR shard_count "${last_shard_index} + 1")
set_property(TEST flow_control_test APPEND PROPERTY ENVIRONMENT
             GTEST_TOTAL_SHARDS=${shard_count} GTEST_SHARD_INDEX=0)
foreach(index RANGE 1 ${last_shard_index})
  add_test(NAME flow_control_test_${index} COMMAND flow_control_test)
  set_property(TEST flow_control_test_${index} PROPERTY ENVIRONMENT RC_PARAMS=seed=1
               GTEST_TOTAL_SHARDS=${shard_count} GTEST_SHARD_INDEX=${index})
endforeach()
