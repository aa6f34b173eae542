#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "coordinator/leader/leader_context.h"
#include "coordinator/leader/replica_tracker.h"
#include "coordinator/leader/slow_server_detector.h"

namespace epochstore::coordinator {

// A commit can do without one member of a group. If writers skip a second one, it waits for a
// repair. So each group gives up the member that would take longest to complete, and the leader
// states in which groups that is a slow server. See journal/design/skipped-members.md.
class SkipPlanner {
 public:
  // Restores the previous leader's verdicts in `detector`.
  SkipPlanner(const LeaderContext& context, SlowServerDetector& detector,
              const ReplicaTracker& replicas);

  void record_heartbeat(const wire::HeartbeatRequest& heartbeat);
  // `byte_count` is what the server's catch-up has yet to fetch.
  void record_backlog(ServerId server, uint64_t byte_count);
  void record_commit(const AppliedCommit& commit);
  // `suspected_servers` ascend.
  void handle_tick(std::span<const ServerId> suspected_servers);
  void collect_timers(TimerSet& timers) const;

  // The server is slow, and lacks too many committed writes to be skipped further.
  bool has_excess_backlog(ServerId server) const;
  // The server is slow, or was skipped as slow in an epoch that may still be open. A skipped server
  // is idle, so its verdict can end long before the epoch does.
  bool may_be_skipped(ServerId server) const;
  std::vector<ServerId> list_skipped_servers() const;  // Those with may_be_skipped().
  // As of the last tick.
  void describe_plan(wire::HeartbeatResponse& response) const { response.MergeFrom(plan_); }

 private:
  // A server that is slow, or may lack batches. Times are uptimes of the log.
  struct Server {
    Duration delay{};             // See SlowServerDetector::estimate_delay().
    Duration failure_duration{};  // For which writers have skipped it as failed.
    // When it last missed writes: in any group, since it failed, or in those that gave it up. They
    // are forgotten once the epochs that were open at that time are decided.
    std::optional<Duration> failure_time;
    std::map<GroupId, Duration> skip_times;
    Duration failure_report_end_time{};     // Until then, a writer's last report counts.
    std::vector<GroupId> skippable_groups;  // In the current plan; ascending.
    bool has_skip_report = false;           // Since the last update.
    // The durations of the epochs that have committed without it since it last caught up.
    Duration missed_duration{};
    Duration longest_missed_duration{};
    uint64_t backlog_bytes = UINT64_MAX;  // As last reported.
    bool has_excess_backlog = false;      // Until its verdict ends, or it has caught up.
  };
  struct OldestEpoch {
    Duration open_time = Duration::max();
    uint64_t map_version = UINT64_MAX;
  };

  Duration get_uptime() const { return std::chrono::milliseconds(context_.get_uptime_ms()); }
  OldestEpoch find_oldest_epoch() const;
  bool is_suspected(ServerId server) const;
  bool is_late(GroupId group, ServerId server) const;
  // Returns whether the entry is still needed.
  bool update_server(ServerId id, Server& server, Duration elapsed) const;
  ServerId choose_omitted_member(GroupId group) const;
  bool has_needed_catch_up(ServerId server) const;
  void update_plan();
  void add_skip_orders();

  const LeaderContext& context_;
  const SlowServerDetector& detector_;
  const ReplicaTracker& replicas_;
  std::map<ServerId, Server> servers_;
  wire::HeartbeatResponse plan_;
  // These four are as of the last update.
  Duration update_time_ = get_uptime();
  OldestEpoch oldest_epoch_;
  std::vector<ServerId> suspected_servers_;
  std::vector<ServerId> slow_servers_;
};

}  // namespace epochstore::coordinator
