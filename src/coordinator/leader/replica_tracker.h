#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "coordinator/state/state_machine.h"

namespace epochstore::coordinator {

// What each replica has installed, according to the reports and certificates of its server's
// current session. For each member of a group, it counts the containers in which that member lags,
// so that no query visits every pair of container and group.
class ReplicaTracker {
 public:
  // Ascending by severity.
  enum class Lag : uint8_t {
    kNone,      // It has installed the group's last write, or certified it within lag_timeout.
    kDeferred,  // It lacks only that write, whose replication is deferred and not yet overdue.
    kLate,
  };
  using ImpairedReplicas = std::map<ServerId, std::vector<wire::ContainerReport::Group>>;

  ReplicaTracker(const StateMachine& state, std::chrono::milliseconds lag_timeout,
                 std::function<uint64_t()> get_uptime_ms);

  // Must follow each log entry, before any other call.
  void handle_changes(const Changes& changes);
  // Applies the timeouts to the counts.
  void handle_tick();
  // Calls `on_progress` for each group in which the replica has newly installed a listed digest.
  void record_report(ServerId server, const wire::ContainerReport& report,
                     absl::FunctionRef<void(GroupId)> on_progress);
  // `commit` has applied. Only the certificates of the servers in `is_in_session` count.
  void record_certificates(const stored::CommitEpoch& commit,
                           absl::FunctionRef<bool(ServerId)> is_in_session);
  void end_session(ServerId server);

  // The worst of all containers, with the timeouts as of the last tick.
  Lag get_lag(GroupId group, const wire::Member& member) const;
  Lag compute_lag(const Container& container, GroupId group, const wire::Member& member) const;
  EpochNumber get_durable_through(uint64_t container, GroupId group,
                                  const wire::Member& member) const;
  // Changes whenever get_durable_through() does for some replica of the container.
  uint64_t get_progress_version(uint64_t container) const;
  // The last reports of the replicas that are damaged or miss data.
  const ImpairedReplicas& get_impaired_replicas(uint64_t container) const;

 private:
  struct Replica {
    GroupId group;
    Lag counted_lag = Lag::kLate;
    uint64_t assignment = 0;
    EpochNumber durable_through = 0;
    EpochNumber certified_through = 0;
    uint64_t certified_uptime_ms = 0;
  };
  // One server's replicas of one container.
  struct ReplicaSet {
    std::vector<Replica> replicas;   // Ascending by group; without unwritten groups.
    uint64_t timeout_uptime_ms = 0;  // At which the first `counted_lag` grows; 0 if none does.
  };
  struct ContainerProgress {
    EpochNumber committed_epoch = 0;   // As of the last handle_changes().
    std::vector<bool> written_groups;  // Likewise.
    uint64_t version = 0;
    boost::unordered_flat_map<uint32_t /*server*/, ReplicaSet> servers;  // Never iterated.
    ImpairedReplicas impaired_replicas;
  };
  // A server's membership in one group. The counts cover the containers that have written to it.
  struct MemberCounts {
    GroupId group;
    uint64_t assignment = 0;
    uint32_t caught_up_count = 0;  // With Lag::kNone.
    uint32_t on_time_count = 0;    // With any lag but Lag::kLate.
  };
  struct TimedLag {
    Lag lag = Lag::kLate;
    uint64_t timeout_uptime_ms = 0;  // At which it grows; 0 if it does not.
  };

  void update_memberships(ServerId server);
  // Returns the groups that the container has written since the last call.
  std::vector<GroupId> count_written_groups(const Container& container);
  void erase_container(uint64_t container);
  // Passes `update` one replica for each of the server's groups, and then counts them again.
  void update_replicas(const Container& container, ServerId server,
                       absl::FunctionRef<void(std::span<Replica>)> update);
  // Subtracts `set` from the counts, and leaves its current replicas in `member_replicas_`.
  void uncount_replicas(uint64_t container, ServerId server, const ReplicaSet& set);
  TimedLag evaluate_lag(const Container& container, const Replica& replica,
                        uint64_t uptime_ms) const;
  const Replica* find_replica(uint64_t container, GroupId group, const wire::Member& member) const;

  const StateMachine& state_;
  const uint64_t lag_timeout_ms_;
  const std::function<uint64_t()> get_uptime_ms_;
  std::map<uint64_t, ContainerProgress> containers_;
  IdVector<ServerId, std::vector<MemberCounts>> member_counts_;  // Each ascending by group.
  IdVector<GroupId, uint32_t> container_counts_;                 // Of those that have written it.
  std::set<std::tuple<uint64_t /*uptime_ms*/, uint64_t /*container*/, ServerId>> timeouts_;
  std::vector<Replica> member_replicas_;  // Parallel to one server's `member_counts_`.
};

}  // namespace epochstore::coordinator
