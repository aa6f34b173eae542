#pragma once

#include <algorithm>

#include "coordinator/audit_log.h"
#include "coordinator/connection_table.h"
#include "coordinator/leader/proposer.h"
#include "coordinator/leader/timer_set.h"
#include "coordinator/state/state_machine.h"
#include "protocol/timeouts.h"
#include "runtime/active_clock.h"

namespace epochstore::coordinator {

// What the parts of one leadership term share.
struct LeaderContext {
  Runtime& runtime;
  const Settings& settings;
  const StateMachine& state;
  const uint64_t& applied_index;
  ConnectionTable& connections;
  AuditLog& audit;
  Proposer proposer;
  const Timeouts timeouts{settings};
  ActiveClock clock{runtime, timeouts.leader_tick_interval};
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
    const Duration extension = std::min(timeout, timeouts.client_reconnection);
    return time_since_election < extension ? timeout + extension : timeout;
  }
  void increment_metric(std::string_view name, double amount = 1) const {
    runtime.get_metrics().increment(name, amount);
  }
};

}  // namespace epochstore::coordinator
