find_package(Python3 REQUIRED COMPONENTS Interpreter)

foreach(test_class IN ITEMS PatternTest FaultTest DriverTest EnsembleTest)
  epochstore_add_test(bench_${test_class} COST 60
    COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_bench.py ${test_class}
    ENVIRONMENT "EPOCHSTORE_BENCH_EXECUTABLE=$<TARGET_FILE:epochstore-bench>")
  set_tests_properties(bench_${test_class} PROPERTIES TIMEOUT 900)
endforeach()
