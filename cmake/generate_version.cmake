# Writes the definitions of src/common/version.h for the source tree that contains this script.
# Usage: cmake -DVERSION=X.Y.Z -DOUTPUT=FILE -P generate_version.cmake
#
# The fingerprint covers the protocol version, each schema whole, and of each C++ input its ErrorCode
# or RecordKind enumeration and its k*Version constants. Comments and white space do not count.
include(${CMAKE_CURRENT_LIST_DIR}/formats.cmake)
cmake_path(GET CMAKE_CURRENT_LIST_DIR PARENT_PATH source_directory)
file(GLOB_RECURSE inputs RELATIVE ${source_directory} ${source_directory}/src/*.proto)
# No other process reads a server's own files.
list(FILTER inputs EXCLUDE REGEX "^src/(migration|storage)/")

set(definitions ${protocol_version})
foreach(input IN LISTS inputs format_definition_files)
  file(READ ${source_directory}/${input} text)
  string(REGEX REPLACE "//[^\n]*|[ \r\n]" "" text "${text}")
  if(NOT input MATCHES "\\.proto$")
    string(REGEX MATCHALL "enumclass(ErrorCode|RecordKind)[^}]*|k[A-Za-z]+Version=[0-9]+" text
           "${text}")
  endif()
  if(text STREQUAL "")
    message(FATAL_ERROR "${input} defines no format; update the list in cmake/formats.cmake")
  endif()
  string(APPEND definitions "${text}")
endforeach()
string(SHA256 fingerprint "${definitions}")
string(SUBSTRING ${fingerprint} 0 8 fingerprint)

math(EXPR previous_version "${protocol_version} - 1")
set(previous_record ${source_directory}/formats/${previous_version}.txt)
set(previous_fingerprint 0)
set(previous_fields "")
if(EXISTS ${previous_record})
  file(STRINGS ${previous_record} previous_fingerprint REGEX "^fingerprint ")
  string(REPLACE "fingerprint " "0x" previous_fingerprint ${previous_fingerprint})
  file(STRINGS ${previous_record} previous_fields REGEX "^epochstore\\.")
  list(TRANSFORM previous_fields REPLACE "^([^ ]+) .*" "    \"\\1\",\n")
  list(JOIN previous_fields "" previous_fields)
endif()

file(WRITE ${OUTPUT} "#include \"common/version.h\"

std::string_view epochstore::get_build_version() { return \"${VERSION}\"; }

epochstore::Formats epochstore::get_formats() {
  return {${protocol_version}, 0x${fingerprint}, ${previous_fingerprint}};
}

std::vector<std::string_view> epochstore::list_previous_fields() {
  return {
${previous_fields}  };
}
")
