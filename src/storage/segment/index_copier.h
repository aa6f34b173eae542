#pragma once

#include <map>

#include "storage/segment/segment_reader.h"

namespace epochstore::storage {

// Gives each segment in the manifest an intact index copy (index_copy_format.h). It works in the
// background, on one segment at a time, so no flush or commit waits for it. New segments, those of
// earlier storage versions and those with a torn or damaged copy all take the same path.
// See journal/design/index-copies.md.
class IndexCopier {
 public:
  IndexCopier(StoreContext& context, SegmentReader& reader) : context_(context), reader_(reader) {}

  // Schedules a durable segment, unless its copy is known to be intact.
  void add_segment(const std::shared_ptr<Segment>& segment);
  // Schedules a check of the copy, which rewrites a damaged or missing one.
  void request_verification(const std::shared_ptr<Segment>& segment);
  // Assigns the copies among `files` to the segments added so far, and releases the other copies.
  void recover_files(const std::vector<FileInfo>& files);
  // Nothing is read or written before this call.
  void start() { tasks_.spawn(run_copies()); }
  // A segment that waits for the repetition of a failed attempt does not count as work.
  bool is_idle() const { return !is_running_; }

 private:
  using SegmentQueue = std::map<uint64_t /*segment id*/, std::weak_ptr<Segment>>;
  using BlockVisitor = absl::FunctionRef<bool(std::string_view block)>;

  void start_copying();
  Task<> run_copies();
  Task<Status> ensure_copy(const Segment& segment);
  Task<Status> verify_copy(const Segment& segment);
  Task<Status> write_copy(const Segment& segment);
  Task<Status> write_file(const std::string& name, std::string_view contents);
  // The blocks do not enter the cache. `visit` returns false for a malformed block.
  Task<Status> visit_blocks(const Segment& segment, BlockVisitor visit);
  void update_metric();

  StoreContext& context_;
  SegmentReader& reader_;
  SegmentQueue queue_;
  SegmentQueue failed_segments_;
  std::unique_ptr<Timer> retry_timer_;
  bool is_running_ = true;  // Until start().
  TaskScope tasks_;
};

}  // namespace epochstore::storage
