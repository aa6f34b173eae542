#pragma once

#include <map>
#include <set>
#include <vector>

#include "coordinator/leader/round_robin.h"
#include "coordinator/leader/server_monitor.h"

namespace epochstore::coordinator {

// Follows the third copies of the epochs that committed with two: logs that an epoch has all its
// copies, and reports the backlog.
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

 private:
  struct Backlog {
    // For each group that lacks a copy of some commit, the epoch up to which it lacks none. Sorted.
    std::vector<EpochNumber> replicated_epochs;
    EpochNumber min_on_time_epoch = kMaxEpoch;  // The lowest of those whose members are on time.
    bool has_late_member = false;
  };

  const Backlog& get_backlog(const Container& container) const;
  EpochNumber find_replicated_epoch(const Container& container,
                                    const GroupHistories::Entry& entry) const;
  // Whether the log lacks the fact that the container's epochs up to `epoch` have all their copies.
  bool awaits_replication(const Container& container, EpochNumber epoch) const;
  // Returns the number of groups that it has visited.
  size_t propose_replication(const Container& container);

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  // Thousands of ranks join at once, so results are reused until the next tick or log entry.
  mutable std::map<uint64_t, Backlog> backlogs_;
  mutable uint64_t backlog_log_index_ = 0;
  std::set<uint64_t> proposing_containers_;
  // By container with a backlog: what the last result of propose_replication() depended on.
  std::map<uint64_t, std::tuple<uint64_t /*progress*/, uint64_t /*map*/, EpochNumber>>
      checked_versions_;
  RoundRobin round_robin_;
};

}  // namespace epochstore::coordinator
