find_package(Python3 REQUIRED COMPONENTS Interpreter)

file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
foreach(test_file IN LISTS test_files)
  cmake_path(GET test_file STEM stem)
  add_test(NAME cli_${stem} COMMAND Python3::Interpreter -B ${test_file})
  set_tests_properties(cli_${stem} PROPERTIES
    ENVIRONMENT "EPOCHSTORE_EXECUTABLE=$<TARGET_FILE:epochstore>" TIMEOUT 600)
endforeach()
