set(generated_sources)
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
foreach(schema IN LISTS schemas)
  cmake_path(GET schema STEM stem)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${stem}.pb)
  add_custom_command(OUTPUT ${output}.cc ${output}.h
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${PROJECT_BINARY_DIR}/src
            ${schema}
    DEPENDS ${schemas})
  list(APPEND generated_sources ${output}.cc)
endforeach()

epochstore_add_module(protocol DEPENDS epochstore_runtime protobuf::libprotobuf
                      GENERATED_SOURCES ${generated_sources})
