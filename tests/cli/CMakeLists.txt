find_package(Python3 REQUIRED COMPONENTS Interpreter)

file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
foreach(test_file IN LISTS test_files)
  cmake_path(GET test_file STEM stem)
  epochstore_add_test(cli_${stem} COST 20 COMMAND Python3::Interpreter -B ${test_file}
                      ENVIRONMENT "EPOCHSTORE_EXECUTABLE=$<TARGET_FILE:epochstore>")
  set_tests_properties(cli_${stem} PROPERTIES TIMEOUT 600)
endforeach()
