# Builds the model against an installed EpochStore and netCDF-Fortran.
cmake_minimum_required(VERSION 3.25)
project(tile_model LANGUAGES Fortran)

find_package(epochstore REQUIRED)
find_package(MPI REQUIRED COMPONENTS Fortran)
find_path(NETCDF_MODULE_DIRECTORY netcdf.mod REQUIRED)
find_library(NETCDF_LIBRARY netcdff REQUIRED)

add_executable(tile_model tile_model.f90)
target_include_directories(tile_model PRIVATE ${NETCDF_MODULE_DIRECTORY})
target_link_libraries(tile_model PRIVATE epochstore::fortran_mpi MPI::MPI_Fortran ${NETCDF_LIBRARY})
