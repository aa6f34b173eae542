#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "consensus/replicated_log.h"
#include "protocol/schema/control_service.pb.h"

namespace epochstore::coordinator {

// Tells a change of the leader from a restore of the log, which restarts a majority of the
// coordinators. Each process keeps, only in memory, the uptime (see stored::LogEntry) after which
// it knows that the log has lost no committed entry. It learns that value from a leader. A leader
// takes it from a majority of the processes that follow it, or else starts at its own election.
class LogContinuity {
 public:
  LogContinuity(uint32_t index, size_t coordinator_count)
      : index_(index), start_uptimes_ms_(coordinator_count, kUnknownUptime) {}

  void set_coordinator_count(size_t count) { start_uptimes_ms_.resize(count, kUnknownUptime); }
  // Empty unless this coordinator leads.
  void set_election_uptime(std::optional<uint64_t> uptime_ms) { leader_uptime_ms_ = uptime_ms; }
  // See stored::Lineage. Such a restart counts even if most processes have kept running.
  void set_majority_restart_uptime(uint64_t uptime_ms) { majority_restart_uptime_ms_ = uptime_ms; }
  // Follows the delivery of the Raft message that `report` accompanies.
  void record_report(const wire::ContinuityReport& report, const consensus::ReplicatedLog& log);
  // Has no effect unless this coordinator leads.
  void update_leader_uptime(const consensus::ReplicatedLog& log);
  wire::ContinuityReport make_report() const;
  // At the leader: the log may have lost successors of the entries up to this uptime.
  uint64_t get_restart_uptime_ms() const {
    return std::max(leader_uptime_ms_.value_or(kUnknownUptime), majority_restart_uptime_ms_);
  }

 private:
  static constexpr uint64_t kUnknownUptime = UINT64_MAX;

  const uint32_t index_;
  std::vector<uint64_t> start_uptimes_ms_;  // By coordinator, from its last message.
  std::optional<uint64_t> leader_uptime_ms_;
  uint64_t majority_restart_uptime_ms_ = 0;
};

}  // namespace epochstore::coordinator
