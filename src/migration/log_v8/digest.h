#pragma once

#include <cstdint>

#include "common/hash.h"
#include "migration/log_v8/wire.pb.h"

namespace epochstore::migration::log_v8 {

// Identifies a set of batches, whatever the order in which they were added.
struct Digest {
  uint64_t batch_count = 0;
  Hash128 sum;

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

}  // namespace epochstore::migration::log_v8
