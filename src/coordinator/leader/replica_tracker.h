#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "coordinator/state/state_machine.h"

namespace epochstore::coordinator {

// What each replica has installed, according to the reports and certificates of its server's
// current session. It keeps one epoch per server and container, and the replicas that are below it.
// For each replica, it lists the containers in which it may lag, so that no query visits every pair
// of container and group.
class ReplicaTracker {
 public:
  // Ascending by severity.
  enum class Lag : uint8_t {
    kNone,      // It has installed the group's last write, or certified it within lag_timeout.
    kDeferred,  // It lacks only that write, whose replication is deferred and not yet overdue.
    kLate,
  };
  using ImpairedReplicas = std::map<ServerId, std::vector<wire::ContainerReport::Group>>;

  // The servers' last reports of one container.
  class Reports {
   public:
    // The replica durably holds all committed writes up to the result.
    EpochNumber get_durable_through(GroupId group, ServerId server, uint64_t assignment) const;

   private:
    friend class ReplicaTracker;

    struct Exception {
      GroupId group;
      bool is_damaged = false;
      EpochNumber durable_through = 0;

      bool operator==(const Exception&) const = default;
    };
    // See wire::ContainerReport.
    struct Report {
      EpochNumber durable_through = 0;
      uint64_t last_assignment = 0;
      std::vector<Exception> exceptions;  // Ascending by group.

      bool operator==(const Report&) const = default;
      const Exception* find_exception(GroupId group) const;
    };

    // Null unless the server has reported since `assignment`.
    const Report* find_report(ServerId server, uint64_t assignment) const;

    IdVector<ServerId, Report> reports_;
  };

  ReplicaTracker(const StateMachine& state, std::chrono::milliseconds lag_timeout,
                 std::function<uint64_t()> get_uptime_ms);

  // Must follow each log entry, before any other call.
  void handle_changes(const Changes& changes);
  void start_session(ServerId server);
  void end_session(ServerId server);
  // The server has a session. Returns whether the progress of one of its replicas has changed.
  bool record_report(ServerId server, const wire::ContainerReport& report);

  // The worst of all containers.
  Lag get_lag(GroupId group, const wire::Member& member) const;
  Lag compute_lag(const Container& container, GroupId group, const wire::Member& member) const;
  const Reports& get_reports(uint64_t container) const { return get_progress(container).reports; }
  // Changes whenever Reports::get_durable_through() does for some replica of the container.
  uint64_t get_progress_version(uint64_t container) const {
    return get_progress(container).version;
  }
  // The last reports of the replicas that are damaged or miss data.
  const ImpairedReplicas& get_impaired_replicas(uint64_t container) const {
    return get_progress(container).impaired_replicas;
  }

 private:
  struct RecentCommit {
    EpochNumber epoch = 0;
    uint64_t timeout_uptime_ms = 0;  // From then on, its certificates do not count.
    uint64_t session_count = 0;      // Sessions with a higher number began after it.
    uint64_t map_version = 0;
    std::vector<CommitCopies::MissingCopy> missing_copies;
  };
  struct ContainerProgress {
    uint64_t version = 0;
    Reports reports;
    std::deque<RecentCommit> commits;  // Ascending.
    ImpairedReplicas impaired_replicas;
    // The last result of get_deferral_timeout(), and its epoch.
    mutable std::pair<EpochNumber, uint64_t> deferral_timeout;
  };
  // A container of which any replica on a server may lag, until the server's next report.
  struct Backlog {
    // Until then no replica lags, since the server has certified every commit that it lacks.
    uint64_t certified_until_uptime_ms = 0;
    EpochNumber last_epoch = 0;  // The last commit to its groups that this leader has seen.
  };
  struct ServerProgress {
    uint64_t session_number = 0;  // 0 without a session.
    uint64_t last_assignment = 0;
    // By container. No result depends on their order.
    boost::unordered_flat_map<uint64_t, Backlog> backlogs;
    // The further containers in which a group's replica may lag. Each list ascends, and is not
    // empty.
    std::map<GroupId, std::vector<uint64_t>> lagging_containers;

    bool has_lagging_group(uint64_t container) const;
    // `groups` ascend.
    void set_lagging_groups(uint64_t container, const std::vector<GroupId>& groups);
  };

  // The containers that have data. Each list ascends.
  struct WrittenContainers {
    std::vector<uint64_t> ids;
    // Those with data in few groups, so that a learner's lag is found without visiting all of them.
    boost::unordered_flat_map<uint32_t /*group*/, std::vector<uint64_t>> sparse_ids;
    std::vector<std::pair<uint64_t, GroupLayout>> other_layouts;

    // Those that may have data in `group`.
    std::vector<uint64_t> list_containers_of(GroupId group) const;
  };

  const ContainerProgress& get_progress(uint64_t container) const;
  const WrittenContainers& get_written_containers();
  void add_new_assignments(ServerId server);
  void record_commit(const AppliedCommit& commit);
  void update_backlog(const Container& container, ServerId server, const Reports::Report& report);
  bool has_certified(const ContainerProgress& progress, EpochNumber epoch, GroupId group,
                     const wire::Member& member) const;
  // The uptime at which a deferred copy of `epoch` is late; 0 if the epoch is not deferred.
  uint64_t get_deferral_timeout(const Container& container, EpochNumber epoch) const;

  const StateMachine& state_;
  const uint64_t lag_timeout_ms_;
  const std::function<uint64_t()> get_uptime_ms_;
  std::map<uint64_t, ContainerProgress> containers_;
  IdVector<ServerId, ServerProgress> servers_;
  uint64_t session_count_ = 0;
  std::optional<WrittenContainers> written_containers_;  // Until the next log entry.
};

}  // namespace epochstore::coordinator
