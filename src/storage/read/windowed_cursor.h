#pragma once

#include "epochstore/limits.h"
#include "runtime/work_slicer.h"
#include "storage/read/version_cursor.h"

namespace epochstore::storage {

// Like VersionCursor, but a chunk that has more versions than fit into memory is returned several
// times, once for each window of its offsets. Each window costs a scan of the chunk's index.
class WindowedCursor {
 public:
  // Windows cover only `chunk_range`. The other references outlive the cursor.
  WindowedCursor(SegmentReader& reader, WorkSlicer& slicer, const SegmentList& segments,
                 KeyRange range, EpochRange epochs = {}, Run chunk_range = {0, kMaxChunkBytes},
                 std::optional<size_t> max_version_count = std::nullopt)
      : reader_(reader),
        slicer_(slicer),
        segments_(segments),
        pattern_(range.pattern),
        skipped_blocks_(range.skipped_blocks),
        max_version_count_(max_version_count.value_or(reader.get_max_version_count())),
        epochs_(epochs),
        chunk_range_(chunk_range),
        cursor_(reader, segments, std::move(range), epochs) {}

  // Offsets do not separate updates that are wide or overlap. After this call, a chunk with too
  // many of those has one window, which is returned in *pages*: ranges of order keys, highest
  // first.
  void allow_pages() { allows_pages_ = true; }

  // A window has the chunk updates that overlap it, but can omit those that no view shows there. A
  // key's other versions are in its first one.
  Task<Result<bool>> read_next(KeyVersions& versions);

  // These describe the last result.
  Run get_window() const { return windows_.empty() ? chunk_range_ : windows_[window_index_].range; }
  bool is_divided() const { return windows_.size() > 1; }
  bool is_page() const { return is_divided() && windows_.front().min_order != OrderKey(); }
  // Whether an overlay of the previous result continues with this one.
  bool is_further_page() const { return is_page() && !is_first_window(); }
  bool is_first_window() const { return window_index_ == 0; }
  bool is_last_window() const { return window_index_ + 1 >= windows_.size(); }
  // If is_divided(): the part of `chunk_range` that contains the updates of all windows.
  Run get_enclosing_run() const { return enclosing_run_; }

 private:
  struct Window {
    Run range;
    OrderKey min_order;  // Of a page, which ends below that of the previous one.
  };

  // Reads the rest of the key whose first versions are in `versions`.
  Task<Status> plan_windows(KeyVersions& versions);
  void plan_pages(std::vector<OrderKey> sampled_orders);
  bool is_in_page(const OrderKey& order) const;
  Task<Status> read_window(KeyVersions& versions);

  SegmentReader& reader_;
  WorkSlicer& slicer_;
  const SegmentList& segments_;
  const AccessPattern pattern_;
  const BlockSet* const skipped_blocks_;
  const size_t max_version_count_;
  const EpochRange epochs_;
  const Run chunk_range_;
  VersionCursor cursor_;
  bool allows_pages_ = false;
  std::string sort_key_;  // Of `windows_`.
  std::vector<Window> windows_;
  size_t window_index_ = 0;
  Run enclosing_run_;
};

}  // namespace epochstore::storage
