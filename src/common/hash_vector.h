#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

// XXH3 compiled for each vector instruction set, which Debian's static libxxhash does not select at
// run time. Each source file that includes this header gets its own copy of XXH3.
namespace epochstore {

struct HashFunctions {
  uint64_t (*compute_hash64)(const void* data, size_t size, uint64_t seed);
  XXH128_hash_t (*compute_hash128)(const void* data, size_t size, uint64_t seed);
};

extern const HashFunctions kAvx2HashFunctions;
extern const HashFunctions kAvx512HashFunctions;

}  // namespace epochstore
