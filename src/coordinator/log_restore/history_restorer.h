#pragma once

#include <map>

#include "coordinator/leader/leader_context.h"
#include "coordinator/leader/server_monitor.h"

namespace epochstore::coordinator {

// Completes a forced rebuild of the log: replaces the blocked histories (see
// protocol/blocked_history.h) once the servers that have returned report what they lack.
class HistoryRestorer {
 public:
  HistoryRestorer(LeaderContext& context, const ServerMonitor& monitor)
      : context_(context), monitor_(monitor) {}

  void record_report(ServerId server, const wire::ServerReport& report);
  // Requires a log that the witnesses have accepted.
  void propose_restorations();

 private:
  struct Reports {
    std::map<GroupId, std::map<ServerId, wire::BlockedReplica>> replicas;
    bool needs_evaluation = false;
    bool has_proposal = false;  // It has not applied.
  };

  void check_next_total();
  stored::RestoreHistories plan_restoration(const Container& container, Reports& reports) const;
  bool is_installed(GroupId group, EpochNumber epoch, Reports& reports) const;

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  std::map<uint64_t, Reports> reports_;  // By container.
  uint64_t last_checked_container_ = 0;
};

}  // namespace epochstore::coordinator
