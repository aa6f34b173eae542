# Generates the headers that the linters need.
add_custom_target(schemas)

# Compiles the current directory's .proto files, and sets `output_variable` to the C++ sources.
function(epochstore_generate_schemas output_variable)
  file(GLOB schemas CONFIGURE_DEPENDS *.proto)
  file(GLOB shared_schemas ${PROJECT_SOURCE_DIR}/src/protocol/*.proto)
  set(sources)
  foreach(schema IN LISTS schemas)
    cmake_path(GET schema STEM stem)
    set(output ${CMAKE_CURRENT_BINARY_DIR}/${stem}.pb)
    add_custom_command(OUTPUT ${output}.cc ${output}.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${PROJECT_BINARY_DIR}/src
              ${schema}
      DEPENDS ${schemas} ${shared_schemas})
    list(APPEND sources ${output}.cc)
  endforeach()
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME module_name)
  add_custom_target(${module_name}_schemas DEPENDS ${sources})
  add_dependencies(schemas ${module_name}_schemas)
  set(${output_variable} ${sources} PARENT_SCOPE)
endfunction()
