#pragma once

#include <map>
#include <memory>
#include <vector>

#include "common/task.h"
#include "epochstore/limits.h"
#include "protocol/rpc/link_scheduler.h"
#include "storage/api/batch_export.h"
#include "storage/api/replica_store.h"

namespace epochstore::storage {

using CommitDigests = std::map<EpochNumber, Digest>;

struct TransferRange {
  EpochNumber after_epoch = 0;  // 0 for a full copy.
  EpochNumber through_epoch = 0;
  EpochNumber tombstone_horizon = 0;  // The highest epoch of any tombstone that was dropped.
  // The versions of later epochs are not sent; the target installs its own batches of those.
  EpochNumber omitted_after_epoch = kMaxEpoch;
  std::optional<uint32_t> slot;  // Of the coded records. An import refuses those of any other.
  uint64_t loss_count = 0;       // See ReplicaState.
};

// The member of a coded group for which an export is meant. The source reconstructs that slot's
// fragments through the FragmentSource, unless it has the same slot.
struct ExportTarget {
  uint32_t slot = 0;
};

struct SalvageRequest {
  std::vector<EpochNumber> epochs;  // Ascending; the last is at least `installed_through`.
  // As in wire::GroupHistory. They tell which committed epochs the replica has not installed.
  EpochNumber digest_floor = 0;
  CommitDigests commit_digests;
  // Of a replica below `digest_floor`: the first commit that it lacks, or 0 if that is unknown.
  EpochNumber first_missed_epoch = 0;
  std::optional<uint32_t> target_slot;  // In a coded group, that of the member that merges.
  // The stream only names the keys that it could send as fragments, which saves fetching k
  // fragments of each record. The member that merges takes them from its own stream.
  bool omits_coded_keys = false;
  bool sends_origins = false;  // And withheld records. A merger of release 0.9.0 knows neither.
};

// The source of a transfer; it keeps its segments alive.
class Export {
 public:
  virtual ~Export() = default;

  virtual TransferRange get_range() const = 0;
  virtual uint64_t get_estimated_bytes() const = 0;
  // The space that it keeps allocated, although the store has released it.
  virtual uint64_t count_released_bytes() const = 0;
  // Of its later fetches of fragments; initially TrafficClass::kBackground.
  virtual void set_traffic_class(TrafficClass traffic_class) = 0;
  // Returns the next self-checksummed part, of about `max_bytes`; an empty one at the end. One
  // call at a time.
  virtual Task<Result<Buffer>> read_part(size_t max_bytes) = 0;
};

// The target of a transfer. Destroying it before install() leaves the replica unchanged. One call
// at a time.
class Import {
 public:
  virtual ~Import() = default;

  virtual Task<Status> add_part(Buffer part) = 0;
  // Makes the parts durable, then atomically replaces the replica's versions and pending batches
  // in the range. Fails with kConflict if the replica was dropped meanwhile, if its
  // `installed_through` no longer fits the range, or if it has lost batches of an omitted epoch.
  // Returns once the change is durable, or with the disk's error if it took effect but is not
  // durable yet.
  virtual Task<Status> install() = 0;
};

// Both ends of batch streams, transfers and salvages.
class TransferStore {
 public:
  virtual ~TransferStore() = default;

  // Returns whether open_export() may be called. A full store punches dead payloads before its
  // manifest omits them, so after a restart they count as damage until the first analysis.
  virtual bool prepare_export(ContainerId container) = 0;
  // The batches that an export would find: the pending ones, or all of an installed epoch.
  virtual BatchTotals measure_exportable_batches(ReplicaId replica, EpochNumber epoch) const = 0;
  virtual std::unique_ptr<BatchExport> open_batch_export(ContainerId container) = 0;
  // Installed epochs above `after_epoch` stay exportable until aggregation frees part of their
  // segments. Up to `held_through` that is postponed, within a space limit. Replaces the last call.
  virtual void retain_batches(ReplicaId replica, EpochNumber after_epoch,
                              EpochNumber held_through) = 0;
  // Exports through `installed_through`; everything if `after_epoch` is below the tombstone
  // horizon. Omits the epochs above `omittable_after_epoch` that no compaction has rewritten.
  //
  // If too few fragments of a coded record remain, the export has the record's live bytes as plain
  // data, or omits it if no epoch of the last set_retained_epochs() shows it. The target must
  // therefore know the source's retained epochs, as of the last part, before it installs.
  virtual std::unique_ptr<Export> open_export(
      ReplicaId replica, EpochNumber after_epoch, EpochNumber omittable_after_epoch = kMaxEpoch,
      std::optional<ExportTarget> target = std::nullopt) = 0;
  // Exports what is readable of the views at `request.epochs`, as salvage_stream.h describes. The
  // caller guarantees that aggregation has preserved those views.
  virtual std::unique_ptr<Export> open_salvage_export(ReplicaId replica,
                                                      SalvageRequest request) = 0;
  // `own_commits` includes every commit of the group that `range` omits. The import fails with
  // kConflict if the replica has another slot than `range`.
  virtual std::unique_ptr<Import> open_import(ReplicaId replica, TransferRange range,
                                              CommitDigests own_commits = {}) = 0;
};

}  // namespace epochstore::storage
