# Writes the definitions of src/common/version.h.
# Usage: cmake -DVERSION=X.Y.Z -DINPUTS=FILE... -DOUTPUT=FILE -P generate_version.cmake
#
# The fingerprint covers each .proto input whole, and of each C++ input its ErrorCode or RecordKind
# enumeration and its k*Version constants. Comments and white space do not count.
set(definitions "")
foreach(input IN LISTS INPUTS)
  file(READ ${input} text)
  string(REGEX REPLACE "//[^\n]*|[ \r\n]" "" text "${text}")
  if(NOT input MATCHES "\\.proto$")
    string(REGEX MATCHALL "enumclass(ErrorCode|RecordKind)[^}]*|k[A-Za-z]+Version=[0-9]+" text
           "${text}")
  endif()
  if(text STREQUAL "")
    message(FATAL_ERROR "${input} defines no format; update the list in src/common/CMakeLists.txt")
  endif()
  string(APPEND definitions "${text}")
endforeach()
string(SHA256 fingerprint "${definitions}")
string(SUBSTRING ${fingerprint} 0 8 fingerprint)

file(WRITE ${OUTPUT} "#include \"common/version.h\"

std::string_view epochstore::get_build_version() { return \"${VERSION}\"; }
uint32_t epochstore::get_format_fingerprint() { return 0x${fingerprint}; }
")
