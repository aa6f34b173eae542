#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "coordinator/commit/commit_driver.h"
#include "coordinator/commit/digest_pruner.h"
#include "coordinator/leader/active_run_monitor.h"
#include "coordinator/leader/catalog_monitor.h"
#include "coordinator/leader/group_outage_detector.h"
#include "coordinator/leader/lease_monitor.h"
#include "coordinator/leader/log_verifier.h"
#include "coordinator/leader/pin_monitor.h"
#include "coordinator/leader/server_prober.h"
#include "coordinator/leader/timer_recorder.h"
#include "coordinator/leader/witness_planner.h"
#include "coordinator/log_restore/history_restorer.h"
#include "coordinator/logged_request_service.h"
#include "coordinator/placement/membership_planner.h"
#include "coordinator/query_service.h"

namespace epochstore::coordinator {

// Everything that a coordinator does only while it leads. All of its state is volatile: the next
// leader rebuilds it from the state machine and from what servers and clients send again.
class Leader {
 public:
  Leader(Runtime& runtime, const ClusterDefinition& cluster, const StateMachine& state,
         const uint64_t& applied_index, ConnectionTable& connections, AuditLog& audit,
         consensus::ReplicatedLog& log, const LogContinuity& continuity, stored::Roster roster,
         bool has_no_predecessor);

  // The request is authorized.
  void handle_request(const Requester& requester, wire::Message request);
  // An outdated log can lack a credential or its renewal. `send_denial` therefore runs only once
  // the log is current, and otherwise the request is refused like an authorized one.
  void deny_request(const Requester& requester, Callback<> send_denial);
  void handle_salvage(const stored::RestorePins& report);
  void describe_log_problems(wire::NodeStatus& status) const {
    verifier_.describe_problems(status);
    if (verifier_.is_log_current()) witnesses_.describe_problems(status);
  }
  bool is_refusing_growth() const { return context_.proposer.is_refusing_growth(); }
  bool has_lost_most_servers() const { return monitor_.is_majority_down(); }
  void handle_close(ConnectionId connection);
  // Called after each of this leader's entries has applied.
  void handle_entry(std::vector<Reply> replies, const Changes& changes);
  // Closes the links of gateways and servers, and fails the other outstanding requests with
  // `error`.
  void step_down(const Status& error);

 private:
  struct HeldRequest {
    Requester requester;
    wire::Message request;
    Duration arrival_time{};
    size_t byte_count = 0;
    Callback<> send_denial;  // If it is set, `request` is empty.
  };

  bool may_use_unconfirmed_log(const wire::Message& request) const;
  void hold_request(const Requester& requester, wire::Message request, Callback<> send_denial = {});
  void restore_salvaged_pins();
  void release_held_requests();
  void dispatch_request(const Requester& requester, wire::Message request);
  void propose_format(const ClusterDefinition& cluster);
  void receive_relayed_batch(const Requester& link, const wire::RelayRequests& batch);
  void acknowledge_relayed_batches();
  void answer_heartbeat(const Requester& requester, const wire::HeartbeatRequest& heartbeat);
  void propose_registrations();
  void register_server(const Requester& requester, wire::RegisterServerRequest request);
  void open_session(const Requester& requester, const wire::RegisterServerRequest& request);
  void end_session(ServerId server);
  void handle_report(ConnectionId connection, wire::ServerReport& report);
  void record_decision(EpochId id);
  // See stored::LogEntry. `uptime_ms` is the current one.
  void update_outage(uint64_t uptime_ms);
  void handle_tick();

  LeaderContext context_;
  uint64_t map_version_;
  ServerMonitor monitor_;
  ServerProfiler profiler_{context_, monitor_,
                           [this](EpochId id) { return commits_.find_sealed_servers(id); }};
  GroupOutageDetector group_outages_{context_, monitor_};
  CatalogMonitor catalogs_{context_.state};
  ServerSessions sessions_;
  ServerProber prober_{context_, monitor_, sessions_};
  QuotaMonitor quotas_{context_, monitor_, sessions_};
  WitnessTracker witnesses_;
  LogVerifier verifier_;
  CommitDriver commits_;
  WitnessPlanner witness_planner_{context_, monitor_, witnesses_};
  CommitPublisher publisher_;
  DigestPruner pruner_;
  HistoryRestorer history_restorer_{context_, monitor_};
  ContactTable contacts_{context_};
  LeaseMonitor leases_{context_, contacts_};
  TimerRecorder timer_recorder_{context_};
  ActiveRunMonitor active_runs_{context_, contacts_};
  PinMonitor pins_;
  MembershipDriver membership_;
  QueryService queries_;
  LoggedRequestService logged_requests_{
      context_,
      {verifier_, monitor_, monitor_.get_space(), active_runs_, profiler_, commits_, publisher_,
       witnesses_, contacts_, leases_, catalogs_, pins_}};
  std::vector<Requester> unacknowledged_batches_;
  std::deque<std::pair<Requester, wire::RegisterServerRequest>> waiting_registrations_;
  size_t proposed_registration_cost_ = 0;
  std::deque<HeldRequest> held_requests_;  // Until the servers confirm the log.
  size_t held_byte_count_ = 0;
  std::map<uint32_t, stored::RestorePins> waiting_salvages_;  // Likewise, by coordinator.
  uint64_t outage_ms_ = context_.state.get_outage_ms();       // Until the last update.
  std::optional<uint64_t> outage_start_uptime_ms_;            // Of that update, during an outage.
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace epochstore::coordinator
