add_library(epochstore_fortran STATIC
  descriptor.c epochstore.f90 epochstore_checkpointers.f90 epochstore_clients.f90
  epochstore_constants.f90 epochstore_interface.f90 epochstore_readers.f90 epochstore_support.f90
  epochstore_writers.f90)
add_library(epochstore::fortran ALIAS epochstore_fortran)
set_target_properties(epochstore_fortran PROPERTIES
  EXPORT_NAME fortran Fortran_MODULE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/modules)
target_include_directories(epochstore_fortran PUBLIC
  $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}/modules>
  $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}/epochstore/fortran>)
target_link_libraries(epochstore_fortran PUBLIC epochstore_shared)
# -frecursive keeps local variables on the stack, so that OpenMP threads can share a reader.
target_compile_options(epochstore_fortran PRIVATE
  "$<$<COMPILE_LANG_AND_ID:Fortran,GNU>:-std=f2018;-Wall;-frecursive>")

# The descriptor's layout is the Fortran compiler's, so its header must be too. A copy keeps that
# compiler's other headers away from the C compiler.
cmake_path(GET CMAKE_Fortran_COMPILER PARENT_PATH compiler_directory)
find_file(EPOCHSTORE_FORTRAN_BINDING_HEADER ISO_Fortran_binding.h
  HINTS ${CMAKE_Fortran_IMPLICIT_LINK_DIRECTORIES} ${compiler_directory}/..
  PATH_SUFFIXES include REQUIRED)
configure_file(${EPOCHSTORE_FORTRAN_BINDING_HEADER} descriptor/ISO_Fortran_binding.h COPYONLY)
target_include_directories(epochstore_fortran SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/descriptor)

add_library(epochstore_fortran_mpi INTERFACE)
add_library(epochstore::fortran_mpi ALIAS epochstore_fortran_mpi)
set_target_properties(epochstore_fortran_mpi PROPERTIES EXPORT_NAME fortran_mpi)
target_link_libraries(epochstore_fortran_mpi INTERFACE epochstore_fortran)
target_sources(epochstore_fortran_mpi INTERFACE
  $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}/epochstore_mpi.f90>
  $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}/epochstore/fortran/epochstore_mpi.f90>)
