#include "common/hash_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace epochstore::avx2 {

uint64_t compute_hash64(const char* data, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

Hash128 compute_hash128(const char* data, size_t size, uint64_t seed) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(data, size, seed);
  return {hash.high64, hash.low64};
}

}  // namespace epochstore::avx2
