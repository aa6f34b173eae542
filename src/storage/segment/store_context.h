#pragma once

#include <algorithm>
#include <string_view>

#include "runtime/disk/disk_queue.h"
#include "runtime/memory_budget.h"
#include "storage/segment/space_account.h"
#include "storage/segment/space_reserve.h"
#include "storage/segment/spare_pool.h"
#include "storage/store_options.h"

namespace epochstore::storage {

// Segment ids are unique within a store, also across restarts.
class SegmentIdAllocator {
 public:
  uint64_t allocate_id() { return next_id_++; }
  // Excludes the ids below `id`, which the manifest or the data directory already uses.
  void advance_to(uint64_t id) { next_id_ = std::max(next_id_, id); }
  uint64_t get_next_id() const { return next_id_; }

 private:
  uint64_t next_id_ = 1;
};

// The services that all parts of one store share. SegmentStore owns it and sets the callbacks.
struct StoreContext {
  Runtime& runtime;
  Disk& disk;
  StoreOptions options;
  // Below 1 MiB, a few disk blocks would fill it.
  MemoryBudget memory{runtime, std::max(options.memory_bytes, uint64_t{1} << 20)};
  SegmentIdAllocator segment_ids;
  SpaceAccount space{disk, options};
  SpaceReserve reserve{runtime, disk, options, space};
  // Segments are read and written through it.
  DiskQueue disk_queue{runtime, disk, std::min(options.memory_bytes, uint64_t{8} << 20)};
  Time earliest_punch_time = Time::min();  // ReplicaTable postpones it when punching holes fails.
  Time last_append_time = Time::min();     // Set by PendingBatches.
  Time shortage_end_time = Time::min();    // Set by an import that finds no space.
  size_t open_segment_count = 0;           // Of the SegmentFiles.
  Callback<ReleasedFile> on_release;       // Empty while the store is being destroyed.
  SparePool spare_pool{runtime, disk, options, space, on_release};
  Callback<> on_drain;
  // Runs for each segment that the manifest starts to list, or whose description changes.
  Callback<const std::shared_ptr<Segment>&> on_listed_segment;
  Callback<ContainerId> on_failed_punch;
  // The first failed sync of the restart. Until ReplicaTable has synced the recovered files, the
  // store serves them, but reports nothing as durable and deletes nothing.
  Status recovery_sync_status;
  double& written_bytes = runtime.get_metrics().get_series("storage_written_bytes_total");

  void count_event(std::string_view name) const { runtime.get_metrics().increment(name); }
  void record_recovery_sync(const Status& status) {
    if (recovery_sync_status.is_ok()) recovery_sync_status = status;
  }
  // Whether clients are writing, in which case aggregation tolerates more dead space.
  bool is_busy() const { return runtime.get_time() < last_append_time + std::chrono::seconds(3); }
  // Whether a transfer waits for space, in which case aggregation tolerates almost no dead space.
  bool has_space_shortage() const { return runtime.get_time() < shortage_end_time; }
  // A compaction frees only whole segments, so one must fit the half of the reserve that is left
  // after key deletions.
  uint64_t get_max_segment_bytes() const {
    return std::min(options.segment_bytes, space.get_reserve_bytes() / 2);
  }
  // Limits the index entries that a segment holds in memory while it is written.
  uint64_t get_max_entry_memory_bytes() const {
    return std::min(options.memory_bytes / 16, uint64_t{1} << 30);
  }
};

}  // namespace epochstore::storage
