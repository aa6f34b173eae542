#include "coordinator/leader/timer_recorder.h"

#include <algorithm>

namespace epochstore::coordinator {
namespace {

constexpr int kMaxHeartbeatsPerCheck = 10;

}  // namespace

// The interval grows with the term, so that even a short term passes on most of its duration.
void TimerRecorder::handle_tick(absl::FunctionRef<void(TimerSet&)> collect_timers) {
  const Duration term_duration = context_.get_time();
  const Duration heartbeat_interval = context_.settings.heartbeat_interval;
  const Duration interval = std::clamp(term_duration / 4, heartbeat_interval,
                                       kMaxHeartbeatsPerCheck * heartbeat_interval);
  if (is_proposed_ || term_duration - check_time_ < interval) return;
  check_time_ = term_duration;
  TimerSet timers;
  collect_timers(timers);
  if (!timers.has_reset_since(recorded_) &&
      !timers.has_advanced_since(recorded_, interval, term_duration)) {
    return;
  }
  recorded_ = std::move(timers);
  stored::Command command;
  *command.mutable_record_timers() = recorded_.save_state();
  is_proposed_ = true;
  context_.increment_metric("timer_records_total");
  context_.proposer.propose_command(std::move(command),
                                    [this](const Reply& /*reply*/) { is_proposed_ = false; });
}

}  // namespace epochstore::coordinator
