#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/leader/round_robin.h"
#include "coordinator/leader/server_monitor.h"
#include "coordinator/leader/server_sessions.h"
#include "coordinator/leader/space_monitor.h"

namespace epochstore::coordinator {

// Applies ContainerSettings.quota_bytes. An epoch that adds data commits only if those bytes and
// the container's used bytes fit the quota together; one that only deletes may, up to a
// DeletionLimit. Heartbeats carry the bytes of unfinished ranks, so an epoch that never finishes is
// aborted too.
//
// Overwritten and deleted data counts as used until the servers have analyzed it, and until the
// epoch that hides it is published and has any deferred copies. So an epoch that would fit an empty
// container first waits for both, for at most stall_timeout. A commit counts with its added bytes
// until its groups have reported it.
class QuotaMonitor {
 public:
  QuotaMonitor(LeaderContext& context, const ServerMonitor& monitor, ServerSessions& sessions)
      : context_(context), monitor_(monitor), space_(monitor.get_space()), sessions_(sessions) {}

  void record_heartbeat(const Principal& principal, const wire::HeartbeatRequest& heartbeat);
  // The servers' counts of the epoch's data and of all its batches, which do not depend on the
  // ranks' reports. The container has a quota.
  void record_certified_bytes(EpochId id, uint64_t data_bytes, uint64_t batch_bytes);
  // Returns why the undecided epoch does not fit the quota, or nothing if it does.
  std::optional<std::string> describe_excess(EpochId id) const;
  // See wire::ContainerDirective::requests_analysis.
  bool is_awaiting_analysis(const Container& container) const;
  void handle_changes(const Changes& changes);
  void handle_tick();

 private:
  struct Watch {
    std::map<uint64_t, uint64_t> added_bytes_by_client;
    double added_bytes = 0;      // Their sum.
    double certified_bytes = 0;  // At least the ranks' own sum.
    uint64_t batch_bytes = 0;
    std::optional<Duration> excess_start_time;
    bool is_abort_proposed = false;
  };

  using Writes = std::vector<std::pair<GroupId, EpochNumber>>;
  // Bounds the used bytes plus an epoch's batches of any kind, since a modified client can disguise
  // data as deletions. It is fixed until the quota or the leader changes, so they cannot raise it.
  struct DeletionLimit {
    uint64_t quota_bytes = 0;
    double max_bytes = 0;
  };
  // The part of a container's data that the servers' reports do not yet include.
  struct UnreportedUsage {
    std::vector<std::pair<double /*added bytes*/, Writes>> commits;
    // Those of an earlier leader, or before the quota. Their size is unknown, so epochs wait for
    // them until `deadline`.
    Writes inherited_writes;
    Duration deadline{};
  };

  double get_added_bytes(EpochId id) const;
  // Includes the commits that the servers have not reported.
  double estimate_used_bytes(uint64_t container) const;
  void update_deletion_limit(const Container& container);
  std::optional<std::string> describe_deletion_excess(const Container& container, EpochId id) const;
  void record_commit(EpochId id);
  void erase_reported_writes(uint64_t container);
  bool has_unreported_writes(uint64_t container) const;
  void check_epoch(const Container& container, EpochNumber epoch);

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  const SpaceMonitor& space_;
  ServerSessions& sessions_;
  std::map<EpochId, Watch> watches_;
  std::map<uint64_t, UnreportedUsage> unreported_usage_;  // Of containers with a quota.
  std::map<uint64_t, DeletionLimit> deletion_limits_;
  RoundRobin round_robin_;
};

}  // namespace epochstore::coordinator
