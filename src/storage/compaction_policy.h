#pragma once

#include <optional>
#include <set>
#include <span>

#include "storage/segment.h"

// When aggregation works, and on which segments. journal/aggregation.md has the measurements.
namespace epochstore::storage {

struct LiveSize {
  uint64_t user_bytes = 0;       // The live keys, values and array elements.
  uint64_t rewritten_bytes = 0;  // The estimated size of the segment after a compaction.
};

struct SegmentUsage {
  const Segment* segment = nullptr;
  std::optional<LiveSize> live;  // Empty until an analysis has covered the segment.
};

// The size of the file without the padding of its last block.
uint64_t get_stored_bytes(const disk::SegmentInfo& info);
bool is_nearly_full(const StoreContext& context);

// Whether an analysis is worth its cost, which is proportional to all entries of the container.
// Up to `hidden_bytes` of the versions that the last one found live may have died since.
// The last `unproductive_analysis_count` analyses freed no segment.
bool should_analyze_now(const StoreContext& context, std::span<const SegmentUsage> usages,
                        uint64_t hidden_bytes, uint64_t unproductive_analysis_count);

// Both return the ids of segments to rewrite together, or none.

// Chooses the segments with the most dead space, while the container has too much of it.
std::set<uint64_t> choose_sparse_segments(const StoreContext& context,
                                          std::span<const SegmentUsage> usages);
// Chooses small segments of similar size, which bounds their count by a logarithm of the data, or
// segments that are mostly index and that many of the container's replicas share.
std::set<uint64_t> choose_small_segments(const StoreContext& context,
                                         std::span<const SegmentUsage> usages,
                                         size_t replica_count);

}  // namespace epochstore::storage
