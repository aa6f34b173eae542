#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/disk/disk_queue.h"
#include "storage/format/storage.pb.h"
#include "storage/segment/space_account.h"
#include "storage/segment/space_reserve.h"
#include "storage/store.h"

namespace epochstore::storage {

class Segment;

struct ReleasedFile {
  uint64_t segment_id = 0;
  std::string name;
  uint64_t size = 0;
  bool may_be_needed = false;  // By a restart from the manifest that is durable now.
  // If set, the file stays, and only the `size` bytes of this segment's new holes are released.
  std::shared_ptr<Segment> punched_segment;
};

// What all parts of one store share.
struct StoreContext {
  Runtime& runtime;
  Disk& disk;
  StoreOptions options;
  uint64_t next_segment_id = 1;
  SpaceAccount space{disk, options};
  // Segments are read and written through it.
  DiskQueue disk_queue{runtime, disk, std::min(options.memory_bytes, uint64_t{8} << 20)};
  Time earliest_punch_time = Time::min();  // Postponed when punching holes fails.
  SpaceReserve reserve{*this};
  Time last_append_time = Time::min();
  Time last_read_time = Time::min();
  Callback<ReleasedFile> on_release;  // Empty while the store is being destroyed.
  Callback<> on_drain;
  Callback<ContainerId> on_failed_punch;
  double& written_bytes = runtime.get_metrics().get_series("storage_written_bytes_total");

  void count_event(std::string_view name) const { runtime.get_metrics().increment(name); }
  // Whether clients are writing, in which case aggregation tolerates more dead space.
  bool is_busy() const { return runtime.get_time() < last_append_time + std::chrono::seconds(3); }
  // Limits the index entries that a segment holds in memory while it is written.
  uint64_t get_max_entry_memory_bytes() const {
    return std::min(options.memory_bytes / 16, uint64_t{1} << 30);
  }
};

// One file, whose live bytes never change. It is deleted after its last reference has gone.
class Segment : public std::enable_shared_from_this<Segment> {
 public:
  Segment(StoreContext& context, disk::SegmentInfo segment_info);
  Segment(const Segment&) = delete;
  Segment& operator=(const Segment&) = delete;
  ~Segment();

  const std::string& get_name() const { return name_; }
  uint64_t get_size() const { return size_; }
  void set_size(uint64_t size);
  // Where the index directory and the batch table end.
  uint64_t get_end_offset() const;
  // Without holes, and without the padding of the last block.
  uint64_t get_stored_bytes() const { return get_end_offset() - hole_bytes_; }
  // Returns a segment of the same file with more holes, which replaces this one in the replicas.
  // They are punched after the last reference to this one has gone, so that no reader meets them.
  std::shared_ptr<Segment> make_successor(std::string hole_map);
  // Passes the holes of `info` to `on_release`, at a restart.
  void release_holes();
  // After a failure to punch holes of `byte_count` bytes.
  void restore_hole_bytes(uint64_t byte_count);
  // An upper bound on the epochs of its entries.
  EpochNumber get_max_epoch() const {
    return info.max_epoch() != 0 ? info.max_epoch() : ~EpochNumber{0};
  }

  disk::SegmentInfo info;
  bool is_durable = false;
  bool was_installed = false;
  uint32_t pending_group_count = 0;

 private:
  StoreContext& context_;
  const std::string name_;
  uint64_t size_ = 0;
  uint64_t hole_bytes_ = 0;  // Released, or charged to a predecessor.
  std::shared_ptr<Segment> successor_;
  uint64_t new_hole_bytes_ = 0;  // What `successor_` adds.
};

using SegmentList = std::vector<std::shared_ptr<Segment>>;

std::string format_segment_name(const disk::SegmentInfo& info);
// Recovers `id`, `container` and `batch_epoch` from the name of a segment's file.
std::optional<disk::SegmentInfo> parse_segment_name(const std::string& name);

}  // namespace epochstore::storage
