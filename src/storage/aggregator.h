#pragma once

#include "storage/compaction.h"
#include "storage/compaction_policy.h"
#include "storage/replica_table.h"

namespace epochstore::storage {

// Removes the versions that no retained epoch shows, one container at a time. An analysis scans
// the indexes and detaches the segments that are dead for a replica, which copies nothing;
// compaction then rewrites segments that are mostly dead or small.
class Aggregator {
 public:
  Aggregator(StoreContext& context, ReplicaTable& table, SegmentReader& reader)
      : context_(context), table_(table), reader_(reader) {}

  void set_retained_epochs(ContainerId container, EpochNumber highest_committed_epoch,
                           std::vector<EpochNumber> retained_epochs);
  // Call after the container's replicas changed.
  void schedule_container(ContainerId container);
  // Call after a drop. Forgets the container if that was its last replica.
  void release_container(ContainerId container);
  std::map<EpochNumber, uint64_t> get_retained_bytes(ContainerId container) const;
  bool is_idle() const { return !is_running_; }

 private:
  struct ContainerState {
    EpochNumber highest_committed_epoch = 0;
    std::vector<EpochNumber> retained_epochs;
    bool needs_analysis = false;
    bool needs_compaction_check = false;
    bool has_tombstones = false;
    bool was_released = false;
    // An analysis costs in proportion to all entries, so it waits for enough new ones or for time.
    uint64_t analyzed_entry_count = 0;
    Time earliest_analysis_time;
    Time earliest_compaction_time;
    std::map<uint64_t, uint64_t> live_bytes;  // By segment id, from the last analysis.
    std::map<EpochNumber, uint64_t> retained_bytes;
  };

  // What a scan decided for one replica.
  struct Removal {
    ReplicaId id;
    uint64_t generation = 0;
    std::set<uint64_t> segment_ids;
    std::map<uint64_t, EpochNumber> tombstone_epochs;
  };

  Task<> run_steps();
  // Returns whether it did any work.
  Task<bool> run_step(ContainerId container, ContainerState& state);
  Task<> analyze_container(ContainerId container, ContainerState& state);
  Task<Status> compact_segments(ContainerId container, const ContainerState& state,
                                std::set<uint64_t> input_ids, bool should_scan_all);
  Task<Status> scan_replica(GroupId group, LivenessScan& scan,
                            std::map<uint64_t, uint64_t>* live_bytes, Compactor* compactor);
  // Returns whether the replica was still the one that was scanned.
  bool apply_removal(const Removal& removal, SegmentList replacements);

  static std::vector<EpochNumber> list_views(const ContainerState& state, const Replica& replica);
  std::vector<ReplicaId> list_replicas(ContainerId container) const;
  std::vector<SegmentUsage> list_usages(ContainerId container, const ContainerState& state) const;

  StoreContext& context_;
  ReplicaTable& table_;
  SegmentReader& reader_;
  std::map<ContainerId, ContainerState> containers_;
  bool is_running_ = false;
  TaskScope tasks_;
};

}  // namespace epochstore::storage
