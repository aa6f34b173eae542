#pragma once

#include <set>
#include <span>

#include "storage/aggregation/live_space.h"

// How much dead space a container may have, and which segments give it up.
// journal/design/aggregation.md has the measurements.
namespace epochstore::storage {

struct SegmentUsage {
  const Segment* segment = nullptr;
  const LiveSpace* live = nullptr;  // Null until an analysis has covered the segment.
};

// Counts the index entries of all `usages`, or of the segments with `ids`.
uint64_t count_entries(std::span<const SegmentUsage> usages,
                       const std::set<uint64_t>* ids = nullptr);

bool is_nearly_full(const StoreContext& context);
// Whether aggregation tolerates more dead space, to leave the disk and the core to clients.
bool should_yield_to_writes(const StoreContext& context);

// Whether an analysis is worth its cost, which is proportional to all entries of the container.
// Up to `hidden_bytes` of the versions that the last one found live may have died since.
// The last `unproductive_analysis_count` analyses freed no segment.
bool should_analyze_now(const StoreContext& context, std::span<const SegmentUsage> usages,
                        uint64_t hidden_bytes, uint64_t unproductive_analysis_count);

// Whether the container exceeds its space limit if `hidden_bytes` of its live versions have died.
bool would_exceed_space_limit(const StoreContext& context, std::span<const SegmentUsage> usages,
                              uint64_t hidden_bytes);

// Chooses the segments in which holes free much, while the container has too much dead space.
std::vector<SegmentUsage> choose_segments_to_punch(const StoreContext& context,
                                                   std::span<const SegmentUsage> usages);

// One step of the compaction of a segment whose live versions exceed the free space: it copies the
// records in some extents, and then punches those.
struct ExtentMove {
  disk::SegmentInfo punched_info;  // The segment with those extents among its holes.
  uint64_t max_payload_bytes = 0;  // The last record can reach far beyond the extents.
};
std::optional<ExtentMove> choose_extent_move(const StoreContext& context,
                                             std::span<const SegmentUsage> usages);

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
