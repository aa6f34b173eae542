epochstore_add_module(common DEPENDS Threads::Threads)
target_include_directories(epochstore_common PUBLIC
  ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src ${PROJECT_BINARY_DIR}/src)
# Debian ships no static fmt.
target_compile_definitions(epochstore_common PUBLIC FMT_HEADER_ONLY)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_source_files_properties(hash_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
  set_source_files_properties(hash_avx512.cc PROPERTIES COMPILE_OPTIONS -mavx512f)
endif()
