#pragma once

#include <optional>

#include "coordinator/leader/server_monitor.h"

namespace epochstore::coordinator {

struct MembershipPlan {
  stored::ChangeMembers changes;
  // A removal waits only for the last commit to be installed durably.
  bool has_delayed_removal = false;
};

// Computes the next member changes from the map and the servers' reports alone, so that a new
// leader continues any rebuild.
MembershipPlan plan_membership(const LeaderContext& context, const ServerMonitor& monitor,
                               bool may_rebalance);

// Proposes the plans, one at a time and at a bounded rate, since each sends the map to all servers.
class MembershipDriver {
 public:
  MembershipDriver(LeaderContext& context, const ServerMonitor& monitor)
      : context_(context), monitor_(monitor) {}

  void handle_tick();
  // Back-to-back commits can keep every witness one epoch behind; a short pause ends that.
  bool is_pausing_commits() const;

 private:
  void propose_plan(MembershipPlan plan);
  void record_delay(bool is_removal_delayed);

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  bool is_change_proposed_ = false;
  Duration next_plan_time_{};
  Duration next_rebalance_time_{};
  std::optional<Duration> delay_start_time_;
};

}  // namespace epochstore::coordinator
