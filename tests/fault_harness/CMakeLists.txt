epochstore_add_module(fault_harness DEPENDS epochstore_client)
target_include_directories(epochstore_fault_harness PUBLIC ${PROJECT_SOURCE_DIR}/tests)
epochstore_add_executable(epochstore-workload epochstore_fault_harness)

add_library(hang_disk MODULE hang_disk.c)
target_compile_options(hang_disk PRIVATE -fno-sanitize=all)
target_link_options(hang_disk PRIVATE -fno-sanitize=all)
set_target_properties(hang_disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_dependencies(epochstore-workload epochstore epochstore-agent hang_disk)

find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
set(python Python3::Interpreter -B)
epochstore_add_test(history_checker DETERMINISTIC RELEASE_ONLY
                    COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/test_check_history.py)
epochstore_add_test(launch_checker DETERMINISTIC RELEASE_ONLY
                    COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/test_check_launches.py)

set(run_faults ${python} ${CMAKE_CURRENT_SOURCE_DIR}/run_faults.py
    --bin-directory $<TARGET_FILE_DIR:epochstore>)
epochstore_add_test(fault_harness COST 180 COMMAND ${run_faults} --seed 1)
epochstore_add_test(fault_harness_five_coordinators COST 15
                    COMMAND ${run_faults} --seed 1 --coordinators 5 --episodes 1)
epochstore_add_test(fault_harness_deferred_replication COST 80
                    COMMAND ${run_faults} --seed 2 --replication deferred --episodes 12)
epochstore_add_test(fault_harness_code_2_2 COST 80
                    COMMAND ${run_faults} --seed 4 --code 2+2 --episodes 12)
epochstore_add_test(fault_harness_code_4_2 COST 80
                    COMMAND ${run_faults} --seed 5 --code 4+2 --hosts 7 --episodes 12
                    --power-cuts 3)
epochstore_add_test(fault_harness_code_8_2 COST 80 COMMAND ${run_faults} --seed 6 --code 8+2
                    --hosts 11 --servers-per-host 1 --episodes 12 --agent on)
epochstore_add_test(fault_harness_code_server_faults COST 80 RELEASE_ONLY
                    COMMAND ${run_faults} --seed 10 --code 4+2 --hosts 7 --episodes 4
                    --first-faults drain:server remove:server hang_disk:server kill:server)
epochstore_add_test(fault_harness_files_and_layouts COST 80 RELEASE_ONLY
                    COMMAND ${run_faults} --seed 11 --files --episodes 12)
epochstore_add_test(fault_harness_rolling_upgrade COST 120 RELEASE_ONLY
                    COMMAND ${run_faults} --seed 12 --code 2+2 --files --episodes 12
                    --next-bin-directory ${PROJECT_BINARY_DIR}/next_release/bin)
epochstore_add_test(fault_harness_slow_links COST 80 RELEASE_ONLY
                    COMMAND ${run_faults} --seed 7 --slow-links --episodes 12)
# The slow server needs 15 to 20 s for its share of an epoch. Two epochs can overlap, and the
# rack's failure makes a commit need its catch-up: in half of its groups, or in most with the code.
set(run_slow_rack ${run_faults} --servers-per-host 1 --readers 1
    --separate-coordinators --writer-timeout-ms 60000 --timeout-seconds 300)
set(copies ${run_slow_rack} --seed 8 --max-value-bytes 1200000 --slow-rack-gap-seconds 60)
set(code_4_2 ${run_slow_rack} --seed 9 --max-value-bytes 3600000 --code 4+2 --hosts 8
    --slow-rack-gap-seconds 90)
foreach(layout copies code_4_2)
  epochstore_add_test(fault_harness_slow_rack_${layout} COST 150 RELEASE_ONLY COMMAND ${${layout}})
  epochstore_add_test(fault_harness_early_rack_${layout} COST 130 RELEASE_ONLY
                      COMMAND ${${layout}} --rack-returns-early)
endforeach()
# The variable makes this run encrypted also without root, where all hosts have loopback addresses.
epochstore_add_test(fault_harness_encryption COST 80 ENVIRONMENT EPOCHSTORE_ENCRYPT_LOOPBACK=1
                    COMMAND ${run_faults} --seed 3 --episodes 9 --key-rotation-interval 3 --agent on)
foreach(scenario late_requests move_within_rack damaged_manifests)
  epochstore_add_test(fault_scenario_${scenario} COST 15
                      COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/run_scenarios.py ${scenario}
                              --bin-directory $<TARGET_FILE_DIR:epochstore>)
endforeach()
