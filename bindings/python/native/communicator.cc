#include "communicator.h"

#include <algorithm>
#include <chrono>
#include <cstring>
#include <memory>
#include <optional>
#include <thread>

#include "client/library/collective.h"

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

// The other ranks may have been interrupted outside the call, and then never enter it. An
// interrupted rank therefore waits only for those that are in it. MPI completes the reduction for
// later ones during this rank's next calls.
void wait_for_request(nb::object request, nb::handle values) {
  constexpr std::chrono::seconds kInterruptedTimeout{3};
  const auto last_value = nb::cast<int64_t>(values[nb::int_(-1)]);
  if (!client::is_interrupt_reduction({&last_value, 1})) {
    request.attr("Wait")();
    return;
  }
  const auto deadline = std::chrono::steady_clock::now() + kInterruptedTimeout;
  while (!nb::cast<bool>(request.attr("Test")())) {
    if (std::chrono::steady_clock::now() >= deadline) {
      request.release();  // MPI still needs both.
      values.inc_ref();
      return;
    }
    const nb::gil_scoped_release release;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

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
                                   nb::handle values) {
    nb::object request = allreduce(in_place, values, operation);
    if (nb::hasattr(request, "Wait")) wait_for_request(std::move(request), values);
  });
}

}  // namespace epochstore::python
