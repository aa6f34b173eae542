#pragma once

#include <compare>
#include <cstdint>
#include <string_view>

namespace epochstore {

struct Hash128 {
  uint64_t high = 0;
  uint64_t low = 0;

  auto operator<=>(const Hash128&) const = default;
};

// XXH3. The results are part of the disk and wire formats.
uint64_t compute_hash64(std::string_view bytes, uint64_t seed = 0);
Hash128 compute_hash128(std::string_view bytes, uint64_t seed = 0);

}  // namespace epochstore
