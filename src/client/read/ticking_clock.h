#pragma once

#include <memory>

#include "runtime/active_clock.h"

namespace epochstore::client {

// An ActiveClock with its own timer. Reads measure unreachable_timeout with it, so that a
// suspension of their process does not count.
class TickingClock {
 public:
  TickingClock(Runtime& runtime, Duration tick_interval)
      : runtime_(runtime), clock_(runtime, tick_interval) {
    start_timer();
  }
  TickingClock(const TickingClock&) = delete;
  TickingClock& operator=(const TickingClock&) = delete;

  Duration get_time() const { return clock_.get_time(); }

 private:
  void start_timer() {
    timer_ = runtime_.start_timer(clock_.get_tick_interval(), [this] {
      clock_.handle_tick();
      start_timer();
    });
  }

  Runtime& runtime_;
  ActiveClock clock_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace epochstore::client
