#pragma once

#include <set>
#include <span>

#include "storage/segment.h"

namespace epochstore::storage {

struct SegmentUsage {
  const Segment* segment = nullptr;
  uint64_t live_bytes = 0;  // In the units of SegmentInfo::cost_bytes.
};

// Both return the ids of segments to rewrite together, or none.

// Chooses the segments with the most dead space, while the container has too much of it.
std::set<uint64_t> choose_sparse_segments(const StoreContext& context,
                                          std::span<const SegmentUsage> usages);
// Chooses small segments of similar size, which bounds their count by a logarithm of the data.
std::set<uint64_t> choose_small_segments(const StoreContext& context,
                                         std::span<const SegmentUsage> usages);

}  // namespace epochstore::storage
