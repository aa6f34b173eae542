#pragma once

#include <map>
#include <memory>
#include <vector>

#include "epochstore/limits.h"
#include "storage/manifest/replica_table.h"
#include "storage/write/batch_reader.h"

namespace epochstore::storage {

// Locates the batches of installed epochs, for peers that missed them. An epoch is available until
// aggregation has freed part of one of its segments, which a hold postpones. Nothing here survives
// a restart; a peer then uses another source, or a transfer.
class InstalledBatches {
 public:
  InstalledBatches(StoreContext& context, const ReplicaTable& table)
      : context_(context), table_(table) {}

  void add_epoch(ReplicaId replica, EpochNumber epoch, uint64_t batch_count,
                 std::span<const BatchSource> sources);
  // See TransferStore::retain_batches().
  void retain_epochs(ReplicaId replica, EpochNumber after_epoch, EpochNumber held_through);
  void drop_replica(ReplicaId replica) { retain_epochs(replica, kMaxEpoch, 0); }

  // Both return nothing unless all of the replica's batches of `epoch` are available.
  std::vector<BatchSource> list_sources(ReplicaId replica, EpochNumber epoch) const;
  uint64_t count_batches(ReplicaId replica, EpochNumber epoch) const;
  // After some of its batches failed a checksum.
  void forget_epoch(ReplicaId replica, EpochNumber epoch);

  // Releases the holds of each container in which they alone keep more bytes than its installed
  // segments have, since a transfer is then smaller, or more than half of the available space.
  void enforce_space_limit();
  const ReplicaTable& get_table() const { return table_; }
  void release_holds() { held_segments_.clear(); }

 private:
  // Punching holes replaces a Segment, so one that is alive has all of its bytes.
  struct Source {
    std::weak_ptr<Segment> segment;
    std::shared_ptr<const BatchSection> section;
  };
  struct Epoch {
    uint64_t batch_count = 0;
    std::vector<Source> sources;
  };

  const Epoch* find_epoch(ReplicaId replica, EpochNumber epoch) const;
  uint64_t count_held_bytes(ContainerId container) const;

  StoreContext& context_;
  const ReplicaTable& table_;
  // Nested, because a commit searches for each group of one container.
  std::map<ContainerId, std::map<std::pair<GroupId, EpochNumber>, Epoch>> epochs_;
  std::map<ContainerId, std::map<GroupId, SegmentList>> held_segments_;
};

}  // namespace epochstore::storage
