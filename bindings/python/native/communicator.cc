#include "communicator.h"

#include <algorithm>
#include <cstring>
#include <memory>
#include <optional>

// A signal handler's exception must neither skip a reduction nor discard its result, or the ranks
// would continue in different reductions. Handlers run only in Python code, so none surrounds the
// call of mpi4py.
namespace epochstore::python {
namespace {

namespace nb = nanobind;

struct Reducer {
  nb::object reduce_max;
  nb::object array_type = nb::module_::import_("array").attr("array");

  // Leaves the first exception set, which call_blocking() raises.
  Status reduce_values(std::span<int64_t> values) const {
    std::optional<nb::python_error> first_error;
    if (PyErr_Occurred() != nullptr) first_error.emplace();
    bool is_complete = false;
    const auto try_call = [&](const auto& function) {
      try {
        function();
      } catch (nb::python_error& error) {
        if (!first_error) first_error.emplace(std::move(error));
      }
    };
    try_call([&] {
      const nb::object maxima = array_type("q", nb::bytes(values.data(), values.size_bytes()));
      try_call([&] {
        reduce_max(maxima);
        is_complete = true;
      });
      const nb::bytes result(maxima.attr("tobytes")());
      const size_t byte_count = std::min(result.size(), values.size_bytes());
      // A communicator that is written in Python can be interrupted after its reduction.
      is_complete |= std::memcmp(values.data(), result.data(), byte_count) != 0;
      std::memcpy(values.data(), result.data(), byte_count);
    });
    if (first_error) first_error->restore();
    if (is_complete) return {};
    return {ErrorCode::kInterrupted, "reduce_max raised an exception"};
  }
};

}  // namespace

Communicator make_communicator(uint32_t rank, uint32_t size, nb::object reduce_max) {
  if (reduce_max.is_none()) return {rank, size};
  // The library copies and destroys the callback without the GIL.
  const std::shared_ptr<Reducer> reducer(new Reducer{std::move(reduce_max)},
                                         [](const Reducer* object) {
                                           const nb::gil_scoped_acquire gil;
                                           delete object;
                                         });
  return {rank, size, [reducer](std::span<int64_t> values) {
            const nb::gil_scoped_acquire gil;
            return reducer->reduce_values(values);
          }};
}

void bind_communicator(nb::module_& module) {
  module.def("reduce_in_place", [](nb::handle allreduce, nb::handle in_place, nb::handle operation,
                                   nb::handle values) { allreduce(in_place, values, operation); });
}

}  // namespace epochstore::python
