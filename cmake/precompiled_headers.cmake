# Sanitizer builds precompile the library headers, which saves a quarter of their compile time.
# Release builds do not, so that they reject a missing #include.

# Makes `target` use the precompiled header `kind`: library, or test for an executable with
# GoogleTest.
function(epochstore_use_precompiled_header target kind)
  if(EPOCHSTORE_SANITIZERS)
    target_precompile_headers(${target} REUSE_FROM ${kind}_headers)
  endif()
endfunction()

if(NOT EPOCHSTORE_SANITIZERS)
  return()
endif()

# ccache handles a precompiled header only with these two settings.
add_compile_options("$<$<COMPILE_LANG_AND_ID:CXX,Clang>:SHELL:-Xclang -fno-pch-timestamp>")
if(CCACHE_PROGRAM)
  list(PREPEND CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_SLOPPINESS=pch_defines,time_macros)
endif()

set(empty_source ${PROJECT_BINARY_DIR}/empty.cc)
file(CONFIGURE OUTPUT ${empty_source} CONTENT "")
add_library(library_headers OBJECT ${empty_source})
target_precompile_headers(library_headers PRIVATE ${CMAKE_CURRENT_LIST_DIR}/library_headers.h)
if(EPOCHSTORE_BUILD_TESTS)
  # An executable, because the header must be compiled with the -fPIE of its users.
  add_executable(test_headers ${empty_source})
  target_link_libraries(test_headers PRIVATE GTest::gmock GTest::gtest_main)
  target_precompile_headers(test_headers PRIVATE
    ${CMAKE_CURRENT_LIST_DIR}/library_headers.h <gmock/gmock.h> <gtest/gtest.h>)
endif()
