find_package(Python3 REQUIRED COMPONENTS Interpreter)

foreach(name IN ITEMS includes links references)
  add_test(NAME repository_${name}
           COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(repository_${name} PROPERTIES LABELS release_only)
endforeach()
