#pragma once

#include <cstdint>
#include <vector>

#include "epochstore/types.h"

namespace epochstore::bench {

struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t get_length() const { return end - begin; }
  bool contains(uint64_t index) const { return begin <= index && index < end; }
  bool overlaps(Range other) const { return begin < other.end && other.begin < end; }
};

inline uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// Returns part `index` of [0, length) cut into `part_count` nearly equal parts.
Range get_even_part(uint64_t length, uint64_t part_count, uint64_t index);

// [0, length) cut into parts of 0.5 to 1.5 times the mean length. A part can be empty.
class Partition {
 public:
  Partition(uint64_t length, uint64_t part_count, uint64_t seed);

  uint64_t get_part_count() const { return boundaries_.size() - 1; }
  uint64_t get_length() const { return boundaries_.back(); }
  Range get_part(uint64_t part) const { return {boundaries_[part], boundaries_[part + 1]}; }
  uint64_t find_part(uint64_t index) const;

 private:
  std::vector<uint64_t> boundaries_;
};

// A plane cut into at least `min_cell_count` unequal cells, numbered in row-major order.
struct Grid {
  Grid(uint64_t min_cell_count, double cell_height, double cell_width, uint64_t seed);

  uint64_t get_cell_count() const { return rows.get_part_count() * columns.get_part_count(); }
  Range get_rows(uint64_t cell) const { return rows.get_part(cell / columns.get_part_count()); }
  Range get_columns(uint64_t cell) const {
    return columns.get_part(cell % columns.get_part_count());
  }
  uint64_t find_cell(uint64_t row, uint64_t column) const {
    return rows.find_part(row) * columns.get_part_count() + columns.find_part(column);
  }
  // The cells that overlap a rectangle, which is not empty.
  std::vector<uint64_t> list_cells(Range row_range, Range column_range) const;

  Partition columns;
  Partition rows;
};

Hyperslab make_box(const std::vector<Range>& ranges);
uint64_t count_elements(const Shape& shape);
uint64_t count_elements(const Selection& selection);

// Cuts `box` along its outermost dimensions into non-empty boxes of at most `max_element_count`.
std::vector<Hyperslab> split_box(const Hyperslab& box, uint64_t max_element_count);

// Advances the first `dimension_count` coordinates of `position` in row-major order within
// `count`. Returns false after the last position.
inline bool advance_position(Shape& position, const Shape& count, size_t dimension_count) {
  for (size_t dimension = dimension_count; dimension-- > 0;) {
    if (++position[dimension] < count[dimension]) return true;
    position[dimension] = 0;
  }
  return false;
}

// Calls visit(first_index, length) for each run of consecutive row-major indexes, in selection
// order. A hyperslab must be non-empty and have no step; its runs are its rows.
template <typename Visitor>
void visit_runs(const Selection& selection, const Shape& shape, Visitor visit) {
  if (const auto* list = std::get_if<IndexList>(&selection)) {
    const std::vector<uint64_t>& indexes = list->indexes;
    for (size_t begin = 0, end = 0; begin < indexes.size(); begin = end) {
      end = begin + 1;
      while (end < indexes.size() && indexes[end] == indexes[end - 1] + 1) ++end;
      visit(indexes[begin], end - begin);
    }
    return;
  }
  const auto& box = std::get<Hyperslab>(selection);
  Shape position(shape.size(), 0);
  do {
    uint64_t index = 0;
    for (size_t dimension = 0; dimension < shape.size(); ++dimension) {
      index = index * shape[dimension] + box.start[dimension] + position[dimension];
    }
    visit(index, box.count.back());
  } while (advance_position(position, box.count, shape.size() - 1));
}

}  // namespace epochstore::bench
