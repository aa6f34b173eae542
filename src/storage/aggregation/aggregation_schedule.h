#pragma once

#include <optional>

#include "storage/aggregation/changed_intervals.h"
#include "storage/aggregation/compaction_policy.h"

// When a container is analyzed. A full analysis costs in proportion to all its index entries. A
// partial one scans only the ChangedIntervals; it finds neither obsolete tombstones nor the bytes
// that each epoch holds.
namespace epochstore::storage {

// What aggregation knows of one container.
struct ContainerState {
  EpochNumber highest_committed_epoch = 0;
  std::vector<EpochNumber> retained_epochs;
  bool needs_analysis = false;
  bool has_dropped_replica = false;     // Since the last analysis.
  bool has_released_epoch = false;      // The same.
  bool is_analysis_requested = false;   // The same.
  bool counts_dropped_replica = false;  // Like has_dropped_replica, but until that analysis ends.
  bool has_tombstones = false;
  bool was_released = false;
  std::optional<Time> next_step_time;
  bool is_next_step_optional = false;
  bool is_awaiting_idle = false;  // It needs a step when the writes end or free space shrinks.
  Time earliest_step_time;        // Overrides `next_step_time`.
  Time earliest_compaction_time;
  // After a failed expansion, coded records count as wholly live until `expansion_timer` fires.
  std::unique_ptr<Timer> expansion_timer;
  Duration expansion_delay{};
  // From the last analysis of either kind.
  std::vector<EpochNumber> analyzed_views;
  Time partial_analysis_time = Time::min();
  // Of the segments that partial analyses could not judge, as they span an unchanged interval too.
  uint64_t unresolved_bytes = 0;
  // From the last full analysis; a partial one updates `live_spaces`.
  Time analysis_time = Time::min();
  EpochNumber analyzed_epoch = 0;
  uint64_t unproductive_analysis_count = 0;  // Since the last one that freed a segment.
  LiveSpaceMap live_spaces;
  // What `live_spaces` find dead, as of a SegmentBytes::revision. Each report needs it.
  struct DeadBytes {
    uint64_t revision = 0;
    int64_t byte_count = 0;
  };
  mutable std::optional<DeadBytes> dead_bytes;
  KeySizeHistogram key_sizes;
  std::map<EpochNumber, uint64_t> retained_bytes;
  std::map<EpochNumber, uint64_t> index_bytes;
  // The sum of both by group, except for each group's last view.
  std::map<EpochNumber, std::vector<std::pair<GroupId, uint64_t>>> group_held_bytes;
  // Each group's live bytes, plus what it has installed since. Only their ratios are used.
  std::map<GroupId, GroupBytes> group_bytes;

  // The retained epochs below `last_view`, and that one.
  std::vector<EpochNumber> list_views(EpochNumber last_view) const;
  ChangedIntervals find_changed_intervals() const {
    return {analyzed_views, list_views(highest_committed_epoch)};
  }
};

enum class AnalysisKind : uint8_t { kNone, kPartial, kFull };

AnalysisKind choose_analysis(const StoreContext& context, const ContainerState& state,
                             std::span<const SegmentUsage> usages);
// Schedules the next step after one that found no work.
void schedule_next_step(const StoreContext& context, ContainerState& state,
                        std::span<const SegmentUsage> usages);

}  // namespace epochstore::storage
