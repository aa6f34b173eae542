find_package(Python3 REQUIRED COMPONENTS Interpreter)

foreach(test_class IN ITEMS PatternTest FaultTest DriverTest)
  add_test(NAME bench_${test_class}
           COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_bench.py ${test_class})
  set_tests_properties(bench_${test_class} PROPERTIES
    ENVIRONMENT "EPOCHSTORE_BENCH_EXECUTABLE=$<TARGET_FILE:epochstore-bench>" TIMEOUT 900)
endforeach()
