# Generates the headers that the linters need.
add_custom_target(schemas)

# Compiles the current directory's .proto files, and sets `output_variable` to the C++ sources.
function(epochstore_generate_schemas output_variable)
  epochstore_list_module_files(schemas *.proto)
  file(GLOB shared_schemas ${PROJECT_SOURCE_DIR}/src/protocol/schema/*.proto)
  # Sources below src/ are included relative to it, and all others relative to the repository.
  set(include_root "")
  if(CMAKE_CURRENT_SOURCE_DIR MATCHES "/src/[^/]+$")
    set(include_root /src)
  endif()
  set(sources)
  foreach(schema IN LISTS schemas)
    cmake_path(RELATIVE_PATH schema OUTPUT_VARIABLE stem)
    cmake_path(REMOVE_EXTENSION stem)
    set(output ${CMAKE_CURRENT_BINARY_DIR}/${stem}.pb)
    add_custom_command(OUTPUT ${output}.cc ${output}.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}${include_root}
              --cpp_out ${PROJECT_BINARY_DIR}${include_root} ${schema}
      DEPENDS ${schemas} ${shared_schemas})
    list(APPEND sources ${output}.cc)
  endforeach()
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME module_name)
  add_custom_target(${module_name}_schemas DEPENDS ${sources})
  add_dependencies(schemas ${module_name}_schemas)
  set(${output_variable} ${sources} PARENT_SCOPE)
endfunction()
