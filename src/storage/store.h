#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/task.h"
#include "epochstore/limits.h"
#include "protocol/compression/region_data.h"
#include "protocol/data/batch.h"
#include "protocol/data/catalog.h"
#include "protocol/data/digest.h"
#include "runtime/disk/disk.h"
#include "runtime/runtime.h"
#include "storage/batch_export.h"
#include "storage/store_options.h"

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
};

using Metadata = std::map<std::string, std::string>;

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
  std::map<GroupId, uint64_t> live_bytes_by_group;
};

struct ListQuery {
  ObjectId object;
  std::string prefix;
  std::string start_key;  // Inclusive.
  uint32_t limit = 0;
  bool include_values = false;
  size_t max_bytes = 0;                     // Ends the page early, after at least one entry.
  size_t max_value_bytes = kMaxValueBytes;  // Larger values are omitted.
  bool may_omit_lost_keys = false;      // Instead of failing with kDataLost; a lost value is empty.
  EpochNumber min_lost_name_epoch = 0;  // See wire::ListRequest for these two.
  bool lists_stored_objects = false;
};

struct KeyPage : Page<KeyValuePair> {
  std::map<std::string, size_t> omitted_value_bytes;  // By key.
};

struct ViewSummary {
  Digest digest;
  uint64_t byte_count = 0;
  // Lost regions and values, and the key ranges that were lost at exactly the view's epoch.
  uint64_t lost_extent_count = 0;
  // Any object has a kLostKeys record. Only a client can tell whether a read needs that data.
  bool has_lost_keys = false;
};

// One replica's data at one epoch. It keeps its segments alive, so aggregation, imports and drops
// that follow its creation do not change its answers. It outlives the tasks that it returns.
class View {
 public:
  using ValueResult = Result<std::optional<Buffer>>;  // Empty for an absent key.

  virtual ~View() = default;

  // Returns the data of `runs`, with the repeated `fill_value` where nothing is visible.
  // The result can be empty if all of it is the fill value.
  virtual Task<Result<Buffer>> read_chunk(ObjectId object, std::string key, RunList runs,
                                          std::string fill_value) = 0;
  // The same, but wholly visible records stay compressed.
  virtual Task<Result<RegionData>> read_region_data(ObjectId object, std::string key, RunList runs,
                                                    std::string fill_value) = 0;
  // Like read_chunk(), but lost bytes count as unwritten.
  virtual Task<Result<Buffer>> read_remaining_bytes(ObjectId object, std::string key, RunList runs,
                                                    std::string fill_value) = 0;
  // Returns a value as it is stored, or nothing for an absent key.
  virtual Task<Result<RegionData>> get_stored_value(ObjectId object, std::string key) = 0;
  // Returns one result per key; `keys` outlive the task. A value that is larger than `max_bytes`
  // is not read, and yields kLimitExceeded.
  virtual Task<Result<std::vector<ValueResult>>> get_values(ObjectId object,
                                                            std::span<const std::string_view> keys,
                                                            size_t max_bytes) = 0;
  Task<ValueResult> get_value(ObjectId object, std::string key, size_t max_bytes = kMaxValueBytes);
  // Reads no payload. 0 for an absent key.
  virtual Task<Result<size_t>> get_value_size(ObjectId object, std::string key) = 0;
  virtual Task<Result<KeyPage>> list_keys(ListQuery query) = 0;
  // Whether the group has lost a key range, which can have held data of unknown objects.
  virtual Task<Result<bool>> has_lost_key_range() = 0;
  // Reads everything visible. Replicas with equal views return equal summaries.
  // Fails with kUnavailable at the next key once `is_cancelled` returns true.
  virtual Task<Result<ViewSummary>> compute_summary(std::function<bool()> is_cancelled = {}) = 0;
};

using CommitDigests = std::map<EpochNumber, Digest>;

struct TransferRange {
  EpochNumber after_epoch = 0;  // 0 for a full copy.
  EpochNumber through_epoch = 0;
  EpochNumber tombstone_horizon = 0;  // The highest epoch of any tombstone that was dropped.
  // The versions of later epochs are not sent; the target installs its own batches of those.
  EpochNumber omitted_after_epoch = kMaxEpoch;
};

struct SalvageRequest {
  std::vector<EpochNumber> epochs;  // Ascending; the last is at least `installed_through`.
  // As in wire::GroupHistory. They tell which committed epochs the replica has not installed.
  EpochNumber digest_floor = 0;
  CommitDigests commit_digests;
  // Of a replica below `digest_floor`: the first commit that it lacks, or 0 if that is unknown.
  EpochNumber first_missed_epoch = 0;
};

// The source of a transfer; it keeps its segments alive.
class Export {
 public:
  virtual ~Export() = default;

  virtual TransferRange get_range() const = 0;
  virtual uint64_t get_estimated_bytes() const = 0;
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

// One server's data directory. A batch is pending, and invisible, until its epoch is installed in
// its replica. Aggregation and scrubbing run in the background. Tasks, views, exports and imports
// are destroyed before the store.
class Store {
 public:
  // Recovers installed and pending data. Pending batches that survived are made durable.
  static Task<Result<std::unique_ptr<Store>>> open(Runtime& runtime, Disk& disk,
                                                   StoreOptions options);
  virtual ~Store() = default;
  // False from a failed sync in open() until a repetition has succeeded. Meanwhile the data is
  // readable, but flushes fail, and neither get_durable_digest() nor the metadata need be durable.
  virtual bool is_recovery_durable() const = 0;
  // Returns whether open_export() may be called. A full store punches dead payloads before its
  // manifest omits them, so after a restart they count as damage until the first analysis.
  virtual bool prepare_export(ContainerId container) = 0;

  // Takes a verified batch and streams it to disk. A duplicate has no effect. Fails with kNoSpace,
  // or with kEpochClosed if the replica has installed that epoch or a later one.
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
  // A lower bound on the size of the pending batches with user data. It omits those from before a
  // restart or a failed write.
  virtual uint64_t count_pending_data_bytes(ReplicaId replica, EpochNumber epoch) const = 0;
  // The catalog records of the durable pending batches, by object name. Needs no disk access.
  virtual std::map<std::string, std::vector<CatalogUpdate>> get_catalog_updates(
      ReplicaId replica, EpochNumber epoch) const = 0;

  // If the durable pending batches match `expected`, makes them visible at once,
  // discards the replica's pending batches of lower epochs, and returns true. The caller
  // guarantees that no committed epoch between `installed_through` and `epoch` wrote to the group.
  virtual bool install_epoch(ReplicaId replica, EpochNumber epoch, const Digest& expected) = 0;
  virtual void discard_epoch(ReplicaId replica, EpochNumber epoch) = 0;
  virtual void drop_replica(ReplicaId replica) = 0;
  // Removes the versions above `epoch`, which is 0 or a preserved view, and keeps pending batches.
  // Aggregation frees those that share a segment with earlier versions.
  virtual void rewind_replica(ReplicaId replica, EpochNumber epoch) = 0;

  // Replicas with installed or pending data.
  virtual std::vector<ReplicaId> list_replicas() const = 0;
  virtual ReplicaState get_replica_state(ReplicaId replica) const = 0;
  // Its share of the installed segments.
  virtual uint64_t estimate_replica_bytes(ReplicaId replica) const = 0;

  // The caller guarantees that `epoch` is retained and that the replica is complete through it.
  virtual std::shared_ptr<View> open_view(ReplicaId replica, EpochNumber epoch) = 0;
  // Drops the cached blocks and descriptors of the replica's segments, so that the next reads find
  // what a restart would. Also schedules a check of the manifest files.
  virtual void prepare_verification(ReplicaId replica) = 0;
  // The batches that an export would find: the pending ones, or all of an installed epoch.
  virtual BatchTotals measure_exportable_batches(ReplicaId replica, EpochNumber epoch) const = 0;
  virtual std::unique_ptr<BatchExport> open_batch_export(ContainerId container) = 0;
  // Installed epochs above `after_epoch` stay exportable until aggregation frees part of their
  // segments. Up to `held_through` that is postponed, within a space limit. Replaces the last call.
  virtual void retain_batches(ReplicaId replica, EpochNumber after_epoch,
                              EpochNumber held_through) = 0;
  // Exports through `installed_through`; everything if `after_epoch` is below the tombstone
  // horizon. Omits the epochs above `omittable_after_epoch` that no compaction has rewritten.
  virtual std::unique_ptr<Export> open_export(ReplicaId replica, EpochNumber after_epoch,
                                              EpochNumber omittable_after_epoch = kMaxEpoch) = 0;
  // Exports what is readable of the views at `request.epochs`, as salvage_stream.h describes. The
  // caller guarantees that aggregation has preserved those views.
  virtual std::unique_ptr<Export> open_salvage_export(ReplicaId replica,
                                                      SalvageRequest request) = 0;
  // `own_commits` includes every commit of the group that `range` omits.
  virtual std::unique_ptr<Import> open_import(ReplicaId replica, TransferRange range,
                                              CommitDigests own_commits = {}) = 0;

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

  // Small values that the manifest holds for the caller. A change becomes durable no later than any
  // change to a replica that follows it or is made in the same loop step, and otherwise within
  // about a second. An empty `value` erases the key.
  virtual void set_metadata(const std::string& key, std::string value) = 0;
  virtual const Metadata& get_metadata() const = 0;
  // Makes the metadata durable without that delay.
  virtual Task<Status> flush_metadata() = 0;
  // Writes the manifest even if it is unchanged, which shows whether the drive accepts writes.
  virtual Task<Status> force_manifest_write() = 0;

  // For a graceful shutdown: makes all pending batches and replica states durable.
  virtual Task<Status> flush_all() = 0;
};

}  // namespace epochstore::storage
