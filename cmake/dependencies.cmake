# Libraries are linked statically, so that the executables run on a host that has only libc.
set(Protobuf_USE_STATIC_LIBS ON)
find_package(Protobuf REQUIRED)
find_package(Threads REQUIRED)

# scripts/install_dependencies.sh fills this directory.
set(dependency_cache_hints
    $ENV{EPOCHSTORE_CACHE_DIRECTORY} $ENV{XDG_CACHE_HOME}/epochstore $ENV{HOME}/.cache/epochstore)

find_file(EPOCHSTORE_FMT_HEADER fmt/core.h REQUIRED)
file(STRINGS ${EPOCHSTORE_FMT_HEADER} fmt_version REGEX "^#define FMT_VERSION ")
string(REGEX MATCH "[0-9]+" fmt_version ${fmt_version})
find_file(EPOCHSTORE_FMT_SOURCE format.cc HINTS ${dependency_cache_hints}
          PATH_SUFFIXES fmt-${fmt_version} NO_DEFAULT_PATH REQUIRED)

# Defines the imported target `external::<name>` for the static library lib<name>.a. Further
# arguments are the only prefixes to search, since the system's build of such a library is unsuitable.
function(epochstore_import_static_library name header)
  if(ARGN)
    set(search_scope NO_DEFAULT_PATH)
  endif()
  set(prefixes ${ARGN} ${PROJECT_SOURCE_DIR}/build/dependencies/usr)
  find_library(${name}_LIBRARY lib${name}.a HINTS ${prefixes}
               PATH_SUFFIXES lib/${CMAKE_LIBRARY_ARCHITECTURE} lib ${search_scope} REQUIRED)
  find_path(${name}_INCLUDE_DIRECTORY ${header} HINTS ${prefixes} PATH_SUFFIXES include
            ${search_scope} REQUIRED)
  add_library(external::${name} STATIC IMPORTED GLOBAL)
  set_target_properties(external::${name} PROPERTIES
    IMPORTED_LOCATION ${${name}_LIBRARY}
    INTERFACE_INCLUDE_DIRECTORIES ${${name}_INCLUDE_DIRECTORY})
endfunction()

if(NOT EPOCHSTORE_CLIENT_ONLY)
  epochstore_import_static_library(raft raft.h)
  epochstore_import_static_library(fuse3 fuse3/fuse_lowlevel.h)
  list(TRANSFORM dependency_cache_hints APPEND /hdf5-1.14 OUTPUT_VARIABLE hdf5_prefixes)
  epochstore_import_static_library(hdf5 hdf5.h ${hdf5_prefixes})
  epochstore_import_static_library(utf8proc utf8proc.h)
endif()
list(TRANSFORM dependency_cache_hints APPEND /isal-2.31/usr OUTPUT_VARIABLE isal_prefixes)
epochstore_import_static_library(isal isa-l/erasure_code.h ${isal_prefixes})
epochstore_import_static_library(lz4 lz4.h)
epochstore_import_static_library(sodium sodium.h)
epochstore_import_static_library(uring liburing.h)
list(TRANSFORM dependency_cache_hints APPEND /openssl-3.5/usr OUTPUT_VARIABLE openssl_prefixes)
epochstore_import_static_library(crypto openssl/crypto.h ${openssl_prefixes})
epochstore_import_static_library(ssl openssl/ssl.h ${openssl_prefixes})
target_link_libraries(external::ssl INTERFACE external::crypto)

if(EPOCHSTORE_BUILD_TESTS)
  find_package(GTest REQUIRED)
  epochstore_import_static_library(rapidcheck rapidcheck.h)
endif()
