#include "common/hash.h"

#include "common/hash_vector.h"

namespace epochstore {
namespace {

// Returns null if the baseline instruction set is as fast.
const HashFunctions* find_vector_functions([[maybe_unused]] size_t size) {
#ifdef __x86_64__
  // XXH3 uses vector instructions only above XXH3_MIDSIZE_MAX bytes.
  if (size <= XXH3_MIDSIZE_MAX) return nullptr;
  // Processors older than VBMI2 lower their clock rate for 512-bit instructions.
  if (__builtin_cpu_supports("avx512vbmi2")) return &kAvx512HashFunctions;
  if (__builtin_cpu_supports("avx2")) return &kAvx2HashFunctions;
#endif
  return nullptr;
}

}  // namespace

uint64_t compute_hash64(std::string_view bytes, uint64_t seed) {
  const HashFunctions* const functions = find_vector_functions(bytes.size());
  return functions != nullptr ? functions->compute_hash64(bytes.data(), bytes.size(), seed)
                              : XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Hash128 compute_hash128(std::string_view bytes, uint64_t seed) {
  const HashFunctions* const functions = find_vector_functions(bytes.size());
  const XXH128_hash_t hash = functions != nullptr
                                 ? functions->compute_hash128(bytes.data(), bytes.size(), seed)
                                 : XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
  return {hash.high64, hash.low64};
}

}  // namespace epochstore
