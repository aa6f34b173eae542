#pragma once

#include <map>

#include "coordinator/leader/server_sessions.h"

namespace epochstore::coordinator {

// Idle servers report only once per idle_report_interval, so the leader asks for a report when
// something waits for a server. A server is suspected only if it leaves that probe unanswered.
class ServerProber {
 public:
  ServerProber(LeaderContext& context, ServerMonitor& monitor, ServerSessions& sessions)
      : context_(context), monitor_(monitor), sessions_(sessions) {}

  // A client waits for `server`. The id comes from the network.
  void handle_silence_report(ServerId server);
  // A decision has waited for heartbeat_interval, and depends on `awaited_servers`.
  void handle_tick(const ServerMask& awaited_servers);

 private:
  // These two return whether they sent a probe.
  bool probe_server(ServerId server);
  bool probe_unless_recently_heard(ServerId server);
  void probe_any_server();

  LeaderContext& context_;
  ServerMonitor& monitor_;
  ServerSessions& sessions_;
  std::map<ServerId, Duration> next_probe_times_;
  ServerId last_probed_server_;  // By probe_any_server().
};

}  // namespace epochstore::coordinator
