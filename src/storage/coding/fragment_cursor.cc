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
    count_range(std::max(run.offset, position_), std::min(run.get_end(), offset));
    if (run.get_end() > offset) break;
  }
  position_ = offset;
}

// Any `data_count` cells' worth of bytes has one cell's worth of each fragment.
void FragmentCursor::count_range(uint32_t begin, uint32_t end) {
  if (begin >= end) return;
  const uint64_t stripe_bytes = uint64_t{grid_.data_count} * grid_.cell_bytes;
  if (end - begin >= stripe_bytes) {
    const auto stripe_count = static_cast<uint32_t>((end - begin) / stripe_bytes);
    for (uint32_t& offset : std::span(offsets_).first(grid_.data_count)) {
      offset += stripe_count * grid_.cell_bytes;
    }
    begin += static_cast<uint32_t>(stripe_count * stripe_bytes);
  }
  uint32_t index = grid_.get_fragment_index(begin);
  for (uint32_t max_length = grid_.cell_bytes - begin % grid_.cell_bytes; begin < end;
       max_length = grid_.cell_bytes) {
    const uint32_t length = std::min(max_length, end - begin);
    offsets_[index] += length;
    begin += length;
    if (++index == grid_.data_count) index = 0;
  }
}

}  // namespace epochstore::storage
