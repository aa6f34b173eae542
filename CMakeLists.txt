cmake_minimum_required(VERSION 3.25)
project(epochstore VERSION 0.1.0 LANGUAGES C CXX)

option(EPOCHSTORE_BUILD_TESTS "Build the tests" ON)
option(EPOCHSTORE_BUILD_FUZZERS "Link each *_fuzzer.cc with libFuzzer" OFF)
set(EPOCHSTORE_SANITIZERS "" CACHE STRING "Value of -fsanitize=, or empty")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/modules.cmake)
include(cmake/schemas.cmake)

if(EPOCHSTORE_BUILD_TESTS)
  enable_testing()
endif()

epochstore_add_subdirectories(src)
if(EPOCHSTORE_BUILD_TESTS)
  epochstore_add_subdirectories(tests)
endif()
