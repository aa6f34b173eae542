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
  void handle_complaint(uint32_t server);
  // `seal_wait` is the longest time for which an undecided epoch has been sealed.
  void handle_tick(Duration seal_wait);

 private:
  // These two return whether they sent a probe.
  bool probe_server(uint32_t server);
  bool probe_quiet_server(uint32_t server);
  void probe_any_server();

  LeaderContext& context_;
  ServerMonitor& monitor_;
  ServerSessions& sessions_;
  std::map<uint32_t, Duration> next_probe_times_;  // By server.
  uint32_t last_probed_server_ = 0;                // By probe_any_server().
};

}  // namespace epochstore::coordinator
