epochstore_add_module(simulator DEPENDS epochstore_simulated_agent epochstore_server
                      epochstore_coordinator)
epochstore_add_executable(epochstore-simulator epochstore_simulator)

include(ProcessorCount)
ProcessorCount(processor_count)
if(EPOCHSTORE_SANITIZERS)
  set(simulator_arguments --seed-count 200)
  set(membership_seed_count 50)
else()
  set(simulator_arguments --seed-count 2000
      --required-counters ${CMAKE_CURRENT_SOURCE_DIR}/required_counters.txt)
  set(membership_seed_count 500)
endif()
add_test(NAME simulator COMMAND epochstore-simulator ${simulator_arguments})
add_test(NAME simulator_membership COMMAND epochstore-simulator --profile membership
         --seed-count ${membership_seed_count})
set_tests_properties(simulator simulator_membership
                     PROPERTIES PROCESSORS ${processor_count} TIMEOUT 1800)

find_package(Python3 REQUIRED COMPONENTS Interpreter)
add_test(NAME mutation_patterns COMMAND Python3::Interpreter -B
         ${CMAKE_CURRENT_SOURCE_DIR}/check_mutations.py --patterns-only)
