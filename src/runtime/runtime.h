#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <string_view>

#include "common/buffer_pool.h"
#include "common/metrics.h"
#include "common/task.h"
#include "runtime/network/network.h"

namespace epochstore {

using Duration = std::chrono::nanoseconds;
using Time = std::chrono::steady_clock::time_point;

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning, kError };

// Destroying a Timer cancels it. Its own callback may destroy it.
class Timer {
 public:
  virtual ~Timer() = default;
};

// One event loop: the only source of time, randomness and network access for protocol code, so
// that the simulator can replace it. All calls and callbacks happen on the loop's thread, and a
// callback never runs inside the call that registered it. The runtime outlives its users.
class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual Time get_time() const = 0;
  // For display and for TTLs that users request. No safety property depends on it.
  virtual uint64_t get_unix_milliseconds() const = 0;
  virtual uint64_t generate_random() = 0;

  // A zero `delay` runs `callback` after the events that are ready now, which batches work.
  [[nodiscard]] virtual std::unique_ptr<Timer> start_timer(Duration delay, Callback<> callback) = 0;

  virtual Network& get_network() = 0;
  virtual Metrics& get_metrics() = 0;
  // Unlike the other functions, thread-safe.
  virtual BufferPool& get_buffer_pool() = 0;

  virtual bool is_logging(LogLevel level) const = 0;
  virtual void write_log(LogLevel level, std::string_view message) = 0;
  // Ends the node after an error that only a restart can resolve. May return; the caller then
  // reports no further success.
  virtual void stop_with_error(const Status& error) = 0;

  template <typename... Arguments>
  void log(LogLevel level, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!is_logging(level)) return;
    write_log(level, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  Task<> sleep_for(Duration delay) {
    Completion<bool> completion;
    const auto timer = start_timer(delay, [resume = completion.make_callback()] { resume(true); });
    co_await completion;
  }
};

}  // namespace epochstore
