#pragma once

#include "common/hash.h"

// XXH3 compiled for AVX2, which Debian's static libxxhash does not select at run time.
namespace epochstore::avx2 {

uint64_t compute_hash64(const char* data, size_t size, uint64_t seed);
Hash128 compute_hash128(const char* data, size_t size, uint64_t seed);

}  // namespace epochstore::avx2
