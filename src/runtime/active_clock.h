#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace epochstore {

// The time for which this process has run. Failure detectors use it, so that a pause of their own
// process is not mistaken for the silence of a peer or a disk. The owner calls handle_tick() every
// `tick_interval`, and a longer gap between two ticks counts as two intervals.
class ActiveClock {
 public:
  ActiveClock(const Runtime& runtime, Duration tick_interval)
      : runtime_(runtime), tick_interval_(tick_interval), tick_time_(runtime.get_time()) {}

  // Starts at zero.
  Duration get_time() const {
    return elapsed_ + std::min<Duration>(runtime_.get_time() - tick_time_, 2 * tick_interval_);
  }
  Duration get_tick_interval() const { return tick_interval_; }

  // Returns the active time since the previous tick.
  Duration handle_tick() {
    const Duration previous_elapsed = std::exchange(elapsed_, get_time());
    tick_time_ = runtime_.get_time();
    return elapsed_ - previous_elapsed;
  }

 private:
  const Runtime& runtime_;
  Duration tick_interval_;
  Time tick_time_;
  Duration elapsed_{};
};

}  // namespace epochstore
