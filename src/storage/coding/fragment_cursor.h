#pragma once

#include <array>

#include "protocol/coding/descriptor.h"
#include "protocol/data/region_slice.h"
#include "storage/segment/record_position_cache.h"

namespace epochstore::storage {

// Translates ascending offsets of a chunk into offsets in the data fragments of one coded record.
class FragmentCursor {
 public:
  struct Position {
    uint32_t chunk_offset = 0;
    std::array<uint32_t, kMaxDataCount> fragment_offsets{};  // Their bytes below `chunk_offset`.
    ListPosition list_position;                              // Not above `chunk_offset`.
  };
  using PositionCache = RecordPositionCache<Position>;

  // `entry` is a version of `sort_key`, and has `grid`. The arguments outlive the cursor.
  FragmentCursor(std::string_view sort_key, const Entry& entry, CellGrid grid,
                 PositionCache& cache);

  uint32_t get_position() const { return position_.chunk_offset; }

  // Moves towards `chunk_offset`, which is not below get_position(), in a step of about 1 ms at
  // most. Returns false once visit_cells() can start there in as little time.
  bool run_seek_step(uint32_t chunk_offset);

  // Calls `visit(fragment_index, fragment_offset, run)` for each part of `runs` in one cell. They
  // lie within the region, and not below get_position().
  template <typename Visitor>
  void visit_cells(const RunList& runs, Visitor visit) {
    auto& offsets = position_.fragment_offsets;
    grid_.visit_cells(runs, [&](uint32_t index, const Run& run) {
      if (run.offset != position_.chunk_offset) advance_to(run.offset);
      visit(index, std::exchange(offsets[index], offsets[index] + run.length), run);
      position_.chunk_offset = run.get_end();
    });
  }

 private:
  // Returns false at the end of the region.
  bool read_next_slice();
  void advance_to(uint32_t chunk_offset);
  void restart_at(const Position& position);
  void skip_box_cells(uint32_t chunk_offset);

  const std::string_view sort_key_;
  const Entry& entry_;
  const CellGrid grid_;
  PositionCache& cache_;
  const size_t max_run_count_;
  RegionCursor region_;
  RunList slice_;
  size_t run_index_ = 0;  // In `slice_`.
  Position position_;
};

}  // namespace epochstore::storage
