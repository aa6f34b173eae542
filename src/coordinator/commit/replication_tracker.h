#pragma once

#include <map>
#include <set>
#include <vector>

#include "coordinator/leader/server_monitor.h"

namespace epochstore::coordinator {

// Follows the third copies of deferred epochs: logs that an epoch has all its copies, and reports
// the backlog.
class ReplicationTracker {
 public:
  ReplicationTracker(LeaderContext& context, const ServerMonitor& monitor)
      : context_(context), monitor_(monitor) {}

  // Whether a member that is neither down, nor slow, nor a learner is late with a copy.
  bool has_late_member(const Container& container) const {
    return get_backlog(container).has_late_member;
  }
  void handle_tick();

  // Sets unreplicated_group_count and is_replication_under_way.
  void describe_epoch(const Container& container, wire::EpochInfo& info) const;
  // Moves groups from degraded_group_count to replicating_group_count.
  void describe_cluster(wire::ClusterStatus& status) const;

 private:
  struct Backlog {
    // For each group that lacks a copy of some commit, the epoch up to which it lacks none. Sorted.
    std::vector<EpochNumber> replicated_epochs;
    EpochNumber min_on_time_epoch = kMaxEpoch;  // The lowest of those whose members are on time.
    bool has_late_member = false;
  };

  const Backlog& get_backlog(const Container& container) const;
  EpochNumber find_replicated_epoch(const Container& container,
                                    const wire::GroupHistory& history) const;
  // Whether the member is up, and lacks at most the group's last commit, which is deferred and
  // recent.
  bool is_member_on_time(const Container& container, const wire::GroupHistory& history,
                         const wire::Member& member) const;

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  // Thousands of ranks join at once, so results are reused until the next tick or log entry.
  mutable std::map<uint64_t, Backlog> backlogs_;
  mutable uint64_t backlog_log_index_ = 0;
  std::set<uint64_t> proposing_containers_;
};

}  // namespace epochstore::coordinator
