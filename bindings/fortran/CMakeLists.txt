# The Fortran module. This directory is also installed, as a project of its own that replaces the
# module of its installation with one for another compiler.
cmake_minimum_required(VERSION 3.25)
if(CMAKE_SOURCE_DIR STREQUAL CMAKE_CURRENT_SOURCE_DIR)
  project(epochstore_fortran LANGUAGES C Fortran)
  cmake_path(SET CMAKE_INSTALL_PREFIX NORMALIZE ${PROJECT_SOURCE_DIR}/../../..)
  find_package(epochstore REQUIRED PATHS ${CMAKE_INSTALL_PREFIX} NO_DEFAULT_PATH)
  cmake_path(SET library_directory NORMALIZE ${epochstore_DIR}/../..)
  file(RELATIVE_PATH CMAKE_INSTALL_LIBDIR ${CMAKE_INSTALL_PREFIX} ${library_directory})
  string(REGEX REPLACE "/$" "" CMAKE_INSTALL_LIBDIR ${CMAKE_INSTALL_LIBDIR})
  include(GNUInstallDirs)
  set(CMAKE_POSITION_INDEPENDENT_CODE ON)
  # The configuration of the installed targets file that this build replaces.
  set(CMAKE_BUILD_TYPE Release)
endif()

add_library(epochstore_fortran STATIC
  descriptor.c epochstore.f90 epochstore_checkpointers.f90 epochstore_clients.f90
  epochstore_constants.f90 epochstore_interface.f90 epochstore_readers.f90 epochstore_retention.f90
  epochstore_support.f90 epochstore_writers.f90)
set_target_properties(epochstore_fortran PROPERTIES
  EXPORT_NAME fortran Fortran_MODULE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/modules)
target_include_directories(epochstore_fortran PUBLIC
  $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}/modules>
  $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}/epochstore/fortran>)
target_link_libraries(epochstore_fortran PUBLIC epochstore::client)
# -frecursive keeps local variables on the stack, so that OpenMP threads can share a reader.
target_compile_options(epochstore_fortran PRIVATE
  "$<$<COMPILE_LANG_AND_ID:Fortran,GNU>:-std=f2018;-Wall;-frecursive>")
target_compile_definitions(epochstore_fortran PRIVATE
  EPOCHSTORE_IS_GFORTRAN=$<Fortran_COMPILER_ID:GNU>)

# The descriptor's layout is the Fortran compiler's, so its header must be too. A copy keeps that
# compiler's other headers away from the C compiler.
cmake_path(GET CMAKE_Fortran_COMPILER PARENT_PATH compiler_directory)
find_file(EPOCHSTORE_FORTRAN_BINDING_HEADER ISO_Fortran_binding.h
  HINTS ${CMAKE_Fortran_IMPLICIT_LINK_DIRECTORIES} ${compiler_directory}/..
  PATH_SUFFIXES include REQUIRED)
configure_file(${EPOCHSTORE_FORTRAN_BINDING_HEADER} descriptor/ISO_Fortran_binding.h COPYONLY)
target_include_directories(epochstore_fortran SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/descriptor)

add_library(epochstore_fortran_mpi INTERFACE)
set_target_properties(epochstore_fortran_mpi PROPERTIES EXPORT_NAME fortran_mpi)
target_link_libraries(epochstore_fortran_mpi INTERFACE epochstore_fortran)
target_sources(epochstore_fortran_mpi INTERFACE
  $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}/epochstore_mpi.f90>
  $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}/epochstore/fortran/epochstore_mpi.f90>)

set(module_directory ${CMAKE_INSTALL_INCLUDEDIR}/epochstore/fortran)
install(TARGETS epochstore_fortran epochstore_fortran_mpi EXPORT epochstore-fortran)
install(EXPORT epochstore-fortran NAMESPACE epochstore::
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/epochstore)
install(DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/modules/ DESTINATION ${module_directory})
install(FILES epochstore_mpi.f90 DESTINATION ${module_directory})

file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(epochstore-fortran.pc.in epochstore-fortran.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/epochstore-fortran.pc
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
