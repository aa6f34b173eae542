# Registers the test `name`, which runs COMMAND.
#   DETERMINISTIC: it starts no thread and reads no clock. Load cannot change its result, and
#                  ThreadSanitizer can find nothing in it.
#   RELEASE_ONLY:  it runs none of the build's code, so a sanitizer build leaves it out.
#   COST:          its approximate seconds in a release build. Costly tests start first.
function(epochstore_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "DETERMINISTIC;RELEASE_ONLY" "COST" "COMMAND;ENVIRONMENT")
  if(test_RELEASE_ONLY AND EPOCHSTORE_SANITIZERS)
    return()
  endif()
  add_test(NAME ${name} COMMAND ${test_COMMAND})
  set_property(TEST ${name} PROPERTY ENVIRONMENT ${test_ENVIRONMENT})
  set_property(TEST ${name} PROPERTY COST ${test_COST})
  if(test_DETERMINISTIC)
    set_property(TEST ${name} PROPERTY LABELS deterministic)
  endif()
endfunction()

# Registers the GoogleTest executable `target` as the test `target`, or with a SHARD_COUNT as the
# tests `target_0`, `target_1` and so on. FILTER is a --gtest_filter. The other arguments are those
# of epochstore_add_test.
function(epochstore_add_gtest target)
  cmake_parse_arguments(PARSE_ARGV 1 test "" "SHARD_COUNT;FILTER" "")
  set(arguments ${test_UNPARSED_ARGUMENTS} COMMAND ${target} ENVIRONMENT RC_PARAMS=seed=1)
  if(test_FILTER)
    list(APPEND arguments GTEST_FILTER=${test_FILTER})
  endif()
  if(NOT test_SHARD_COUNT)
    epochstore_add_test(${target} ${arguments})
    return()
  endif()
  math(EXPR last_index "${test_SHARD_COUNT} - 1")
  foreach(index RANGE ${last_index})
    epochstore_add_test(${target}_${index} ${arguments}
                        GTEST_TOTAL_SHARDS=${test_SHARD_COUNT} GTEST_SHARD_INDEX=${index})
  endforeach()
endfunction()
