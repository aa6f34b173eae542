#pragma once

#include <nanobind/nanobind.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "epochstore/types.h"

namespace epochstore::python {

// A NumPy index of integers, slices, None and Ellipsis: one hyperslab. It is parsed here because
// parsing it in Python takes several times as long as a small write.
struct BasicIndex {
  // How a dimension of the hyperslab appears in the result of the index.
  struct Axis {
    int result_axis = -1;  // -1 for an integer, which drops the dimension.
    bool is_reversed = false;
  };

  // Returns nothing if `key` has an item of another type. Raises IndexError.
  static std::optional<BasicIndex> parse(nanobind::handle key, const Shape& array_shape);

  const Hyperslab& get_hyperslab() const { return std::get<Hyperslab>(selection); }
  // Returns the elements of `buffer`, which has the result's shape, in hyperslab order.
  MutableMemoryView map_buffer(const Py_buffer& buffer) const;

  Selection selection;
  std::vector<Axis> axes;
  Shape shape;             // Of the result.
  bool is_scalar = false;  // NumPy returns a scalar, not an array.
};

}  // namespace epochstore::python
