#pragma once

#include <cstdint>
#include <string>

namespace epochstore::simulation {

// Makes half of all random strings compressible, as their first bytes select: like numbers of 1 to
// 8 bytes with few significant bits, with or without runs of zeros and incompressible stretches.
// The rest of the bits still tell the strings apart.
inline std::string vary_compressibility(std::string bytes) {
  if (bytes.size() < 64 || (bytes[0] & 1) == 0) return bytes;
  const auto choice = static_cast<uint8_t>(bytes[0]);
  const size_t word_bytes = size_t{1} << (choice >> 1 & 3);
  const size_t run_bytes = size_t{24} << static_cast<uint8_t>(bytes[1]) % 11;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const size_t run_type = index / run_bytes % 3;
    if (run_type == 1 && (choice & 0x30) == 0) continue;
    const bool is_zero = index % word_bytes != 0 || (run_type == 2 && (choice & 0x08) != 0);
    bytes[index] = static_cast<char>(is_zero ? 0 : bytes[index] & 0x07);
  }
  return bytes;
}

}  // namespace epochstore::simulation
