#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/task.h"
#include "protocol/data/batch.h"
#include "protocol/data/catalog.h"
#include "storage/api/batch_export.h"
#include "storage/api/replica_store.h"

namespace epochstore::storage {

// The pending batches. A batch is pending, and invisible, until its epoch is installed in its
// replica.
class WriteStore {
 public:
  virtual ~WriteStore() = default;

  // Takes a verified batch and streams it to disk. A duplicate has no effect. Fails with kNoSpace,
  // with kEpochClosed if the replica has installed that epoch or a later one, or with kConflict if
  // the replica has another slot.
  virtual Status append_batch(const Batch& batch) = 0;
  // Bytes accepted and not yet written. They drain without further calls.
  virtual size_t get_buffered_bytes() const = 0;
  // The total by which get_buffered_bytes() has fallen.
  virtual uint64_t get_drained_bytes() const = 0;
  // Makes the pending batches appended so far durable. After a failed write or sync the affected
  // batches are forgotten, so that they can be appended again, and the error is returned.
  // If the flush ends a segment, it stores the few bytes of `seal` there, at no cost in I/O.
  virtual Task<Status> flush_epoch(ContainerId container, EpochNumber epoch,
                                   std::string seal = {}) = 0;
  // Returns the `seal` of any of the pending epoch's segments, or an empty string.
  virtual std::string find_seal(ContainerId container, EpochNumber epoch) const = 0;
  // Of the pending batches that are durable.
  virtual Digest get_durable_digest(ReplicaId replica, EpochNumber epoch) const = 0;

  // Ascending epochs, each with the groups that have pending batches.
  virtual std::map<EpochNumber, std::vector<GroupId>> list_pending_epochs(
      ContainerId container) const = 0;
  // Whether the batch is pending, durable or not.
  virtual bool has_batch(const BatchHeader& header) const = 0;
  // These three cover pending batches, durable or not.
  virtual size_t count_batches(ReplicaId replica, EpochNumber epoch) const = 0;
  virtual BatchRangePage list_batches(ReplicaId replica, EpochNumber epoch, uint64_t cursor,
                                      size_t max_range_count) const = 0;
  virtual uint64_t count_pending_bytes(ContainerId container, EpochNumber epoch) const = 0;
  // A lower bound on the size of the pending batches with user data, in which a coded record counts
  // as all its data fragments. It omits the batches from before a restart or a failed write.
  virtual uint64_t count_pending_data_bytes(ReplicaId replica, EpochNumber epoch) const = 0;
  // The catalog records of the durable pending batches, by object name. Needs no disk access.
  virtual std::map<std::string, std::vector<CatalogUpdate>> get_catalog_updates(
      ReplicaId replica, EpochNumber epoch) const = 0;
};

}  // namespace epochstore::storage
