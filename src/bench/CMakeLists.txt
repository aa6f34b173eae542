epochstore_generate_schemas(generated_sources)
epochstore_add_module(bench DEPENDS epochstore_cluster GENERATED_SOURCES ${generated_sources})
add_subdirectory(epochstore)

find_library(RADOS_LIBRARY rados)
find_path(RADOS_INCLUDE_DIRECTORY rados/librados.hpp)
if(RADOS_LIBRARY AND RADOS_INCLUDE_DIRECTORY)
  add_subdirectory(rados)
endif()
