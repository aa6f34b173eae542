#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <set>

#include "storage/api/metadata_store.h"
#include "storage/manifest/manifest_file.h"

namespace epochstore::storage {

struct Replica {
  ReplicaState state;
  EpochNumber tombstone_horizon = 0;
  SegmentList segments;  // Those whose records of this group are installed.
  // Changes when the replica is dropped or replaced, which voids work in progress on it.
  uint64_t generation = 0;
};

struct SegmentBytes {
  uint64_t stored_bytes = 0;
  uint64_t logical_bytes = 0;  // The same without compression.
  uint64_t unpadded_bytes = 0;
  uint64_t revision = 0;  // Of a sum: changes when a segment is removed or gets holes.
};

struct InstalledSegment {
  Segment* segment = nullptr;
  uint32_t replica_count = 0;
  SegmentBytes counted_bytes;  // Its part of the container's sum.
};
using InstalledSegments = std::map<uint64_t /*segment id*/, InstalledSegment>;

// The installed state of all replicas, and the manifest file that makes it durable. It deletes a
// released segment only after a manifest without it is durable.
class ReplicaTable {
 public:
  // `on_replica_change` runs before each change to a replica.
  explicit ReplicaTable(StoreContext& context, Callback<ReplicaId> on_replica_change = nullptr)
      : context_(context), on_replica_change_(std::move(on_replica_change)) {}

  // Also restores the metadata.
  Task<Result<disk::Manifest>> load_manifest(const std::vector<FileInfo>& files);

  // Nothing is written or deleted before this call.
  void start();

  const std::map<ReplicaId, Replica>& get_replicas() const { return replicas_; }
  // Returns an empty replica if there is none.
  const Replica& get_replica(ReplicaId id) const;
  // Those that any replica of the container uses.
  const InstalledSegments& get_segments(ContainerId container) const;
  SegmentBytes get_segment_bytes(ContainerId container) const;
  // The part of `segment` that is allocated only because a reader refers to it.
  uint64_t count_released_bytes(const Segment& segment) const;
  uint64_t count_released_bytes(const SegmentList& segments) const;

  // These create the replica if needed. All changes of one loop step become durable together.
  const Replica& create_replica(ReplicaId id);
  void set_state(ReplicaId id, const ReplicaState& state);
  void set_installed_through(ReplicaId id, EpochNumber epoch);
  // Fails with kConflict if the replica has another slot.
  Status assign_slot(ReplicaId id, uint32_t slot);
  void raise_tombstone_horizon(ReplicaId id, EpochNumber epoch);
  void add_segments(ReplicaId id, SegmentList segments);
  void remove_segments(ReplicaId id, const std::set<uint64_t>& segment_ids);
  // Removes the segments, the tombstone horizon and the damage flag, and starts a new generation.
  void clear_replica(ReplicaId id);

  void drop_replica(ReplicaId id);
  // Flags the replica if `status` is kCorruption and `generation` is still current.
  void check_for_damage(ReplicaId id, uint64_t generation, const Status& status);
  // The same, if the replica has installed `segment`.
  void check_segment_for_damage(ReplicaId id, const Segment& segment, const Status& status);

  // After the whole replica passed verification, if `generation` is still current.
  void clear_damage(ReplicaId id, uint64_t generation);
  // Records in the manifest that a segment is durable, for as long as it has pending batches.
  void list_pending_segment(const std::shared_ptr<Segment>& segment);

  void set_metadata(const std::string& key, std::string value);
  const Metadata& get_metadata() const { return metadata_; }
  void raise_manifest_version(uint32_t version);

  // Replaces the container's segments in all replicas by ones with the holes of these maps.
  void add_holes(ContainerId container, std::map<uint64_t /*segment_id*/, std::string> hole_maps);
  // Removes the replica's entries above `last_epoch` from its segments of bare payloads.
  void add_epoch_limit(ReplicaId id, EpochNumber last_epoch);
  // Fails if the file system cannot punch holes, and then postpones them.
  Task<Status> check_hole_support(const Segment& segment);
  // A replica that releases payloads of this segment still needs them if it restarts before the
  // next manifest. Others are dead, and can give their blocks to that manifest.
  void keep_payloads_until_recorded(uint64_t segment_id) { needed_segment_ids_.insert(segment_id); }
  void release_file(ReleasedFile file);
  // Schedules StoreOptions::on_change.
  void report_change(ContainerId container);
  bool is_idle() const {
    return !is_persisting_ && deletable_files_.empty() && undeleted_files_.empty();
  }
  bool is_manifest_full() const { return manifest_file_.is_full(); }
  // Waits for the next attempt to make the changes so far durable.
  Task<Status> persist_changes();
  // The same, but it returns at once unless a slot of the container is not durable yet.
  Task<Status> persist_slots(ContainerId container);
  // Like persist_changes(), but it writes even if nothing has changed.
  Task<Status> force_write();
  // Schedules a check of the manifest files, which rewrites a damaged or missing one.
  void request_verification();

 private:
  // Creates the replica if needed, and adds it to the next manifest edit.
  Replica& change_replica(ReplicaId id);
  // Adds the description of `segment` to the next manifest edit.
  void describe_segment(const std::shared_ptr<Segment>& segment);
  // Call after the segment's size or `replica_count` changed.
  void update_byte_counts(InstalledSegment& installed);
  void replace_segments(ContainerId container, std::vector<disk::SegmentInfo> successor_infos);
  void remove_reference(const Segment& segment);
  void start_persisting();
  Task<> run_persistence();
  Task<> free_space_for_manifest(std::vector<ReleasedFile>& files);
  Task<> punch_dead_payloads(ReleasedFile& file);
  Task<Status> sync_recovered_files();
  Task<Status> write_manifest(const std::vector<ReleasedFile>& released_files);
  disk::Manifest take_edit();
  disk::Manifest make_snapshot() const;
  void start_deleting(const std::vector<ReleasedFile>& files);
  Task<> run_deletions();
  Task<> delete_file(const ReleasedFile& file);
  Task<> retry_deletions();
  Task<> punch_holes(const ReleasedFile& file);
  void postpone_holes(const Status& cause);

  StoreContext& context_;
  Callback<ReplicaId> on_replica_change_;
  ManifestFile manifest_file_{context_};
  std::map<ReplicaId, Replica> replicas_;
  // A commit looks up every group of its container several times, among all containers' replicas.
  // A table per container keeps those lookups within a few pages.
  boost::unordered_flat_map<uint64_t /*container*/,
                            boost::unordered_flat_map<uint32_t /*group*/, const Replica*>>
      replica_index_;
  std::map<ContainerId, InstalledSegments> segments_;
  std::map<ContainerId, SegmentBytes> segment_bytes_;
  Metadata metadata_;
  std::unique_ptr<Timer> metadata_timer_;  // Runs while no manifest write covers `metadata_`.
  // By id, those that the manifest lists as having pending batches.
  std::map<uint64_t, std::weak_ptr<Segment>> pending_segments_;
  // Since the last manifest write.
  struct Changes {
    std::map<ReplicaId, disk::Manifest::Replica> replicas;  // Only the changes to the segments.
    std::map<uint64_t, disk::SegmentInfo> segments;
    std::set<std::string> metadata_keys;
  } changes_;
  // See keep_payloads_until_recorded(). The second has those that a manifest write has attempted.
  std::set<uint64_t> needed_segment_ids_;
  std::set<uint64_t> earlier_needed_segment_ids_;
  std::vector<FileInfo> recovered_files_;  // Those that may still need a sync.
  uint64_t next_generation_ = 1;
  uint64_t assigned_slot_count_ = 0;
  // For each container with a slot that is not durable, `assigned_slot_count_` after its last one.
  std::map<ContainerId, uint64_t> unrecorded_slots_;
  std::unique_ptr<Timer> verification_timer_;
  bool needs_verification_ = false;
  bool is_dirty_ = false;
  bool is_persisting_ = true;                 // Until start().
  std::vector<ReleasedFile> released_files_;  // Wait for the next manifest.
  std::deque<ReleasedFile> deletable_files_;
  size_t unrecorded_file_count_ = 0;  // Added to `deletable_files_` since the last manifest write.
  std::deque<FileInfo> undeleted_files_;  // Each with its part of `used_bytes`.
  std::vector<Callback<Status>> waiters_;
  std::set<ContainerId> changed_containers_;
  std::unique_ptr<Timer> change_timer_;
  TaskScope tasks_;
};

}  // namespace epochstore::storage
