#include "key_value_setter.h"

#include <string_view>

#include "blocking_call.h"
#include "epochstore/writer.h"

namespace epochstore::python {
namespace {

namespace nb = nanobind;

struct KeyValueSetter {
  KeyValueWriter writer;
};

// A put in which this thread is. A signal handler can start another inside it.
class ActivePut {
 public:
  explicit ActivePut(nb::handle setter) : setter_(setter), outer_(std::exchange(current_, this)) {}
  ActivePut(const ActivePut&) = delete;
  ActivePut& operator=(const ActivePut&) = delete;
  ~ActivePut() { current_ = outer_; }

  static nb::list list_setters() {
    nb::list setters;
    for (const ActivePut* put = current_; put != nullptr; put = put->outer_) {
      setters.append(put->setter_);
    }
    return setters;
  }

 private:
  static inline thread_local const ActivePut* current_ = nullptr;
  const nb::handle setter_;
  const ActivePut* const outer_;
};

// No Python code runs between the put and the caller's next statement, so a signal cannot make a
// put that took effect raise. It therefore needs neither the epoch's lock nor an abort.
void set_item(nb::pointer_and_handle<KeyValueSetter> self, nb::handle key, nb::handle value) {
  Py_ssize_t key_bytes = 0;
  const char* const key_data = PyUnicode_CheckExact(key.ptr()) && PyBytes_CheckExact(value.ptr())
                                   ? PyUnicode_AsUTF8AndSize(key.ptr(), &key_bytes)
                                   : nullptr;
  if (key_data == nullptr) {
    PyErr_Clear();  // The key may have surrogate escapes.
    self.h.attr("_convert_and_put")(key, value);
    return;
  }
  const auto bytes = nb::borrow<nb::bytes>(value);
  const std::string_view value_view(bytes.c_str(), bytes.size());
  const ActivePut active_put(self.h);
  call_blocking(
      [&] { return self.p->writer.put({key_data, static_cast<size_t>(key_bytes)}, value_view); });
}

}  // namespace

void bind_key_value_setter(nb::module_& module) {
  nb::class_<KeyValueSetter>(module, "KeyValueSetter")
      .def(nb::init<KeyValueWriter>())
      .def("__setitem__", set_item, nb::arg("key").none(), nb::arg("value").none());
  module.def("list_active_setters", ActivePut::list_setters);
}

}  // namespace epochstore::python
