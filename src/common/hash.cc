#include "common/hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/hash_avx2.h"

namespace epochstore {
namespace {

// XXH3 uses vector instructions only above XXH3_MIDSIZE_MAX bytes.
bool should_use_avx2([[maybe_unused]] size_t size) {
#ifdef __x86_64__
  return size > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2");
#else
  return false;
#endif
}

}  // namespace

uint64_t compute_hash64(std::string_view bytes, uint64_t seed) {
  if (should_use_avx2(bytes.size())) return avx2::compute_hash64(bytes.data(), bytes.size(), seed);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Hash128 compute_hash128(std::string_view bytes, uint64_t seed) {
  if (should_use_avx2(bytes.size())) return avx2::compute_hash128(bytes.data(), bytes.size(), seed);
  const XXH128_hash_t hash = XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
  return {hash.high64, hash.low64};
}

}  // namespace epochstore
