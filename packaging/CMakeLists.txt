# Rules for `cmake --install` and `cpack`. bindings/fortran has those of the Fortran module.
include(CMakePackageConfigHelpers)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/epochstore)

install(TARGETS epochstore epochstore-agent epochstore-bench)
install(TARGETS epochstore_shared EXPORT epochstore-client)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/epochstore TYPE INCLUDE)
install(FILES ${PROJECT_SOURCE_DIR}/bindings/c/epochstore_mpi.h
        DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/epochstore)
# Module files are specific to a compiler, so a site may have to compile its own.
install(DIRECTORY ${PROJECT_SOURCE_DIR}/bindings/fortran
        DESTINATION ${CMAKE_INSTALL_DATADIR}/epochstore)

install(EXPORT epochstore-client NAMESPACE epochstore:: DESTINATION ${package_directory})
write_basic_package_version_file(epochstore-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES epochstore-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/epochstore-config-version.cmake
        DESTINATION ${package_directory})

# The pkg-config file is relocatable: its paths are relative to its own directory.
file(RELATIVE_PATH relative_prefix ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_PREFIX})
string(REGEX REPLACE "/$" "" relative_prefix ${relative_prefix})
configure_file(epochstore.pc.in epochstore.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/epochstore.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

configure_file(install_units.cmake.in install_units.cmake @ONLY)
install(SCRIPT ${CMAKE_CURRENT_BINARY_DIR}/install_units.cmake)
install(FILES ${PROJECT_SOURCE_DIR}/deploy/systemd/epochstore.sysusers DESTINATION lib/sysusers.d
        RENAME epochstore.conf)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/deploy ${PROJECT_SOURCE_DIR}/examples
        DESTINATION ${CMAKE_INSTALL_DATADIR}/epochstore
        PATTERN __pycache__ EXCLUDE PATTERN systemd EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md ${PROJECT_SOURCE_DIR}/LICENSE
              ${PROJECT_SOURCE_DIR}/NOTICE TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The EpochStore authors <epochstore@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Sharded object store with atomic, numbered epochs")
set(CPACK_STRIP_FILES ON)
# Makes the prefix that the install scripts see /usr, not the staging directory.
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_PRE_BUILD_SCRIPTS ${CMAKE_CURRENT_SOURCE_DIR}/debian/add_documents.cmake)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "The servers, the command line, the benchmark, and the C++, C and Fortran\nclient libraries.")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS fuse3)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA postinst shlibs triggers)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/debian/)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
