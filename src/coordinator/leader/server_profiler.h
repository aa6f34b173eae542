#pragma once

#include <map>
#include <optional>
#include <vector>

#include "coordinator/leader/server_monitor.h"

namespace epochstore::coordinator {

// Finds the servers that delay each undecided epoch, from the reports that they send anyway. The
// result enters the log within the command that decides the epoch.
class ServerProfiler {
 public:
  // Returns the servers that have the epoch's seal order, or null if there is none yet.
  using SealedServerSource = std::function<const ServerMask*(EpochId)>;

  ServerProfiler(LeaderContext& context, const ServerMonitor& monitor,
                 SealedServerSource find_sealed_servers);

  // Starts to observe the epoch, if it is undecided and new.
  void record_join(EpochId id);
  // Call before ServerMonitor::record_report(), which ends the report's delay.
  void record_report(ServerId server, const wire::ServerReport& report);
  void handle_changes(const Changes& changes);

  // Adds the observation if `command` commits or aborts an epoch.
  void annotate_command(stored::Command& command);
  // Includes the servers of an undecided epoch.
  std::optional<wire::EpochProfile> describe_profile(EpochId id) const;

 private:
  // Sums since the election.
  struct Counters {
    uint64_t received_bytes = 0;
    Duration backlog_time{};
    Duration unresponsive_time{};
  };
  struct Server {
    Counters counters;
    std::optional<wire::InboundLoad> last_load;
  };
  struct EpochServer {
    Counters start;
    bool was_suspected = false;
    std::optional<uint64_t> seal_report_unix_ms;  // Of the last report that changed seal_progress.
    uint64_t seal_progress = 0;
  };
  struct Epoch {
    IdVector<ServerId, EpochServer> servers;  // By server id; shorter if servers were added since.
    bool has_leader_changed = false;
    bool is_abort_annotated = false;
  };

  Counters get_counters(ServerId server) const;
  wire::ServerProfiles rank_servers(const Epoch& epoch, const ServerMask* sealed_servers,
                                    uint64_t certify_ms) const;

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  const SealedServerSource find_sealed_servers_;
  IdVector<ServerId, Server> servers_;
  std::map<EpochId, Epoch> epochs_;
};

}  // namespace epochstore::coordinator
