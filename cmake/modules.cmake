# Adds every subdirectory of `parent` that has a CMakeLists.txt.
function(epochstore_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Lists the files below the current directory whose names match `pattern`. A subdirectory with its
# own CMakeLists.txt is a separate module, and is left out.
function(epochstore_list_module_files output_variable pattern)
  file(GLOB_RECURSE files CONFIGURE_DEPENDS ${pattern})
  file(GLOB nested_list_files CONFIGURE_DEPENDS */CMakeLists.txt)
  foreach(list_file IN LISTS nested_list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    file(GLOB_RECURSE nested_files ${directory}/${pattern})
    list(REMOVE_ITEM files ${nested_files})
  endforeach()
  set(${output_variable} ${files} PARENT_SCOPE)
endfunction()

add_custom_target(fuzzers)

# Builds each *_fuzzer.cc of the current directory with libFuzzer, linked with the arguments.
# Without EPOCHSTORE_BUILD_FUZZERS they are only compiled, so that the linters see them.
function(epochstore_add_fuzzers)
  epochstore_list_module_files(sources *_fuzzer.cc)
  foreach(source IN LISTS sources)
    cmake_path(GET source STEM name)
    if(EPOCHSTORE_BUILD_FUZZERS)
      add_executable(${name} ${source})
      target_link_options(${name} PRIVATE -fsanitize=fuzzer)
      add_dependencies(fuzzers ${name})
    else()
      add_library(${name} OBJECT ${source})
    endif()
    target_link_libraries(${name} PRIVATE ${ARGN})
  endforeach()
endfunction()

# Builds the current directory's sources as the library `epochstore_<name>`, and its *_test.cc
# files as the test `<name>_test`. Each *_fuzzer.cc is a fuzzer; main.cc is left to the caller.
# DETERMINISTIC, TEST_COST (of one shard) and TEST_SHARD_COUNT are explained in testing.cmake.
# TEST_FILTER is a --gtest_filter.
function(epochstore_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "DETERMINISTIC" "TEST_COST;TEST_SHARD_COUNT;TEST_FILTER"
                        "DEPENDS;TEST_DEPENDS;GENERATED_SOURCES")
  if(module_DETERMINISTIC AND EPOCHSTORE_SANITIZERS STREQUAL "thread")
    # This build runs none of the directory's tests, and so needs only what other targets link.
    set_property(DIRECTORY PROPERTY EXCLUDE_FROM_ALL ON)
  endif()
  epochstore_list_module_files(sources *.cc)
  epochstore_list_module_files(test_sources *_test.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzzer|/main)\\.cc$")

  if(sources OR module_GENERATED_SOURCES)
    add_library(epochstore_${name} STATIC ${sources} ${module_GENERATED_SOURCES})
    target_link_libraries(epochstore_${name} PUBLIC ${module_DEPENDS})
    epochstore_use_precompiled_header(epochstore_${name} library)
  else()
    add_library(epochstore_${name} INTERFACE)
    target_link_libraries(epochstore_${name} INTERFACE ${module_DEPENDS})
  endif()

  if(EPOCHSTORE_BUILD_TESTS)
    epochstore_add_fuzzers(epochstore_${name} ${module_TEST_DEPENDS})
  endif()
  if(EPOCHSTORE_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
    target_link_libraries(${name}_test PRIVATE epochstore_${name} ${module_TEST_DEPENDS}
                          GTest::gmock GTest::gtest_main external::rapidcheck)
    epochstore_use_precompiled_header(${name}_test test)
    set(test_options COST ${module_TEST_COST})
    if(module_DETERMINISTIC)
      list(APPEND test_options DETERMINISTIC)
    endif()
    epochstore_add_gtest(${name}_test ${test_options}
                         SHARD_COUNT ${module_TEST_SHARD_COUNT} FILTER ${module_TEST_FILTER})
  endif()
endfunction()

# Links the C++ runtime into `target`. The sanitizers need the shared one.
function(epochstore_link_static_runtime target)
  if(NOT EPOCHSTORE_SANITIZERS)
    target_link_options(${target} PRIVATE -static-libstdc++)
  endif()
endfunction()

# Adds an executable that needs only libc at run time.
function(epochstore_add_executable name)
  add_executable(${name} main.cc)
  target_link_libraries(${name} PRIVATE ${ARGN})
  epochstore_link_static_runtime(${name})
  # Libraries keep the shared unwinder, because pthread_exit() unwinds their frames with it.
  if(NOT EPOCHSTORE_SANITIZERS)
    target_link_options(${name} PRIVATE -static-libgcc)
  endif()
endfunction()
