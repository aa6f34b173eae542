find_package(Python3 REQUIRED COMPONENTS Interpreter)

foreach(name IN ITEMS formats includes known_issues links references)
  epochstore_add_test(repository_${name} DETERMINISTIC RELEASE_ONLY
                      COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
endforeach()
epochstore_add_test(repository_bug_index DETERMINISTIC RELEASE_ONLY
                    COMMAND Python3::Interpreter ${PROJECT_SOURCE_DIR}/scripts/index_bugs.py --check)
