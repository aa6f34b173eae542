# A stand-in for the next release, in next_release/bin and next_release/lib of the build directory.
# Its few changed sources precede this release's static libraries on the linker's command line.
if(EPOCHSTORE_SANITIZERS)
  return()
endif()
find_package(Python3 REQUIRED COMPONENTS Interpreter)

set(tree ${CMAKE_CURRENT_BINARY_DIR}/tree)
set(generated ${CMAKE_CURRENT_BINARY_DIR}/generated)
set(changed_sources src/cli/main.cc src/coordinator/leader.cc
    src/coordinator/state/request_traits.cc src/coordinator/state/state_machine.cc)
list(TRANSFORM changed_sources PREPEND ${PROJECT_SOURCE_DIR}/ OUTPUT_VARIABLE original_sources)
list(TRANSFORM changed_sources PREPEND ${tree}/)
set(schema_sources ${generated}/protocol/schema/message.pb.cc
    ${generated}/coordinator/state/stored.pb.cc)
list(TRANSFORM schema_sources REPLACE "\\.cc$" .h OUTPUT_VARIABLE schema_headers)
add_custom_command(OUTPUT ${changed_sources} ${schema_sources} ${schema_headers} ${generated}/version.cc
  COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/generate_sources.py ${tree}
  COMMAND ${CMAKE_COMMAND} -DVERSION=next -DOUTPUT=${generated}/version.cc
          -P ${tree}/cmake/generate_version.cmake
  COMMAND protobuf::protoc -I ${tree}/src --cpp_out ${generated} protocol/schema/message.proto
          coordinator/state/stored.proto
  # This release's version.cc changes with every schema and format.
  DEPENDS generate_sources.py ${PROJECT_SOURCE_DIR}/scripts/formats.py ${original_sources}
          ${PROJECT_BINARY_DIR}/src/common/version.cc epochstore_common VERBATIM)

add_library(next_version OBJECT ${generated}/version.cc)
target_link_libraries(next_version PRIVATE epochstore_common)

add_executable(next_epochstore ${changed_sources} ${schema_sources})
target_include_directories(next_epochstore BEFORE PRIVATE ${generated})
add_executable(next_agent $<TARGET_OBJECTS:epochstore-agent>)
add_library(next_library SHARED $<TARGET_OBJECTS:epochstore_shared>)

# Links `target` like `original`, and gives it the same file name.
function(link_like target original)
  foreach(property IN ITEMS LINK_LIBRARIES LINK_OPTIONS)
    get_target_property(value ${original} ${property})
    set_property(TARGET ${target} PROPERTY ${property} ${value})
  endforeach()
  target_link_libraries(${target} PRIVATE next_version)
  target_link_options(${target} PRIVATE LINKER:--strip-debug)
  set_target_properties(${target} PROPERTIES OUTPUT_NAME ${original} LINKER_LANGUAGE CXX
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/next_release/bin
    LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/next_release/lib)
endfunction()
link_like(next_epochstore epochstore)
link_like(next_agent epochstore-agent)
link_like(next_library epochstore_shared)
get_target_property(library_version epochstore_shared SOVERSION)
set_target_properties(next_library PROPERTIES OUTPUT_NAME epochstore SOVERSION ${library_version})

add_custom_target(next_release DEPENDS next_epochstore next_agent next_library)
