#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/identifiers.h"
#include "epochstore/types.h"
#include "protocol/data/digest.h"

namespace epochstore::storage {

struct ReplicaId {
  ContainerId container;
  GroupId group;

  auto operator<=>(const ReplicaId&) const = default;
};

struct ReplicaState {
  // The last epoch installed. Reads see exactly the installed versions.
  EpochNumber installed_through = 0;
  // What `installed_through` would be after a crash; it follows without being asked.
  EpochNumber durable_through = 0;
  // Installed data failed a checksum or is missing. Reads that need it fail with kCorruption, and
  // a full import clears the flag. So does a periodic recheck that finds no damage.
  bool is_damaged = false;
  // In a coded container, the slot whose fragments the replica stores, from its first coded batch
  // or import until it is dropped. Digests are equal in all slots, so the caller must drop a
  // replica whose slot is not the server's.
  std::optional<uint32_t> slot;
  // How many accepted losses its contents reflect. Only a full import changes it.
  uint64_t loss_count = 0;
};

// The installed state of a server's replicas.
class ReplicaStore {
 public:
  virtual ~ReplicaStore() = default;

  // If the durable pending batches match `expected`, makes them visible at once,
  // discards the replica's pending batches of lower epochs, and returns true. The caller
  // guarantees that no committed epoch between `installed_through` and `epoch` wrote to the group.
  virtual bool install_epoch(ReplicaId replica, EpochNumber epoch, const Digest& expected) = 0;
  virtual void discard_epoch(ReplicaId replica, EpochNumber epoch) = 0;
  virtual void drop_replica(ReplicaId replica) = 0;
  // Removes the versions above `epoch`, which is 0 or a preserved view, and keeps pending batches.
  // Aggregation frees those that share a segment with earlier versions.
  virtual void rewind_replica(ReplicaId replica, EpochNumber epoch) = 0;

  // Replaces the container's earlier counts, and is not stored. A replica with a lower `loss_count`
  // installs no epoch, and is reported as damaged unless it is empty.
  virtual void set_expected_loss_counts(ContainerId container,
                                        std::map<GroupId, uint64_t> counts) = 0;

  // Replicas with installed or pending data.
  virtual std::vector<ReplicaId> list_replicas() const = 0;
  virtual ReplicaState get_replica_state(ReplicaId replica) const = 0;
};

}  // namespace epochstore::storage
