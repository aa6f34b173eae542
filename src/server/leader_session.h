#pragma once

#include <array>
#include <memory>
#include <string>

#include "protocol/directive_cache.h"
#include "protocol/directive_pages.h"
#include "protocol/rpc/leader_search.h"
#include "server/context.h"
#include "server/server_options.h"

namespace epochstore::server {

// Keeps this server registered with the coordinator leader, passes on its directives in log order,
// and sends reports and heartbeats. It never waits on the disk.
class LeaderSession {
 public:
  struct Handlers {
    Callback<const wire::Directive&> on_directive;
    // Adds what changed since the previous report, or everything if `is_first` in its session.
    // Container reports beyond `window_bytes` may wait; another call follows once there is room.
    Callback<bool /*is_first*/, size_t /*window_bytes*/, wire::ServerReport&> fill_report;
  };

  LeaderSession(ServerContext& context, const ServerOptions& options, Handlers handlers);

  // Reports what has changed, after the events that are ready now.
  void schedule_report();
  // The leader postpones the directive for a commit that wrote to none of this server's groups.
  void request_directive();
  // Called every heartbeat_interval.
  void handle_tick();

  // Whether the leader has answered a recent request. A session can outlive its leader in a pause.
  bool has_leader() const;
  // Adds the reason to `status` if the last registration failed.
  void describe_registration(wire::NodeStatus& status) const;

 private:
  enum class Phase : uint8_t { kDisconnected, kRegistering, kRegistered, kReplaced };

  void register_server();
  void handle_registration(Response& response);
  void stop_server(const Status& error);
  void fail_registration(const Status& error);
  void handle_message(Envelope& envelope);
  // Returns whether `page` has become a whole directive.
  bool assemble_directive(wire::Directive& page);
  void handle_move();
  void abandon_stale_session();
  size_t get_window_bytes() const;
  Duration get_container_report_interval() const;
  void send_report(bool is_tick);

  ServerContext& context_;
  Handlers handlers_;
  const uint64_t start_nonce_;
  const uint32_t pid_;
  const ServerLocation location_;
  const uint64_t drive_bytes_;
  Phase phase_ = Phase::kDisconnected;
  Status registration_status_;
  DirectiveAssembler assembler_;
  DirectiveCache cache_;
  uint64_t incarnation_ = 0;
  uint64_t refused_log_id_ = 0;
  bool is_first_report_ = true;
  bool is_report_requested_ = false;
  bool needs_directive_ = false;
  size_t unanswered_bytes_ = 0;      // Of container reports.
  bool is_awaiting_window_ = false;  // The report that filled the window is unanswered.
  uint64_t sent_map_version_ = 0;
  std::string sent_disk_error_;
  uint64_t sent_capacity_bytes_ = 0;
  Time heartbeat_time_;
  Time answered_request_time_;  // When the last one that the leader has answered was sent.
  // Of the last heartbeat, or report of changed counters. The detection of slow servers needs them
  // at regular intervals.
  Time periodic_report_time_;
  Time
      container_report_time_;  // Until then, a container's report only accompanies its seal report.
  std::array<uint64_t, 6> sent_counters_{};
  std::unique_ptr<Timer> report_timer_;
  LeaderSearch leader_;
};

}  // namespace epochstore::server
