# A missing spin fails these tests instead of skipping them.
function(add_model_check name model expected_error_count cost)
  epochstore_add_test(${name} DETERMINISTIC RELEASE_ONLY COST ${cost}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh ${model} ${expected_error_count} ${ARGN})
endfunction()

foreach(model_name replication departure publication witnesses majority_restart directives
                   coded_commit coded_quorum coded_aggregation roster lost_entries lost_moves)
  set(model ${PROJECT_SOURCE_DIR}/spec/${model_name}.pml)
  add_model_check(model_check_${model_name} ${model} 0 40)  # A whole search takes longest.

  # Each safeguard that the model can remove must be necessary.
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${model})
  file(STRINGS ${model} switch_lines REGEX "^#ifdef WITHOUT_")
  foreach(line IN LISTS switch_lines)
    string(REPLACE "#ifdef " "" switch "${line}")
    string(TOLOWER ${switch} name)
    add_model_check(model_check_${name} ${model} 1 0 -D${switch})
  endforeach()
endforeach()
