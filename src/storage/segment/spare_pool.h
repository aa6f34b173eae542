#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/task.h"
#include "runtime/runtime.h"
#include "storage/format/storage.pb.h"

namespace epochstore::storage {

class Segment;
struct ReleasedFile;
struct StoreContext;

// Disk blocks that stay allocated while clients write, because discarding and reallocating them
// costs about as much as writing them: the files of freed segments, which new segments overwrite,
// and the tails of recycled or preallocated files that their segments did not fill.
class SparePool {
 public:
  struct File {
    std::string name;
    uint64_t size = 0;
    disk::SegmentInfo previous_info;
  };

  explicit SparePool(StoreContext& context) : context_(context) {}

  bool has_capacity() const { return is_needed() && !is_full(); }
  // Adds `file` if that is worthwhile, and returns whether it did.
  Task<bool> add_file(const ReleasedFile& file);
  // Takes the file whose size is nearest to `expected_bytes`, or the largest if that is 0.
  // Returns nothing if no file is suitable.
  std::optional<File> take_file(const disk::SegmentInfo& info, uint64_t expected_bytes);
  // Deletes a file that is no longer in the pool.
  void release_file(File file);
  // Records that the file of a durable `segment` has `byte_count` unused bytes after it.
  void add_tail(Segment& segment, uint64_t byte_count, Time expiry_time = Time::max());
  void move_tail(Segment& successor);
  // Returns the size of the removed tail, or 0.
  uint64_t remove_tail(const Segment& segment);

  uint64_t get_byte_count() const { return byte_count_; }  // Not part of the store's `used_bytes`.
  // Whether the pool will be emptied within seconds, which counts as background work.
  bool is_expiring() const;
  Task<> release_unneeded_space();

 private:
  struct Tail {
    Segment* segment = nullptr;
    uint64_t byte_count = 0;
    Time expiry_time;
  };

  bool is_needed() const;
  bool is_full() const;

  StoreContext& context_;
  std::vector<File> files_;
  std::map<uint64_t, Tail> tails_;  // By segment id.
  uint64_t byte_count_ = 0;
};

}  // namespace epochstore::storage
