#include "client/copy/strided_boxes.h"

#include <string_view>

namespace epochstore::client {
namespace {

// The part of a mask that has fixed indexes in the outer dimensions, as slices of the next one.
struct Slices {
  std::string_view get_slice(uint64_t index) const { return mask.substr(index * size, size); }
  bool is_empty(uint64_t index) const {
    return get_slice(index).find_first_not_of('\0') == std::string_view::npos;
  }

  std::string_view mask;
  uint64_t size = 0;  // Of one slice.
};

// Returns the smallest distance at which the slices from `begin` to `end` repeat, by the prefix
// function of Knuth, Morris and Pratt.
uint64_t find_period(const Slices& slices, uint64_t begin, uint64_t end) {
  std::vector<uint32_t> border_lengths(end - begin);
  for (uint32_t index = 1, length = 0; index < border_lengths.size(); ++index) {
    const auto is_match = [&] {
      return slices.get_slice(begin + index) == slices.get_slice(begin + length);
    };
    while (length > 0 && !is_match()) length = border_lengths[length - 1];
    if (is_match()) ++length;
    border_lengths[index] = length;
  }
  return border_lengths.size() - border_lengths.back();
}

// Calls `visit(start, count, step)` for progressions of equal slices that cover all non-empty ones.
template <typename Visitor>
void visit_progressions(const Slices& slices, const Visitor& visit) {
  const size_t first_item = slices.mask.find_first_not_of('\0');
  if (first_item == std::string_view::npos) return;
  const uint64_t begin = first_item / slices.size;
  const uint64_t end = slices.mask.find_last_not_of('\0') / slices.size + 1;
  const auto visit_runs = [&](const auto& visit_run) {
    for (uint64_t start = begin, next = begin; start < end; start = next) {
      while (next < end && slices.get_slice(next) == slices.get_slice(start)) ++next;
      if (!slices.is_empty(start)) visit_run(start, next - start, 1);
    }
  };
  const uint64_t period = find_period(slices, begin, end);
  const auto visit_residues = [&](const auto& visit_residue) {
    for (uint64_t start = begin; start < begin + period; ++start) {
      if (!slices.is_empty(start)) visit_residue(start, (end - start - 1) / period + 1, period);
    }
  };
  uint64_t run_count = 0;
  uint64_t residue_count = 0;
  visit_runs([&](auto...) { ++run_count; });
  visit_residues([&](auto...) { ++residue_count; });
  residue_count < run_count ? visit_residues(visit) : visit_runs(visit);
}

struct BoxSearch {
  // `box` selects `repeat_count` copies of `mask` in the dimensions before `dimension`.
  void find_boxes(std::string_view mask, size_t dimension, uint64_t repeat_count) {
    if (repeat_count * mask.size() < min_run_count) return;
    const Slices slices{mask, mask.size() / shape[dimension]};
    visit_progressions(slices, [&](uint64_t start, uint64_t count, uint64_t step) {
      box.start[dimension] = start;
      box.count[dimension] = count;
      box.step[dimension] = step;
      if (dimension + 1 < shape.size()) {
        find_boxes(slices.get_slice(start), dimension + 1, repeat_count * count);
      } else if (repeat_count * (step == 1 ? 1 : count) >= min_run_count) {
        boxes.push_back(box);
      }
    });
  }

  const Shape& shape;
  uint64_t min_run_count = 0;
  Hyperslab box{shape, shape, shape};
  std::vector<Hyperslab> boxes;
};

void clear_box(std::string& mask, const Shape& shape, const Hyperslab& box, size_t dimension,
               uint64_t outer_index) {
  for (uint64_t offset = 0; offset < box.count[dimension]; ++offset) {
    const uint64_t index =
        outer_index * shape[dimension] + box.start[dimension] + offset * box.step[dimension];
    if (dimension + 1 < shape.size()) {
      clear_box(mask, shape, box, dimension + 1, index);
    } else {
      mask[index] = 0;
    }
  }
}

}  // namespace

std::vector<Hyperslab> extract_strided_boxes(std::string& mask, const Shape& shape,
                                             uint64_t min_run_count) {
  if (shape.empty() || mask.empty()) return {};
  BoxSearch search{shape, min_run_count};
  search.find_boxes(mask, 0, 1);
  for (const Hyperslab& box : search.boxes) clear_box(mask, shape, box, 0, 0);
  return std::move(search.boxes);
}

}  // namespace epochstore::client
