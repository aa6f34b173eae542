#pragma once

#include <array>

#include "protocol/coding/descriptor.h"
#include "protocol/data/region_slice.h"

namespace epochstore::storage {

// Translates ascending offsets of a chunk into offsets in the data fragments of one coded record.
class FragmentCursor {
 public:
  // `region` outlives the cursor. It is empty for a value.
  FragmentCursor(std::string_view region, CellGrid grid);

  uint32_t get_position() const { return position_; }

  // Calls `visit(fragment_index, fragment_offset, run)` for each part of `runs` in one cell. They
  // lie within the region, and not below get_position().
  template <typename Visitor>
  void visit_cells(const RunList& runs, Visitor visit) {
    grid_.visit_cells(runs, [&](uint32_t index, const Run& run) {
      if (run.offset != position_) advance_to(run.offset);
      visit(index, std::exchange(offsets_[index], offsets_[index] + run.length), run);
      position_ = run.get_end();
    });
  }

 private:
  void advance_to(uint32_t offset);

  CellGrid grid_;
  RegionCursor region_;
  RunList slice_;
  size_t run_index_ = 0;  // In `slice_`.
  uint32_t position_ = 0;
  std::array<uint32_t, kMaxDataCount> offsets_{};  // Each fragment's bytes below `position_`.
};

}  // namespace epochstore::storage
