#pragma once

#include <absl/functional/function_ref.h>

#include "coordinator/leader/leader_context.h"

namespace epochstore::coordinator {

// Logs the leader's timers, so that the next leader continues them instead of restarting them.
class TimerRecorder {
 public:
  explicit TimerRecorder(LeaderContext& context)
      : context_(context), recorded_(context.inherited_timers) {}

  // `collect_timers` adds every running timer to its argument.
  void handle_tick(absl::FunctionRef<void(TimerSet&)> collect_timers);

 private:
  LeaderContext& context_;
  TimerSet recorded_;
  Duration check_time_{};
  bool is_proposed_ = false;
};

}  // namespace epochstore::coordinator
