#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "storage/format/batch_key_set.h"
#include "storage/manifest/replica_table.h"
#include "storage/segment/segment_writer.h"
#include "storage/write/batch_reader.h"
#include "storage/write/batch_window.h"

namespace epochstore::storage {

// The batches of epochs that are not installed yet; see WriteStore for the contracts.
class PendingBatches {
 public:
  PendingBatches(StoreContext& context, ReplicaTable& table) : context_(context), table_(table) {}

  Status append_batch(const Batch& batch);
  // Registers one group's batches in a durable segment, whose epoch the replica has not installed.
  // The digest and catalog updates of `section` leave out the batches that are already pending.
  void add_recovered_batches(const std::shared_ptr<Segment>& segment, GroupId id,
                             BatchSection section);
  // Keeps one group's batches in a damaged segment until its epoch is installed or discarded. They
  // count as absent, except for find_salvageable_segments(), list_epochs() and list_replicas().
  void add_damaged_batches(const std::shared_ptr<Segment>& segment, GroupId id,
                           const Digest& digest);
  Task<Status> flush_epoch(ContainerId container, EpochNumber epoch, std::string seal = {});
  std::string find_seal(ContainerId container, EpochNumber epoch) const;
  Task<Status> flush_all();

  Digest get_durable_digest(ReplicaId replica, EpochNumber epoch) const;
  std::map<EpochNumber, std::vector<GroupId>> list_epochs(ContainerId container) const;
  std::set<ReplicaId> list_replicas() const;
  bool has_batch(const BatchHeader& header) const;
  size_t count_batches(ReplicaId replica, EpochNumber epoch) const;
  uint64_t count_appended_bytes(ReplicaId replica, EpochNumber epoch) const;
  uint64_t count_appended_peer_bytes(ReplicaId replica, EpochNumber epoch) const;
  uint64_t count_data_bytes(ReplicaId replica, EpochNumber epoch) const;
  BatchRangePage list_batches(ReplicaId replica, EpochNumber epoch, uint64_t cursor,
                              size_t max_count) const;
  uint64_t count_segment_bytes(ContainerId container, EpochNumber epoch) const;
  std::map<std::string, std::vector<CatalogUpdate>> get_catalog_updates(ReplicaId replica,
                                                                        EpochNumber epoch) const;

  // Of the durable batches.
  std::vector<BatchSource> list_sources(ReplicaId replica, EpochNumber epoch) const;
  // Those of list_sources(), and the damaged ones.
  SegmentList list_durable_segments(ReplicaId replica, EpochNumber epoch) const;
  // Flushes the epoch if the replica has batches of it that are not durable. A complete replica
  // must not end the open segment of the others.
  Task<Status> flush_replica(ReplicaId replica, EpochNumber epoch);
  // Returns the segments of the replica's durable batches if those match `expected`.
  std::optional<SegmentList> find_matching_segments(ReplicaId replica, EpochNumber epoch,
                                                    const Digest& expected) const;
  // The same, but the segments may be damaged.
  std::optional<SegmentList> find_salvageable_segments(ReplicaId replica, EpochNumber epoch,
                                                       const Digest& expected) const;
  // Forgets the group's batches in a segment that could not be made durable, or is damaged.
  // Without their `section`, it forgets all of the group's batches of that epoch. Durable ones are
  // kept as by add_damaged_batches().
  void forget_part(GroupId id, Segment& segment, const BatchSection* section);
  // Both bounds are inclusive.
  void discard_epochs(ReplicaId replica, EpochNumber first, EpochNumber last);
  void drop_replica(ReplicaId replica);

 private:
  // One group's batches in one segment. All but `segment` is set once that is durable.
  struct Part {
    std::shared_ptr<Segment> segment;
    Digest digest;
    CatalogUpdateList catalog_updates;
    std::shared_ptr<const BatchSection> section;  // Only if the segment has no batch table.

    void set_summary(BatchSection& stored_section);
  };
  struct Group {
    explicit Group(SessionTable& sessions) : keys(sessions) {}

    BatchKeySet keys;
    BatchWindow window;
    uint64_t window_disk_bytes = 0;
    std::map<uint64_t, Part> parts;  // By segment id.
    uint64_t appended_bytes = 0;     // By this process.
    uint64_t peer_bytes = 0;         // The count_peer_bytes() of those batches.
    uint64_t data_bytes = 0;         // See WriteStore::count_pending_data_bytes.
    bool has_duplicates = false;     // A restart found a batch in two segments.
  };
  struct Epoch {
    SessionTable sessions;
    std::map<GroupId, Group> groups;
    // The same by GroupId::value. Searching the tree costs more than a small record does.
    boost::unordered_flat_map<uint32_t, Group*> group_index;
    std::unique_ptr<SegmentWriter> writer;
    size_t index_bytes = 0;  // Of `writer`, as counted in `index_bytes_`.
    uint32_t segment_count = 0;
    std::unique_ptr<Timer> close_timer;  // Set while `writer` has packed batches.
  };
  using EpochKey = std::pair<ContainerId, EpochNumber>;
  struct WindowStart {
    EpochKey key;
    GroupId group;
    Time time;
  };

  const Group* find_group(ReplicaId replica, EpochNumber epoch) const;
  Group* find_group(ReplicaId replica, EpochNumber epoch);
  Group& get_or_add_group(ReplicaId replica, EpochNumber epoch);
  // Both bounds are inclusive. Keeps `damaged_parts_`.
  void erase_groups(ReplicaId replica, EpochNumber first, EpochNumber last);
  void add_to_window(Group& group, const NumberedBatch& batch);
  BatchWindow take_window(Group& group);
  // Returns the epoch's writer, whose segment becomes a part of `group`.
  SegmentWriter& prepare_writer(const EpochKey& key, Epoch& epoch, Group& group);
  void write_verbatim(const EpochKey& key, Epoch& epoch, Group& group, const NumberedBatch& batch);
  void write_window_packed(const EpochKey& key, Epoch& epoch, Group& group);
  // Writing one group at a time keeps each step of the event loop short.
  void write_oldest_window();
  void write_expired_windows();
  uint64_t get_max_window_bytes() const;
  // Follows each addition to the writer of `epoch`. It can also close those of other epochs.
  void close_full_segments(const EpochKey& key, Epoch& epoch);
  void close_segment(const EpochKey& key, Epoch& epoch);
  Task<> finish_segment(EpochKey key, std::unique_ptr<SegmentWriter> writer);

  StoreContext& context_;
  ReplicaTable& table_;
  std::map<EpochKey, Epoch> epochs_;
  std::map<std::pair<ReplicaId, EpochNumber>, std::map<uint64_t /*segment id*/, Part>>
      damaged_parts_;
  // The segments being finished, each with the calls of flush_epoch() that wait for it.
  std::map<std::pair<EpochKey, uint64_t>, std::vector<Callback<Status>>> closing_segments_;
  std::deque<WindowStart> window_starts_;  // Ascending. A window may have ended early.
  size_t window_bytes_ = 0;                // The memory of all groups' windows.
  uint64_t window_disk_bytes_ = 0;         // What they will take on disk, with their index copies.
  size_t index_bytes_ = 0;                 // The memory of all open writers' indexes.
  std::unique_ptr<Timer> window_timer_;
  TaskScope tasks_;
};

}  // namespace epochstore::storage
