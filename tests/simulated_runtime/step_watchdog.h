#pragma once

#include "simulated_runtime/event_queue.h"

namespace epochstore::simulation {

// Measures the thread's real CPU time of each event while it exists. An event is one step of one
// node's event loop, and takes no simulated time, so no other check notices a quadratic one.
//
//   StepWatchdog watchdog(simulation);
//   simulation.run_for(10s);
//   EXPECT_LT(watchdog.get_longest_step_ms(), StepWatchdog::kMaxStepMs);
class StepWatchdog {
 public:
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  static constexpr double kMaxStepMs = 5000;
#else
  static constexpr double kMaxStepMs = 100;
#endif

  // A queue has at most one at a time.
  explicit StepWatchdog(EventQueue& queue);
  ~StepWatchdog() { queue_.set_event_runner({}); }
  StepWatchdog(const StepWatchdog&) = delete;
  StepWatchdog& operator=(const StepWatchdog&) = delete;

  double get_longest_step_ms() const { return longest_step_ms_; }
  double get_total_ms() const { return total_ms_; }

 private:
  EventQueue& queue_;
  double longest_step_ms_ = 0;
  double total_ms_ = 0;
};

}  // namespace epochstore::simulation
