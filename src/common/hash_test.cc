#include "common/hash.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>
#include <string>

#include "common/hash_vector.h"

namespace epochstore {
namespace {

// This file is compiled for the baseline instruction set.
RC_GTEST_PROP(Hash, DoesNotDependOnTheInstructionSet, (uint64_t seed, uint16_t size)) {
  std::mt19937_64 random(seed);
  std::string storage(size + 1, '\0');
  for (char& byte : storage) byte = static_cast<char>(random());
  const std::string_view bytes = std::string_view(storage).substr(1);  // Unaligned.
  for (const uint64_t hash_seed : {uint64_t{0}, seed}) {
    RC_ASSERT(compute_hash64(bytes, hash_seed) ==
              XXH3_64bits_withSeed(bytes.data(), size, hash_seed));
    const XXH128_hash_t expected = XXH3_128bits_withSeed(bytes.data(), size, hash_seed);
    RC_ASSERT((compute_hash128(bytes, hash_seed) == Hash128{expected.high64, expected.low64}));
  }
}

}  // namespace
}  // namespace epochstore
