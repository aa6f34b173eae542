#include "blocking_call.h"

#include <unistd.h>

namespace epochstore::python {
namespace {

namespace nb = nanobind;

thread_local BlockingScope* current_scope = nullptr;

// Before Python 3.14, a daemon thread that takes the GIL during finalization is ended with
// pthread_exit(), whose unwinding through a noexcept frame aborts the process. This suspends the
// thread instead, as later versions do.
[[gnu::noinline]] void acquire_gil(PyThreadState* thread_state) {
  struct SuspendOnUnwind {
    bool is_unwinding = true;
    ~SuspendOnUnwind() {
      if (!is_unwinding) return;
      while (true) pause();
    }
  } guard;
  PyEval_RestoreThread(thread_state);
  guard.is_unwinding = false;
}

}  // namespace

BlockingScope::BlockingScope(std::optional<std::chrono::milliseconds> timeout)
    : outer_scope_(std::exchange(current_scope, this)), thread_state_(PyEval_SaveThread()) {
  if (timeout) deadline_ = std::chrono::steady_clock::now() + *timeout;
}

BlockingScope::~BlockingScope() {
  acquire_gil(thread_state_);
  current_scope = outer_scope_;
}

bool BlockingScope::poll_interrupt() {
  if (!has_signal_exception_) {
    acquire_gil(thread_state_);
    current_scope = nullptr;
    has_signal_exception_ = PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0;
    current_scope = this;
    thread_state_ = PyEval_SaveThread();
  }
  return has_signal_exception_ || (deadline_ && std::chrono::steady_clock::now() >= *deadline_);
}

bool should_interrupt() { return current_scope != nullptr && current_scope->poll_interrupt(); }

void raise_if_failed(const Status& status) {
  if (PyErr_Occurred() != nullptr) nb::raise_python_error();
  if (status.is_ok()) return;
  const std::string& message = status.message();
  nb::module_::import_("epochstore.errors")
      .attr("raise_error")(static_cast<int>(status.code()),
                           nb::bytes(message.data(), message.size()));
}

}  // namespace epochstore::python
