#pragma once

#include <cstdint>
#include <cstdlib>
#include <string_view>

namespace epochstore {

// What TLS encrypts and authenticates after a connection's handshake. A connection uses the higher
// of its two ends' minimums. The values are part of the wire format.
enum class Protection : uint8_t {
  kNone = 0,     // Both ends see a loopback address.
  kHeaders = 1,  // Both ends have trusted_network set, so payloads bypass TLS.
  kAll = 2,
};

inline std::string_view get_loopback_setting() {
  const char* value = std::getenv("EPOCHSTORE_ENCRYPT_LOOPBACK");
  return value == nullptr || *value == '\0' ? "0" : value;
}

// Whether this process treats loopback like any other network.
inline bool is_loopback_encrypted() { return get_loopback_setting() != "0"; }

}  // namespace epochstore
