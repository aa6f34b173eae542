#include "storage/coding/fragment_cursor.h"

#include "epochstore/limits.h"

namespace epochstore::storage {

FragmentCursor::FragmentCursor(std::string_view region, CellGrid grid)
    : grid_(grid), region_(region, {0, kMaxChunkBytes}) {
  if (region.empty()) slice_ = {{0, kMaxValueBytes}};
}

void FragmentCursor::advance_to(uint32_t offset) {
  for (;; ++run_index_) {
    if (run_index_ == slice_.size()) {
      run_index_ = 0;
      if (!region_.read_slice(slice_)) {
        slice_.clear();
        break;
      }
    }
    const Run& run = slice_[run_index_];
    grid_.count_fragment_bytes(std::max(run.offset, position_), std::min(run.get_end(), offset),
                               offsets_);
    if (run.get_end() > offset) break;
  }
  position_ = offset;
}

}  // namespace epochstore::storage
