# Builds for glibc 2.28 and Linux 4.18, against the sysroot of `install_dependencies.sh portable`.
set(sysroot ${CMAKE_CURRENT_LIST_DIR}/../build/dependencies/portable)
cmake_path(NORMAL_PATH sysroot)
file(GLOB gcc_directory ${sysroot}/lib/gcc/*/*)
file(GLOB target_directory ${sysroot}/*-conda-linux-gnu)
if(NOT gcc_directory)
  message(FATAL_ERROR "${sysroot} is missing: run scripts/install_dependencies.sh portable")
endif()

# CMAKE_SYSROOT would also apply to the Fortran compiler, and to the search for static libraries.
set(flags "--sysroot=${target_directory}/sysroot --gcc-install-dir=${gcc_directory}")
set(CMAKE_C_FLAGS_INIT ${flags})
set(CMAKE_CXX_FLAGS_INIT "${flags} -stdlib++-isystem ${gcc_directory}/include/c++")
cmake_path(GET target_directory FILENAME target)
string(APPEND CMAKE_CXX_FLAGS_INIT " -stdlib++-isystem ${gcc_directory}/include/c++/${target}")
foreach(kind IN ITEMS EXE MODULE SHARED)
  set(CMAKE_${kind}_LINKER_FLAGS_INIT -L${target_directory}/lib)
endforeach()

# The sysroot has links to the libraries' headers. /usr/include would bring this host's glibc too.
set(CMAKE_INCLUDE_PATH ${target_directory}/sysroot/usr/include)
set(CMAKE_LIBRARY_PATH /usr/lib/${CMAKE_HOST_SYSTEM_PROCESSOR}-linux-gnu
    ${CMAKE_CURRENT_LIST_DIR}/../build/dependencies/usr/lib/${CMAKE_HOST_SYSTEM_PROCESSOR}-linux-gnu)
