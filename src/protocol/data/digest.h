#pragma once

#include <cstdint>

#include "common/hash.h"
#include "protocol/schema/common.pb.h"

namespace epochstore {

// Identifies a set of batches, whatever the order in which they were added.
struct Digest {
  uint64_t batch_count = 0;
  Hash128 sum;

  void add_hash(const Hash128& hash) { *this += Digest{1, hash}; }
  void remove_hash(const Hash128& hash) { *this -= Digest{1, hash}; }

  Digest& operator-=(const Digest& other) {
    batch_count -= other.batch_count;
    sum.high -= other.sum.high + (sum.low < other.sum.low ? 1 : 0);
    sum.low -= other.sum.low;
    return *this;
  }

  Digest& operator+=(const Digest& other) {
    batch_count += other.batch_count;
    const uint64_t low = sum.low + other.sum.low;
    sum.high += other.sum.high + (low < sum.low ? 1 : 0);
    sum.low = low;
    return *this;
  }

  auto operator<=>(const Digest&) const = default;
};

inline wire::Digest encode_digest(const Digest& digest) {
  wire::Digest encoded;
  encoded.set_batch_count(digest.batch_count);
  encoded.set_high(digest.sum.high);
  encoded.set_low(digest.sum.low);
  return encoded;
}

inline Digest decode_digest(const wire::Digest& encoded) {
  return {encoded.batch_count(), {encoded.high(), encoded.low()}};
}

}  // namespace epochstore
