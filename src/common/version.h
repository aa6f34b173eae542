#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

// cmake/generate_version.cmake writes the definitions.
namespace epochstore {

// The project version, such as "0.3.0".
std::string_view get_build_version();

// What a build can exchange with other processes; see docs/internals/upgrades.md.
struct Formats {
  uint32_t protocol_version = 0;  // The newest that it supports.
  uint32_t fingerprint = 0;       // A hash of that version's schemas and format constants.
  // The one that the release of protocol_version - 1 has recorded, or 0 if there is no record.
  uint32_t previous_fingerprint = 0;
};

Formats get_formats();

// The fields and enumeration values in that record, each as "FULL_TYPE_NAME#NUMBER".
std::vector<std::string_view> list_previous_fields();

}  // namespace epochstore
