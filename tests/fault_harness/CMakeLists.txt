epochstore_add_module(fault_harness DEPENDS epochstore_client)
target_include_directories(epochstore_fault_harness PUBLIC ${PROJECT_SOURCE_DIR}/tests)
epochstore_add_executable(epochstore-workload epochstore_fault_harness)

add_library(hang_disk MODULE hang_disk.c)
target_compile_options(hang_disk PRIVATE -fno-sanitize=all)
target_link_options(hang_disk PRIVATE -fno-sanitize=all)
set_target_properties(hang_disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_dependencies(epochstore-workload epochstore epochstore-agent hang_disk)

find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
add_test(NAME history_checker
         COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_check_history.py)
add_test(NAME launch_checker
         COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_check_launches.py)
add_test(NAME fault_harness
         COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/run_faults.py
                 --bin-directory $<TARGET_FILE_DIR:epochstore> --seed 1)
add_test(NAME fault_harness_five_coordinators
         COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/run_faults.py
                 --bin-directory $<TARGET_FILE_DIR:epochstore> --seed 1 --coordinators 5 --episodes 1)
add_test(NAME fault_harness_deferred_replication
         COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/run_faults.py
                 --bin-directory $<TARGET_FILE_DIR:epochstore> --seed 2 --replication deferred
                 --episodes 12)
