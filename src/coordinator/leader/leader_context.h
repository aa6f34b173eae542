#pragma once

#include <algorithm>

#include "coordinator/connection_table.h"
#include "coordinator/leader/proposer.h"
#include "coordinator/leader/timer_set.h"
#include "coordinator/state/state_machine.h"
#include "protocol/settings.h"

namespace epochstore::coordinator {

// The time for which this leader has run. A stall of the leader counts as two ticks at most, so
// that it is not mistaken for silence of the servers and writers.
class ActiveClock {
 public:
  ActiveClock(const Runtime& runtime, Duration tick_interval)
      : runtime_(runtime), tick_interval_(tick_interval), tick_time_(runtime.get_time()) {}

  Duration get_time() const {
    return elapsed_ + std::min<Duration>(runtime_.get_time() - tick_time_, 2 * tick_interval_);
  }
  Duration get_tick_interval() const { return tick_interval_; }

  void handle_tick() {
    elapsed_ = get_time();
    tick_time_ = runtime_.get_time();
  }

 private:
  const Runtime& runtime_;
  Duration tick_interval_;
  Time tick_time_;
  Duration elapsed_{};
};

// What the parts of one leadership term share.
struct LeaderContext {
  Runtime& runtime;
  const Settings& settings;
  const StateMachine& state;
  const uint64_t& applied_index;
  ConnectionTable& connections;
  Proposer proposer;
  ActiveClock clock;
  const uint64_t election_uptime_ms = state.get_uptime_ms();
  const TimerSet inherited_timers{state.get_timers()};  // As the previous leader logged them.

  const Membership& get_membership() const { return state.get_membership(); }
  Duration get_time() const { return clock.get_time(); }
  // See stored::LogEntry. Unlike get_time(), it continues across leader changes.
  uint64_t get_uptime_ms() const {
    return election_uptime_ms + get_time() / std::chrono::milliseconds(1);
  }
  // An inherited timer may be about to expire while live peers are still looking for this leader,
  // so timeouts are longer at first. The extension is fixed, however often the leader changes.
  Duration extend_timeout(Duration timeout, Duration time_since_election) const {
    constexpr int kSuspectTimeoutsPerReconnection = 6;
    const Duration extension =
        std::min<Duration>(timeout, kSuspectTimeoutsPerReconnection * settings.suspect_timeout);
    return time_since_election < extension ? timeout + extension : timeout;
  }
  void increment_metric(std::string_view name, double amount = 1) const {
    runtime.get_metrics().increment(name, amount);
  }
};

}  // namespace epochstore::coordinator
