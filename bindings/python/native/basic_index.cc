#include "basic_index.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <span>

namespace epochstore::python {
namespace {

namespace nb = nanobind;

template <typename... Arguments>
[[noreturn]] void raise_index_error(const char* format, Arguments... arguments) {
  PyErr_Format(PyExc_IndexError, format, arguments...);
  nb::raise_python_error();
}

class IndexBuilder {
 public:
  explicit IndexBuilder(const Shape& array_shape) : array_shape_(array_shape) {
    for (Shape* values : {&hyperslab_.start, &hyperslab_.count, &hyperslab_.step, &shape_}) {
      values->reserve(array_shape.size());
    }
    axes_.reserve(array_shape.size());
  }

  void add_new_axis() { shape_.push_back(1); }

  void add_whole_axes(size_t axis_count) {
    for (size_t i = 0; i < axis_count; ++i) add_range(0, get_axis_length(), 1);
  }

  void add_slice(PyObject* slice) {
    Py_ssize_t start = 0;
    Py_ssize_t stop = 0;
    Py_ssize_t step = 0;
    if (PySlice_Unpack(slice, &start, &stop, &step) != 0) nb::raise_python_error();
    const Py_ssize_t count = PySlice_AdjustIndices(get_axis_length(), &start, &stop, step);
    add_range(count == 0 ? 0 : start, count, count <= 1 ? 1 : step);
  }

  void add_integer(PyObject* integer) {
    const Py_ssize_t index = PyNumber_AsSsize_t(integer, nullptr);  // Saturates.
    const Py_ssize_t length = get_axis_length();
    if (index < -length || index >= length) {
      raise_index_error("index %S is out of bounds for axis %zu with size %zd", integer,
                        axes_.size(), length);
    }
    add_dimension(index < 0 ? index + length : index, 1, 1, {});
  }

  BasicIndex finish(bool has_ellipsis) && {
    add_whole_axes(array_shape_.size() - axes_.size());
    const bool is_scalar = shape_.empty() && !has_ellipsis;
    return {std::move(hyperslab_), std::move(axes_), std::move(shape_), is_scalar};
  }

 private:
  Py_ssize_t get_axis_length() const { return static_cast<Py_ssize_t>(array_shape_[axes_.size()]); }

  void add_range(Py_ssize_t first, Py_ssize_t count, Py_ssize_t step) {
    add_dimension(step < 0 ? first + (count - 1) * step : first, count, std::abs(step),
                  {.result_axis = static_cast<int>(shape_.size()), .is_reversed = step < 0});
    shape_.push_back(count);
  }

  void add_dimension(uint64_t start, uint64_t count, uint64_t step, BasicIndex::Axis axis) {
    hyperslab_.start.push_back(start);
    hyperslab_.count.push_back(count);
    hyperslab_.step.push_back(step);
    axes_.push_back(axis);
  }

  const Shape& array_shape_;
  Hyperslab hyperslab_;
  std::vector<BasicIndex::Axis> axes_;
  Shape shape_;
};

}  // namespace

std::optional<BasicIndex> BasicIndex::parse(nb::handle key, const Shape& array_shape) {
  PyObject* key_object = key.ptr();
  std::span<PyObject*> items(&key_object, 1);
  // The stable ABI has no access to a tuple's own array.
  boost::container::small_vector<PyObject*, 8> tuple_items;
  if (PyTuple_Check(key.ptr())) {
    for (const nb::handle item : nb::borrow<nb::tuple>(key)) tuple_items.push_back(item.ptr());
    items = {tuple_items.data(), tuple_items.size()};
  }
  const auto used_axis_count = static_cast<size_t>(std::ranges::count_if(
      items, [](PyObject* item) { return PySlice_Check(item) || PyLong_CheckExact(item); }));
  const auto ellipsis_count = std::ranges::count(items, Py_Ellipsis);
  if (used_axis_count + ellipsis_count + std::ranges::count(items, Py_None) != items.size()) {
    return {};
  }
  if (ellipsis_count > 1) {
    raise_index_error("the index has %zd ellipses; expected at most 1", ellipsis_count);
  }
  if (used_axis_count > array_shape.size()) {
    raise_index_error("the index uses %zu axes; the array has %zu", used_axis_count,
                      array_shape.size());
  }

  IndexBuilder builder(array_shape);
  for (PyObject* item : items) {
    if (item == Py_None) {
      builder.add_new_axis();
    } else if (item == Py_Ellipsis) {
      builder.add_whole_axes(array_shape.size() - used_axis_count);
    } else if (PySlice_Check(item)) {
      builder.add_slice(item);
    } else {
      builder.add_integer(item);
    }
  }
  return std::move(builder).finish(ellipsis_count > 0);
}

MutableMemoryView BasicIndex::map_buffer(const Py_buffer& buffer) const {
  if (!std::ranges::equal(shape, std::span(buffer.shape, buffer.ndim), std::equal_to<uint64_t>())) {
    throw nb::value_error("the shape of the buffer differs from that of the selection");
  }
  MutableMemoryView view{.data = buffer.buf, .byte_count = static_cast<size_t>(buffer.len)};
  if (PyBuffer_IsContiguous(&buffer, 'C') != 0 && std::ranges::none_of(axes, &Axis::is_reversed)) {
    return view;
  }
  for (const Axis& axis : axes) {
    int64_t stride = axis.result_axis < 0 ? buffer.itemsize : buffer.strides[axis.result_axis];
    if (axis.is_reversed && buffer.len > 0) {
      view.data = static_cast<char*>(view.data) + (buffer.shape[axis.result_axis] - 1) * stride;
      stride = -stride;
    }
    view.strides.push_back(stride);
  }
  return view;
}

}  // namespace epochstore::python
