epochstore_add_module(simulator DEPENDS epochstore_simulated_agent epochstore_server
                      epochstore_coordinator DETERMINISTIC)
epochstore_add_executable(epochstore-simulator epochstore_simulator)
# glibc's allocator takes a fifth of a seed's time. The sanitizers bring their own.
if(NOT EPOCHSTORE_SANITIZERS)
  epochstore_import_static_library(tcmalloc_minimal gperftools/tcmalloc.h)
  target_link_libraries(epochstore-simulator PRIVATE external::tcmalloc_minimal)
endif()

include(ProcessorCount)
ProcessorCount(processor_count)
if(EPOCHSTORE_SANITIZERS)
  # The CPU limit that ends an endless loop follows the sanitizer's slowdown.
  set(simulator_arguments --seed-count 200 --max-cpu-seconds 1200)
  set(membership_arguments --seed-count 50 --max-cpu-seconds 1200)
  set(sparse_arguments --seed-count 20 --max-cpu-seconds 1200)
  set(coded_arguments --seed-count 40 --max-cpu-seconds 1200)
else()
  set(simulator_arguments --seed-count 2000
      --required-counters ${CMAKE_CURRENT_SOURCE_DIR}/required_counters.txt)
  set(membership_arguments --seed-count 500)
  set(sparse_arguments --seed-count 300)
  set(coded_arguments --seed-count 600
      --required-counters ${CMAKE_CURRENT_SOURCE_DIR}/required_coded_counters.txt)
endif()
epochstore_add_test(simulator DETERMINISTIC COST 100
                    COMMAND epochstore-simulator ${simulator_arguments})
epochstore_add_test(simulator_membership DETERMINISTIC COST 100
  COMMAND epochstore-simulator --profile membership ${membership_arguments})
epochstore_add_test(simulator_sparse DETERMINISTIC COST 100
  COMMAND epochstore-simulator --profile sparse ${sparse_arguments})
epochstore_add_test(simulator_coded DETERMINISTIC COST 100
  COMMAND epochstore-simulator --profile coded ${coded_arguments})
# Each uses all processors. Claiming three quarters runs one at a time, without waiting for the last
# of the long single-threaded tests.
math(EXPR claimed_count "${processor_count} - ${processor_count} / 4")
set_tests_properties(simulator simulator_membership simulator_sparse simulator_coded
                     PROPERTIES PROCESSORS ${claimed_count})

find_package(Python3 REQUIRED COMPONENTS Interpreter)
epochstore_add_test(mutation_patterns DETERMINISTIC RELEASE_ONLY
  COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/check_mutations.py --patterns-only)
