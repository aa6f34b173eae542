include(CheckCXXCompilerFlag)
check_cxx_compiler_flag(-mtls-dialect=gnu2 EPOCHSTORE_HAS_TLS_DESCRIPTORS)
add_library(epochstore_static_tls OBJECT static_tls.cc)
if(EPOCHSTORE_HAS_TLS_DESCRIPTORS)
  target_compile_options(epochstore_static_tls PRIVATE -mtls-dialect=gnu2)
endif()

# libepochstore.so: the C API and the C++ client.
add_library(epochstore_shared SHARED client_api.cc conversion.cc files_api.cc read_queue.cc
            reader_api.cc retention_api.cc run_api.cc writer_api.cc)
add_dependencies(epochstore_shared epochstore-agent)
add_library(epochstore::client ALIAS epochstore_shared)
set_target_properties(epochstore_shared PROPERTIES
  OUTPUT_NAME epochstore EXPORT_NAME client
  SOVERSION 1  # Changes with the layout of any public structure.
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(epochstore_shared PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)

# Debian's libprotobuf.a is not position-independent, so scripts/install_dependencies.sh builds one
# that is. It comes first on the command line, and the linker extracts nothing from the other.
find_library(EPOCHSTORE_PIC_PROTOBUF libprotobuf.a REQUIRED
  HINTS ${dependency_cache_hints}
  PATH_SUFFIXES protobuf-${Protobuf_VERSION} NO_CMAKE_PATH)
target_link_libraries(epochstore_shared PRIVATE ${EPOCHSTORE_PIC_PROTOBUF}
                      $<LINK_LIBRARY:WHOLE_ARCHIVE,epochstore_client>)
target_link_options(epochstore_shared PRIVATE
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
  # A library thread can outlive dlclose().
  LINKER:-z,nodelete)
epochstore_link_static_runtime(epochstore_shared)
if(NOT EPOCHSTORE_SANITIZERS)
  target_sources(epochstore_shared PRIVATE allocation.cc)
  target_link_libraries(epochstore_shared PRIVATE epochstore_static_tls)
  target_link_options(epochstore_shared PRIVATE LINKER:--no-undefined)
endif()
