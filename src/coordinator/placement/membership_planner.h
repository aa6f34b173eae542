#pragma once

#include <optional>

#include "coordinator/leader/server_monitor.h"
#include "coordinator/leader/witness_tracker.h"

namespace epochstore::coordinator {

struct MembershipPlan {
  stored::ChangeMembers changes;
  // A removal waits only for the last commit to be installed durably.
  bool has_delayed_removal = false;
  // A group has a member that joined after `recorded_map_version`.
  bool needs_record = false;
};

// Computes the next member changes from the map and the servers' reports alone, so that a new
// leader continues any rebuild. A record quorum of the witnesses has `recorded_map_version`.
MembershipPlan plan_membership(const LeaderContext& context, const ServerMonitor& monitor,
                               uint64_t recorded_map_version, bool may_rebalance);

// Proposes the plans, one at a time and at a bounded rate, since each sends the map to all servers.
class MembershipDriver {
 public:
  MembershipDriver(LeaderContext& context, const ServerMonitor& monitor, WitnessTracker& witnesses)
      : context_(context), monitor_(monitor), witnesses_(witnesses) {}

  void handle_tick();
  // Back-to-back commits can keep every witness one epoch behind; a short pause ends that.
  bool is_pausing_commits() const;

 private:
  struct RecordRequest {
    uint64_t revision = 0;
    uint64_t map_version = 0;
  };

  void request_map_record();
  void propose_plan(MembershipPlan plan);
  void record_delay(bool is_removal_delayed);

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  WitnessTracker& witnesses_;
  std::optional<RecordRequest> record_request_;
  uint64_t recorded_map_version_ = 0;
  bool is_change_proposed_ = false;
  Duration next_plan_time_{};
  Duration next_rebalance_time_{};
  std::optional<Duration> delay_start_time_;
};

}  // namespace epochstore::coordinator
