include(${PROJECT_SOURCE_DIR}/cmake/formats.cmake)
list(TRANSFORM format_definition_files PREPEND ${PROJECT_SOURCE_DIR}/)
file(GLOB_RECURSE format_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.proto
     ${PROJECT_SOURCE_DIR}/formats/*.txt)
set(version_script ${PROJECT_SOURCE_DIR}/cmake/generate_version.cmake)
set(version_source ${CMAKE_CURRENT_BINARY_DIR}/version.cc)
add_custom_command(OUTPUT ${version_source}
  COMMAND ${CMAKE_COMMAND} -DVERSION=${PROJECT_VERSION} -DOUTPUT=${version_source}
          -P ${version_script}
  DEPENDS ${format_files} ${format_definition_files} ${version_script}
          ${PROJECT_SOURCE_DIR}/cmake/formats.cmake VERBATIM)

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
