epochstore_add_module(rank_benchmark DEPENDS epochstore_bench epochstore_client epochstore_server)
epochstore_add_executable(epochstore-rank-benchmark epochstore_rank_benchmark epochstore_agent)
add_dependencies(epochstore-rank-benchmark epochstore)
if(EPOCHSTORE_BUILD_TESTS)
  foreach(storage IN ITEMS null files)
    epochstore_add_test(rank_benchmark_${storage} COMMAND epochstore-rank-benchmark
      --ranks 3 --servers 4 --rank-bytes 20000000 --payload ocean --storage ${storage})
  endforeach()
endif()
