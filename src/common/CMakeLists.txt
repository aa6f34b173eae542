# What processes exchange. A server's own files are not, and carry their version themselves.
file(GLOB_RECURSE format_files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}
     ${PROJECT_SOURCE_DIR}/src/*.proto)
list(FILTER format_files EXCLUDE REGEX "^src/(migration|storage)/")
list(APPEND format_files include/epochstore/status.h src/coordinator/state/state_machine.h
     src/protocol/data/batch.cc src/protocol/data/record.h)
list(TRANSFORM format_files PREPEND ${PROJECT_SOURCE_DIR}/)
set(version_script ${PROJECT_SOURCE_DIR}/cmake/generate_version.cmake)
set(version_source ${CMAKE_CURRENT_BINARY_DIR}/version.cc)
add_custom_command(OUTPUT ${version_source}
  COMMAND ${CMAKE_COMMAND} -DVERSION=${PROJECT_VERSION} "-DINPUTS=${format_files}"
          -DOUTPUT=${version_source} -P ${version_script}
  DEPENDS ${format_files} ${version_script} VERBATIM)

epochstore_add_module(common DEPENDS Threads::Threads ${CMAKE_DL_LIBS}
                      GENERATED_SOURCES ${version_source} ${EPOCHSTORE_FMT_SOURCE})
target_include_directories(epochstore_common PUBLIC
  ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src ${PROJECT_BINARY_DIR}/src)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_source_files_properties(hash_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
  set_source_files_properties(hash_avx512.cc PROPERTIES COMPILE_OPTIONS -mavx512f)
  set_source_files_properties(hash_avx2.cc hash_avx512.cc PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
endif()
# Abseil's containers are header-only, except for the iterator checks that a sanitizer turns on.
if(EPOCHSTORE_SANITIZERS)
  target_link_libraries(epochstore_common PUBLIC absl_raw_logging_internal)
endif()
