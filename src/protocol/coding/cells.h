#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "epochstore/types.h"
#include "protocol/coding/erasure_code.h"
#include "protocol/data/object_id.h"
#include "protocol/data/region.h"

// Which fragment holds a byte of a coded record, and which slot holds that fragment. The fragments
// of all records of a chunk follow one grid, so a reader knows where to ask before it knows the
// records. These functions are part of the disk format.
namespace epochstore {

// Divides a chunk or a value into cells, which go to the data fragments in turn. The decoded data
// of a fragment is the record's bytes in that fragment's cells, in ascending order.
//
// A rotated grid starts a new cell at each row, and a new turn at another fragment in each row and
// plane. Any `data_count` consecutive rows or planes of a box then give all fragments equal shares.
struct CellGrid {
  uint32_t data_count = 1;
  uint32_t cell_bytes = 1;
  uint32_t row_bytes = 0;        // 0 unless the grid is rotated.
  uint32_t plane_row_count = 0;  // Likewise.

  bool is_rotated() const { return row_bytes != 0; }
  // The other methods require this of a grid from the network or a disk.
  bool has_valid_rotation() const;

  uint32_t get_fragment_index(uint32_t offset) const;
  // Returns the parts of `runs` that lie in the cells of `fragment_index`.
  RunList filter_runs(const RunList& runs, uint32_t fragment_index) const;
  // Adds each fragment's bytes in [begin, end) to `byte_counts`, in a time that `data_count`
  // bounds.
  void count_fragment_bytes(uint32_t begin, uint32_t end, std::span<uint32_t> byte_counts) const;
  // Calls `visit(fragment_index, run)` for each part of `runs` in one cell, in ascending order.
  template <typename Visitor>
  void visit_cells(const RunList& runs, Visitor visit) const;

  bool operator==(const CellGrid&) const = default;
};

// Locates offsets in a grid. Moving within a row, or to the next one, needs no division.
class CellLocator {
 public:
  struct Cell {
    uint32_t fragment_index = 0;
    uint64_t begin = 0;
  };

  explicit CellLocator(const CellGrid& grid)
      : grid_(grid), row_bytes_(grid.is_rotated() ? grid.row_bytes : uint64_t{UINT32_MAX} + 1) {}

  Cell find_cell(uint32_t offset) {
    if (offset - row_begin_ >= row_bytes_) move_to_row(offset);
    const auto column = static_cast<uint32_t>(offset - row_begin_);
    if (column < grid_.cell_bytes) return {row_fragment_index_, row_begin_};
    const uint32_t cell_index = column / grid_.cell_bytes;
    return {(row_fragment_index_ + cell_index) % grid_.data_count,
            row_begin_ + uint64_t{cell_index} * grid_.cell_bytes};
  }
  // Of the last cell that was found.
  uint64_t get_row_end() const { return row_begin_ + row_bytes_; }

 private:
  // By `data_count`, the fragments between the first cells of two rows. A step is coprime to the
  // count, and near 0.38 of it, which also spreads the cells of fewer rows evenly.
  static constexpr std::array<uint8_t, kMaxDataCount + 1> kRowSteps{0, 0, 1, 1, 1, 2, 1,
                                                                    3, 3, 4, 3, 4, 5};

  void move_to_row(uint32_t offset) {
    const uint32_t row_step = kRowSteps[grid_.data_count];
    if (offset - get_row_end() < row_bytes_ && ++row_index_ < grid_.plane_row_count) {
      row_begin_ += row_bytes_;
      row_fragment_index_ += row_step;
      if (row_fragment_index_ >= grid_.data_count) row_fragment_index_ -= grid_.data_count;
      return;
    }
    const uint32_t row_count = offset / grid_.row_bytes;
    row_begin_ = row_count * row_bytes_;
    row_index_ = row_count % grid_.plane_row_count;
    row_fragment_index_ =
        (row_count / grid_.plane_row_count + row_index_ * row_step) % grid_.data_count;
  }

  const CellGrid grid_;
  const uint64_t row_bytes_;
  uint64_t row_begin_ = 0;
  uint32_t row_index_ = 0;  // In its plane.
  uint32_t row_fragment_index_ = 0;
};

template <typename Visitor>
void CellGrid::visit_cells(const RunList& runs, Visitor visit) const {
  CellLocator locator(*this);
  for (const Run& run : runs) {
    for (uint32_t offset = run.offset; offset < run.get_end();) {
      auto [fragment_index, cell_end] = locator.find_cell(offset);
      const uint64_t end = std::min<uint64_t>(locator.get_row_end(), run.get_end());
      while (offset < end) {
        cell_end += cell_bytes;
        const auto length = static_cast<uint32_t>(std::min(cell_end, end) - offset);
        visit(fragment_index, Run{offset, length});
        offset += length;
        if (++fragment_index == data_count) fragment_index = 0;
      }
    }
  }
}

// `spec` is a stored one, with `chunk_shape` and `element_bytes`. See wire::CatalogValue for
// `has_rotated_cells`.
CellGrid make_chunk_grid(const ArraySpec& spec, uint32_t data_count, bool has_rotated_cells);
// Each data fragment gets one cell. The value counts as the run {0, value_bytes}.
CellGrid make_value_grid(size_t value_bytes, uint32_t data_count);

// Assigns the fragments of one chunk or key to the slots of its group. It differs between keys, so
// that all members hold equal shares of the data fragments, and serve equal shares of the reads.
class SlotRotation {
 public:
  SlotRotation(const ObjectId& object, std::string_view key, uint32_t data_count);

  uint32_t get_slot(uint32_t fragment_index) const {
    return (fragment_index + first_slot_) % slot_count_;
  }
  uint32_t get_fragment_index(uint32_t slot) const {
    return (slot + slot_count_ - first_slot_) % slot_count_;
  }

 private:
  uint32_t slot_count_;
  uint32_t first_slot_;
};

}  // namespace epochstore
