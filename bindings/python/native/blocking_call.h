#pragma once

#include <nanobind/nanobind.h>

#include <chrono>
#include <optional>
#include <type_traits>
#include <utility>

#include "epochstore/status.h"

namespace epochstore::python {

// The value of ClientOptions::should_interrupt. Inside call_blocking() it runs Python's signal
// handlers and checks the deadline; elsewhere, as in a destructor, it returns false.
bool should_interrupt();

// Raises the exception of a signal handler if there is one, otherwise that of a failed `status`.
void raise_if_failed(const Status& status);

// Releases the GIL for its lifetime.
class BlockingScope {
 public:
  explicit BlockingScope(std::optional<std::chrono::milliseconds> timeout);
  BlockingScope(const BlockingScope&) = delete;
  BlockingScope& operator=(const BlockingScope&) = delete;
  ~BlockingScope();

  bool poll_interrupt();

 private:
  BlockingScope* outer_scope_;  // A signal handler can make a call of its own.
  std::optional<std::chrono::steady_clock::time_point> deadline_;
  PyThreadState* thread_state_;
  bool has_signal_exception_ = false;
};

// Calls `function` without the GIL, and returns the value of its Status or Result or raises its
// error. After `timeout` the call is interrupted.
template <typename Function>
auto call_blocking(Function function, std::optional<std::chrono::milliseconds> timeout = {}) {
  auto result = [&] {
    const BlockingScope scope(timeout);
    return function();
  }();
  if constexpr (std::is_same_v<decltype(result), Status>) {
    raise_if_failed(result);
  } else {
    raise_if_failed(result.status());
    return *std::move(result);
  }
}

}  // namespace epochstore::python
