#pragma once

#include <cstdint>
#include <string_view>

// cmake/generate_version.cmake writes the definitions.
namespace epochstore {

// The project version, such as "0.3.0".
std::string_view get_build_version();

// A hash of every schema and format version that two processes must agree on. The handshake
// refuses a peer with another one, so no process receives a field or log entry that it would drop.
uint32_t get_format_fingerprint();

}  // namespace epochstore
