#pragma once

#include "storage/aggregation/aggregation_schedule.h"
#include "storage/aggregation/compaction.h"
#include "storage/manifest/replica_table.h"

namespace epochstore::storage {

// Removes the versions that no retained epoch shows, one container at a time. An analysis scans
// the indexes and detaches the segments that are dead for a replica, which copies nothing. Holes
// free dead records in the others, and compaction rewrites those that are sparse or small.
class Aggregator {
 public:
  Aggregator(StoreContext& context, ReplicaTable& table, SegmentReader& reader,
             FragmentLoader& loader)
      : context_(context),
        table_(table),
        reader_(reader),
        peers_{&loader, {TrafficClass::kBackground}} {}

  void set_retained_epochs(ContainerId container, EpochNumber highest_committed_epoch,
                           std::vector<EpochNumber> retained_epochs);
  // Call after the container's replicas changed.
  void schedule_container(ContainerId container);
  // Call after a replica has installed records of epochs from `first_epoch` on. If it lagged, the
  // last analysis has judged their intervals without them.
  void record_installation(ContainerId container, EpochNumber first_epoch);
  // Call after a drop. Forgets the container if that was its last replica.
  void release_container(ContainerId container);
  std::map<EpochNumber, uint64_t> get_retained_bytes(ContainerId container) const;
  std::map<EpochNumber, uint64_t> get_index_bytes(ContainerId container) const;
  // Returns the replica's first preserved view at or after `epoch`, which it has installed.
  EpochNumber find_view(ReplicaId id, EpochNumber epoch) const;
  void request_analysis(ContainerId container);
  bool was_analyzed(ContainerId container) const;
  // See ContainerUsage::live_bytes.
  uint64_t estimate_live_bytes(ContainerId container) const;
  // The groups share their segments, so until an analysis only the caller knows whose bytes are
  // new.
  void add_group_bytes(ReplicaId id, const GroupBytes& bytes);
  // Divides `byte_count` in proportion to the groups' live bytes, and subtracts what only
  // `omitted_epochs` need. Then adds the matching share of each group's peer bytes.
  std::map<GroupId, uint64_t> divide_among_groups(
      ContainerId container, uint64_t byte_count,
      std::span<const EpochNumber> omitted_epochs) const;
  bool counts_dropped_replica(ContainerId container) const;
  // An analysis that is neither urgent nor due within a few seconds does not count as work.
  bool is_idle() const;

 private:
  // What a scan decided for one replica.
  struct Removal {
    ReplicaId id;
    uint64_t generation = 0;
    std::set<uint64_t> segment_ids;
    std::map<uint64_t, EpochNumber> tombstone_epochs;
  };

  // The segments whose versions a scan has counted, and that the replica keeps.
  struct CountedSegments {
    ReplicaId id;
    uint64_t generation = 0;
    std::vector<uint64_t> segment_ids;
  };

  void schedule_step(ContainerId container, ContainerState& state);
  Task<> run_steps();
  Task<> resume_waiting_containers();
  // Both return whether they did any work.
  Task<bool> run_step(ContainerId container, ContainerState& state);
  Task<bool> punch_segments(ContainerId container, ContainerState& state,
                            std::span<const SegmentUsage> usages);
  Task<bool> run_compaction(ContainerId container, ContainerState& state,
                            std::span<const SegmentUsage> usages);
  Task<> analyze_container(ContainerId container, ContainerState& state);
  Task<> analyze_changes(ContainerId container, ContainerState& state);
  // Stores the counts of the segments within `intervals`, or of all. Returns the new usages.
  Task<std::vector<SegmentUsage>> update_live_spaces(
      ContainerId container, ContainerState& state, const LiveSpaceCounter& counter,
      const std::vector<CountedSegments>& counted_replicas, const ChangedIntervals* intervals);
  // Counts all versions of a damaged replica as live. Returns the ids of the readable segments.
  Task<std::vector<uint64_t>> count_damaged_replica(ReplicaId id, LiveSpaceCounter& counter);
  Task<Status> compact_segments(ContainerId container, ContainerState& state,
                                std::set<uint64_t> input_ids, bool should_scan_all);
  // Returns whether it did any work.
  Task<bool> run_extent_move(ContainerId container, ContainerState& state,
                             std::span<const SegmentUsage> usages);
  Task<Status> move_extents(ContainerId container, ContainerState& state, const ExtentMove& move);
  // Passes the replicas that use the inputs to `compactor`, and makes its outputs durable.
  Task<Result<std::vector<Removal>>> copy_live_versions(ContainerId container,
                                                        ContainerState& state, Compactor& compactor,
                                                        const std::set<uint64_t>& input_ids,
                                                        bool should_scan_all);
  Task<Status> scan_replica(ReplicaId id, LivenessScan& scan, LiveSpaceCounter* counter,
                            Compactor* compactor);
  void postpone_expansion(ContainerId container, ContainerState& state, const Status& cause);
  // Adds `segment` to one of the last two arguments.
  static void classify_segment(const Segment& segment, const LiveSpaceCounter& counter,
                               CountedSegments& counted, Removal& removal);
  // Returns whether it has removed any.
  Task<bool> remove_dead_segments(ContainerId container, const std::vector<Removal>& removals);
  // Returns whether the replica was still the one that was scanned.
  bool apply_removal(const Removal& removal, SegmentList replacements);

  static std::vector<EpochNumber> list_views(const ContainerState& state, const Replica& replica);
  std::vector<ReplicaId> list_replicas(ContainerId container) const;
  bool can_rewrite_damaged_replicas(ContainerId container) const;
  std::vector<SegmentUsage> list_usages(ContainerId container, const ContainerState& state) const;

  StoreContext& context_;
  ReplicaTable& table_;
  SegmentReader& reader_;
  const PeerAccess peers_;
  DisjointRegionCache region_cache_{context_.options.memory_bytes / 1024};
  std::map<ContainerId, ContainerState> containers_;
  std::set<ContainerId> scheduled_containers_;  // Includes all that have a `next_step_time`.
  std::set<ContainerId> waiting_containers_;    // Includes all that have `is_awaiting_idle`.
  bool is_running_ = false;
  WorkSlicer slicer_{context_.runtime};
  TaskScope tasks_;
};

}  // namespace epochstore::storage
