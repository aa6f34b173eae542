# Rules for `cmake --install` and `cpack`.
include(CMakePackageConfigHelpers)

set(header_directory ${CMAKE_INSTALL_INCLUDEDIR}/epochstore)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/epochstore)

install(TARGETS epochstore epochstore-agent epochstore-bench)
install(TARGETS epochstore_shared EXPORT epochstore)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/epochstore TYPE INCLUDE)
install(FILES ${PROJECT_SOURCE_DIR}/bindings/c/epochstore_mpi.h DESTINATION ${header_directory})
set(pkg_config_names epochstore)

if(EPOCHSTORE_HAS_FORTRAN)
  install(TARGETS epochstore_fortran epochstore_fortran_mpi EXPORT epochstore)
  install(DIRECTORY ${PROJECT_BINARY_DIR}/bindings/fortran/modules/
          DESTINATION ${header_directory}/fortran)
  install(FILES ${PROJECT_SOURCE_DIR}/bindings/fortran/epochstore_mpi.f90
          DESTINATION ${header_directory}/fortran)
  list(APPEND pkg_config_names epochstore-fortran)
endif()

install(EXPORT epochstore NAMESPACE epochstore:: FILE epochstore-config.cmake
        DESTINATION ${package_directory})
write_basic_package_version_file(epochstore-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/epochstore-config-version.cmake
        DESTINATION ${package_directory})

# The pkg-config files are relocatable: their paths are relative to their own directory.
file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
foreach(name IN LISTS pkg_config_names)
  configure_file(${name}.pc.in ${name}.pc @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.pc
          DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endforeach()

install(DIRECTORY ${PROJECT_SOURCE_DIR}/deploy/systemd/ DESTINATION lib/systemd/system
        FILES_MATCHING PATTERN *.service)
install(FILES ${PROJECT_SOURCE_DIR}/deploy/systemd/epochstore.sysusers DESTINATION lib/sysusers.d
        RENAME epochstore.conf)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/deploy ${PROJECT_SOURCE_DIR}/examples
        DESTINATION ${CMAKE_INSTALL_DATADIR}/epochstore PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE ${PROJECT_SOURCE_DIR}/NOTICE TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The EpochStore authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Sharded object store with atomic, numbered epochs")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "The servers, the command line, the benchmark, and the C++, C and Fortran client libraries.")
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
    ${CMAKE_CURRENT_SOURCE_DIR}/postinst ${CMAKE_CURRENT_SOURCE_DIR}/triggers)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
