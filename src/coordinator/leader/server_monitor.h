#pragma once

#include <optional>
#include <vector>

#include "coordinator/leader/leader_context.h"
#include "coordinator/leader/overload_detector.h"
#include "coordinator/leader/replica_tracker.h"
#include "coordinator/leader/server_clocks.h"
#include "coordinator/leader/skip_planner.h"
#include "coordinator/leader/slow_server_detector.h"
#include "coordinator/leader/space_monitor.h"
#include "protocol/rpc/adaptive_timeout.h"

namespace epochstore::coordinator {

// The leader's volatile knowledge of each server: whether it is alive, and what it reported in its
// current session.
class ServerMonitor {
 public:
  explicit ServerMonitor(LeaderContext& context);

  // Must follow each log entry, before any other call.
  void handle_changes(const Changes& changes);
  void handle_tick();
  void collect_timers(TimerSet& timers) const;

  void start_session(ServerId server);
  void end_session(ServerId server);
  // Calls `on_progress` for each container in which one of the server's replicas has changed.
  void record_report(ServerId server, const wire::ServerReport& report,
                     absl::FunctionRef<void(uint64_t)> on_progress);
  void record_heartbeat(const Principal& principal, const wire::HeartbeatRequest& heartbeat);
  // The server was probed, so its next report is due now.
  void expect_report(ServerId server);
  void reset_report_delay(ServerId server) { servers_[server].due_time = context_.get_time(); }
  // Whether `id` is the last commit that this leader has seen without one of the server's copies,
  // although the server was not slow.
  bool has_missed_commit(ServerId server, EpochId id) const {
    return servers_[server].last_missed_commit == id;
  }

  size_t get_server_count() const { return servers_.size(); }
  auto get_server_ids() const { return servers_.get_ids(); }
  // According to its last report.
  bool has_failed_disk(ServerId server) const {
    return servers_[server].disk_failure_time.has_value();
  }
  // Its connection closed, its disk has failed, or its report is late by
  // Timeouts::overdue_report; after a recent false alarm, by a multiple of that; and while
  // is_overloaded(), by lag_timeout.
  bool is_suspected(ServerId server) const { return is_suspected(server, context_.get_time()); }
  // In its current session.
  bool has_report(ServerId server) const {
    return servers_[server].session && servers_[server].session->has_report;
  }
  // It has reported in its current session, and is not suspected.
  bool is_up(ServerId server) const;
  // Zero unless it is suspected, and while it may still be starting.
  Duration get_down_duration(ServerId server) const;
  // The same, but zero during an outage of most servers, and counted from the end of the last one.
  Duration get_down_duration_excluding_outages(ServerId server) const;
  // It has been down for rebuild_delay, which does not run during its maintenance.
  bool is_lost(ServerId server) const { return get_rebuild_wait(server) < Duration::zero(); }
  Duration get_remaining_maintenance(ServerId server) const;
  // A server without replicas has come up within rebuild_delay, so its host or rack may be
  // starting.
  bool has_recent_arrival() const { return context_.get_time() < arrival_end_time_; }
  // Then a shared cause, such as power or the leader's own network, is likelier than lost disks.
  bool is_majority_down() const { return is_majority_down_; }
  bool is_overloaded() const { return overload_.is_overloaded(); }
  // The cluster is overloaded, or more than a tenth of the servers, and more than two, were
  // suspected within lag_timeout.
  bool is_suspicion_widespread() const {
    return is_overloaded() || context_.get_time() < widespread_suspicion_end_time_;
  }
  Duration get_silence(ServerId server) const {
    return context_.get_time() - servers_[server].contact_time;
  }
  Duration get_silence_of_all_servers() const { return context_.get_time() - report_time_; }
  // Zero until its next report is due.
  Duration get_report_delay(ServerId server) const {
    return std::max(context_.get_time() - servers_[server].due_time, Duration::zero());
  }
  Duration get_due_time(ServerId server) const { return servers_[server].due_time; }
  Duration get_progress_time(ServerId server) const { return servers_[server].progress_time; }
  // The server is up and has a learner with two complete sources, but for Timeouts::stuck_learner
  // it has copied nothing, or the transfers of one of its learners have failed.
  bool has_stuck_learners(ServerId server) const {
    const std::optional<Session>& session = servers_[server].session;
    return session && session->has_waiting_learner && is_up(server) &&
           (session->has_failing_learner ||
            session->learner_wait > context_.timeouts.stuck_learner);
  }
  bool has_reported_incarnation(ServerId server) const;
  // The map version in its last report; 0 without a session.
  uint64_t get_map_version(ServerId server) const {
    const std::optional<Session>& session = servers_[server].session;
    return session ? session->map_version : 0;
  }
  // As of the last tick.
  const std::vector<ServerId>& get_suspected_servers() const { return suspected_servers_; }

  EpochNumber get_durable_through(uint64_t container, GroupId group,
                                  const wire::Member& member) const {
    return replicas_.get_reports(container).get_durable_through(group, ServerId(member.server()),
                                                                member.assignment());
  }
  // The highest epoch that members that make `copy_count` copies have installed durably, or 0.
  EpochNumber find_epoch_with_copies(uint64_t container, GroupId group, int copy_count) const;
  // Whether the member has installed the group's last write, or has just certified it and is about
  // to. This guides decisions and status; only a witness permits a removal.
  bool is_caught_up(const Container& container, GroupId group, const wire::Member& member) const {
    return replicas_.compute_lag(container, group, member) == ReplicaTracker::Lag::kNone;
  }
  // Bit i is set if the group's member i is not up, or lags by more than `max_lag` in some
  // container.
  MemberMask find_lagging_members(GroupId group,
                                  ReplicaTracker::Lag max_lag = ReplicaTracker::Lag::kNone) const;
  stored::Witness make_witness(GroupId group, const wire::Member& member) const;

  const SlowServerDetector& get_slow_server_detector() const { return slow_server_detector_; }
  const SkipPlanner& get_skip_planner() const { return skip_planner_; }
  const ReplicaTracker& get_replicas() const { return replicas_; }
  const SpaceMonitor& get_space() const { return space_; }
  const ServerClocks& get_clocks() const { return clocks_; }
  wire::ClusterStatus describe_cluster() const;

 private:
  struct Session {
    uint64_t incarnation = 0;
    bool has_report = false;
    uint64_t map_version = 0;
    uint64_t progress_counter = 0;
    uint64_t used_bytes = 0;
    uint64_t available_bytes = 0;
    uint64_t transferred_bytes = 0;
    uint64_t remaining_transfer_bytes = 0;
    Duration learner_wait{};           // For how long it has had a learner and copied nothing.
    bool has_waiting_learner = false;  // One with two complete sources.
    bool has_failing_learner = false;
  };
  struct Server {
    AdaptiveTimeout max_report_delay;
    std::optional<Session> session;
    bool was_seen = false;
    bool was_working = false;  // It has sent this leader a report without a disk error.

    uint64_t reported_incarnation = 0;
    Duration contact_time{};
    Duration due_time{};  // Of its next report, or of the one that never came.
    Duration progress_time{};
    uint64_t up_since_ms = 0;  // The log's uptime at its last session start or suspicion.
    std::optional<Duration> disk_failure_time;
    std::optional<EpochId> last_missed_commit;
  };

  bool is_suspected(ServerId server, Duration now) const;
  // The time until the server is lost if it is down from now on; negative once it is.
  Duration get_rebuild_wait(ServerId server) const;
  // Zero if this leader has seen the server work, or an outage of most servers.
  Duration get_inherited_down_duration(ServerId server) const;
  void record_suspicion(ServerId server) const;
  void record_learner_waits(Duration elapsed);
  MemberMask find_lagging_members(GroupId group, ReplicaTracker::Lag max_lag,
                                  absl::FunctionRef<bool(ServerId)> is_server_up) const;

  LeaderContext& context_;
  ReplicaTracker replicas_{context_.state, context_.settings.lag_timeout,
                           [this] { return context_.get_uptime_ms(); }};
  SpaceMonitor space_{context_, [this](ServerId server) { return is_up(server); }};
  ServerClocks clocks_{context_};
  SlowServerDetector slow_server_detector_{context_.settings.slow_server_timeout};
  SkipPlanner skip_planner_{context_, slow_server_detector_, replicas_};
  OverloadDetector overload_{context_.timeouts.overload_learner_delay};
  IdVector<ServerId, Server> servers_;
  std::vector<ServerId> suspected_servers_;
  Duration first_contact_time_{};  // The latest first contact of any server.
  Duration report_time_{};         // The latest of any server.
  bool is_majority_down_ = false;
  Duration outage_end_time_{};
  Duration arrival_end_time_{};
  Duration widespread_suspicion_end_time_{};
  uint64_t window_transferred_bytes_ = 0;
  Duration window_start_time_{};
  double transfer_bytes_per_second_ = 0;
};

}  // namespace epochstore::coordinator
