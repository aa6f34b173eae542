#pragma once

#include <map>

#include "storage/batch_locations.h"
#include "storage/batch_window.h"
#include "storage/replica_table.h"
#include "storage/segment_writer.h"

namespace epochstore::storage {

// The batches of epochs that are not installed yet; see Store for the contracts.
class PendingBatches {
 public:
  PendingBatches(StoreContext& context, ReplicaTable& table) : context_(context), table_(table) {}

  Status append_batch(const Batch& batch);
  // Registers the batches of a durable segment that are neither installed nor already pending.
  void add_recovered_batches(const std::shared_ptr<Segment>& segment,
                             std::vector<BatchSummary> summaries);
  Task<Status> flush_epoch(ContainerId container, EpochNumber epoch);
  Task<Status> flush_all();

  Digest get_durable_digest(ReplicaId replica, EpochNumber epoch) const;
  std::map<EpochNumber, std::vector<GroupId>> list_epochs(ContainerId container) const;
  std::set<ReplicaId> list_replicas() const;
  std::vector<BatchKey> list_batches(ReplicaId replica, EpochNumber epoch) const;
  Task<Result<BufferList>> read_batches(ReplicaId replica, EpochNumber epoch,
                                        std::vector<BatchKey> keys, size_t max_bytes);
  std::map<std::string, std::vector<CatalogUpdate>> get_catalog_updates(ReplicaId replica,
                                                                        EpochNumber epoch) const;

  // Returns the segments of the replica's durable batches if those match `expected`.
  std::optional<SegmentList> find_matching_segments(ReplicaId replica, EpochNumber epoch,
                                                    const Digest& expected) const;
  // Both bounds are inclusive.
  void discard_epochs(ReplicaId replica, EpochNumber first, EpochNumber last);

 private:
  // One group's batches in one segment.
  struct Part {
    std::shared_ptr<Segment> segment;
    Digest digest;
    std::vector<std::pair<std::string, CatalogUpdate>> catalog_updates;
  };
  struct Group {
    BatchLocations batches;
    std::map<uint64_t, Part> parts;  // By segment id.
  };
  struct Epoch {
    std::map<GroupId, Group> groups;
    std::unique_ptr<SegmentWriter> writer;
  };
  using EpochKey = std::pair<ContainerId, EpochNumber>;

  const Group* find_group(ReplicaId replica, EpochNumber epoch) const;
  BatchLocation* find_batch(ReplicaId replica, EpochNumber epoch, const BatchKey& key);
  void write_batch(const Batch& batch);
  void write_window();
  void add_batch(Group& group, const std::shared_ptr<Segment>& segment, BatchSummary summary);
  // Forgets the batches in a segment that could not be made durable, or is damaged.
  void forget_segment(Segment& segment);
  void close_segment(const EpochKey& key, Epoch& epoch);
  Task<> finish_segment(EpochKey key, std::unique_ptr<SegmentWriter> writer);

  StoreContext& context_;
  ReplicaTable& table_;
  std::map<EpochKey, Epoch> epochs_;
  // The segments being finished, each with the calls of flush_epoch() that wait for it.
  std::map<std::pair<EpochKey, uint64_t>, std::vector<Callback<Status>>> closing_segments_;
  BatchWindow window_;
  std::unique_ptr<Timer> window_timer_;
  TaskScope tasks_;
};

}  // namespace epochstore::storage
