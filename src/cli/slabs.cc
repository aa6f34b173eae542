#include "cli/slabs.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::cli {

Status visit_slabs(const Hyperslab& box, uint64_t max_element_count,
                   const std::function<Status(const Hyperslab&, uint64_t element_count)>& visit) {
  if (std::ranges::count(box.count, 0) != 0) return {};
  // The dimensions from `split_count` on fit whole into a slab.
  size_t split_count = box.count.size();
  uint64_t inner_element_count = 1;
  while (split_count > 0 && box.count[split_count - 1] <= max_element_count / inner_element_count) {
    inner_element_count *= box.count[--split_count];
  }
  if (split_count == 0) return visit(box, inner_element_count);

  const size_t axis = split_count - 1;
  const auto get_end = [&](size_t dimension) {
    return box.start[dimension] + box.count[dimension];
  };
  Hyperslab slab = box;
  std::fill_n(slab.count.begin(), axis, 1);
  while (slab.start[0] < get_end(0)) {
    slab.count[axis] =
        std::min(max_element_count / inner_element_count, get_end(axis) - slab.start[axis]);
    RETURN_IF_ERROR(visit(slab, slab.count[axis] * inner_element_count));
    slab.start[axis] += slab.count[axis];
    for (size_t dimension = axis; dimension > 0 && slab.start[dimension] == get_end(dimension);
         --dimension) {
      slab.start[dimension] = box.start[dimension];
      ++slab.start[dimension - 1];
    }
  }
  return {};
}

}  // namespace epochstore::cli
