#include "simulated_runtime/step_watchdog.h"

#include <algorithm>
#include <ctime>

namespace epochstore::simulation {
namespace {

double get_thread_cpu_ms() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
}

}  // namespace

StepWatchdog::StepWatchdog(EventQueue& queue) : queue_(queue) {
  queue.set_event_runner([this](Callback<>& callback) {
    const double start_ms = get_thread_cpu_ms();
    callback();
    const double step_ms = get_thread_cpu_ms() - start_ms;
    longest_step_ms_ = std::max(longest_step_ms_, step_ms);
    total_ms_ += step_ms;
  });
}

}  // namespace epochstore::simulation
