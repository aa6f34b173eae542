#include "benchmarks/checkpoint/geometry.h"

#include <algorithm>
#include <cmath>

#include "benchmarks/checkpoint/payload.h"

namespace epochstore::bench {
namespace {

Partition make_axis(uint64_t part_count, double mean_length, uint64_t seed) {
  const auto length = static_cast<uint64_t>(static_cast<double>(part_count) * mean_length);
  return {std::max(length, part_count), part_count, seed};
}

uint64_t get_column_count(uint64_t cell_count) {
  return static_cast<uint64_t>(std::ceil(std::sqrt(cell_count)));
}

}  // namespace

Range get_even_part(uint64_t length, uint64_t part_count, uint64_t index) {
  const auto get_boundary = [&](uint64_t part) {
    return length / part_count * part + length % part_count * part / part_count;
  };
  return {get_boundary(index), get_boundary(index + 1)};
}

Partition::Partition(uint64_t length, uint64_t part_count, uint64_t seed) : boundaries_{0} {
  const double mean_length = static_cast<double>(length) / static_cast<double>(part_count);
  for (uint64_t part = 1; part < part_count; ++part) {
    const double jitter = (convert_to_fraction(hash_numbers(seed, part)) - 0.5) / 2;
    boundaries_.push_back(
        static_cast<uint64_t>((static_cast<double>(part) + jitter) * mean_length));
  }
  boundaries_.push_back(length);
}

uint64_t Partition::find_part(uint64_t index) const {
  return std::ranges::upper_bound(boundaries_, index) - boundaries_.begin() - 1;
}

Grid::Grid(uint64_t min_cell_count, double cell_height, double cell_width, uint64_t seed)
    : columns(make_axis(get_column_count(min_cell_count), cell_width, hash_numbers(seed, 0))),
      rows(make_axis(divide_rounding_up(min_cell_count, columns.get_part_count()), cell_height,
                     hash_numbers(seed, 1))) {}

std::vector<uint64_t> Grid::list_cells(Range row_range, Range column_range) const {
  std::vector<uint64_t> cells;
  for (uint64_t row = row_range.begin; row < row_range.end; row = get_rows(cells.back()).end) {
    for (uint64_t column = column_range.begin; column < column_range.end;
         column = get_columns(cells.back()).end) {
      cells.push_back(find_cell(row, column));
    }
  }
  return cells;
}

Hyperslab make_box(const std::vector<Range>& ranges) {
  Hyperslab box;
  for (const Range& range : ranges) {
    box.start.push_back(range.begin);
    box.count.push_back(range.get_length());
  }
  return box;
}

uint64_t count_elements(const Shape& shape) {
  uint64_t count = 1;
  for (const uint64_t length : shape) count *= length;
  return count;
}

uint64_t count_elements(const Selection& selection) {
  if (const auto* list = std::get_if<IndexList>(&selection)) return list->indexes.size();
  return count_elements(std::get<Hyperslab>(selection).count);
}

std::vector<Hyperslab> split_box(const Hyperslab& box, uint64_t max_element_count) {
  std::vector<Hyperslab> pieces;
  std::vector<Hyperslab> pending{box};
  while (!pending.empty()) {
    Hyperslab first = std::move(pending.back());
    pending.pop_back();
    if (count_elements(first.count) <= max_element_count) {
      if (count_elements(first.count) != 0) pieces.push_back(std::move(first));
      continue;
    }
    size_t dimension = 0;
    while (first.count[dimension] == 1) ++dimension;
    Hyperslab second = first;
    first.count[dimension] /= 2;
    second.start[dimension] += first.count[dimension];
    second.count[dimension] -= first.count[dimension];
    pending.push_back(std::move(second));
    pending.push_back(std::move(first));
  }
  return pieces;
}

}  // namespace epochstore::bench
