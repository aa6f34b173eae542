#pragma once

#include <map>
#include <span>
#include <vector>

#include "storage/api/replica_store.h"

namespace epochstore::storage {

struct StoreUsage {
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;      // For new batches, after the reserve for aggregation.
  bool has_background_work = false;  // Aggregation or deletion is under way.
  uint64_t capacity_bytes = 0;       // Without the reserve.
  // The manifest has outgrown a full disk, and more metadata could block the commit of a deletion.
  bool is_manifest_full = false;
};

struct ContainerUsage {
  uint64_t checkpoint_bytes = 0;  // See CheckpointEstimator.
  uint64_t max_checkpoint_bytes = 0;
  // Live bytes beyond get_retained_bytes(), by the same epochs, as aggregation last found.
  std::map<EpochNumber, uint64_t> index_bytes;
  uint64_t stored_bytes = 0;   // Of the installed segments.
  uint64_t logical_bytes = 0;  // The same without compression.
  // The part of stored_bytes that the last analysis has not found to be dead.
  uint64_t live_bytes = 0;
  bool counts_dropped_replica = false;  // live_bytes does so until the next analysis.
  // For quotas: a coded record counts as one copy, the sum of its data fragments.
  std::map<GroupId, uint64_t> live_bytes_by_group;
};

// Aggregation, and the space in use.
class SpaceStore {
 public:
  virtual ~SpaceStore() = default;

  // Lets aggregation merge the container's versions at or below `highest_committed_epoch`. It
  // preserves the views at `retained_epochs` and at each replica's `installed_through`, and does
  // nothing for a container before the first call, or after its last replica was dropped.
  virtual void set_retained_epochs(ContainerId container, EpochNumber highest_committed_epoch,
                                   std::vector<EpochNumber> retained_epochs) = 0;
  // Per retained epoch, the bytes visible at it and at no later one, as aggregation last found.
  virtual std::map<EpochNumber, uint64_t> get_retained_bytes(ContainerId container) const = 0;
  // Starts an analysis that is outstanding, instead of waiting until much may have died.
  virtual void request_analysis(ContainerId container) = 0;
  // `live_bytes_by_group` omits the bytes that only `omitted_epochs` need.
  virtual ContainerUsage get_container_usage(
      ContainerId container, std::span<const EpochNumber> omitted_epochs = {}) const = 0;
  virtual StoreUsage get_usage() const = 0;
  // The replica's share of the installed segments.
  virtual uint64_t estimate_replica_bytes(ReplicaId replica) const = 0;
};

}  // namespace epochstore::storage
