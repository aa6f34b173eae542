# Builds the model against an installed EpochStore.
cmake_minimum_required(VERSION 3.25)
project(ocean_model LANGUAGES Fortran)

find_package(epochstore REQUIRED)
find_package(MPI REQUIRED COMPONENTS Fortran)

add_executable(ocean_model ocean_model.f90 signals.f90)
target_link_libraries(ocean_model PRIVATE epochstore::fortran_mpi MPI::MPI_Fortran)
