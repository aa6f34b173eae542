#pragma once

#include <map>
#include <memory>
#include <unordered_set>

#include "coordinator/commit/certifier.h"
#include "coordinator/commit/deferral_planner.h"
#include "coordinator/commit/seal_queue.h"
#include "coordinator/deferred_deleter.h"
#include "coordinator/leader/log_verifier.h"
#include "coordinator/leader/quota_monitor.h"
#include "coordinator/leader/server_sessions.h"

namespace epochstore::coordinator {

// Seals epochs, collects the seal reports, and proposes each container's next decision.
class CommitDriver {
 public:
  CommitDriver(LeaderContext& context, const LogVerifier& verifier, ServerMonitor& monitor,
               ServerSessions& sessions, QuotaMonitor& quotas);

  // Called when a finish arrives. Sealing needs no durable state, so the servers flush while the
  // last finish is being logged.
  void anticipate_finish(const wire::FinishEpochRequest& request);
  void handle_changes(const Changes& changes, bool has_map_changed);
  void handle_report(ServerId server, wire::SealReport report);
  void handle_session_end(ServerId server);
  void handle_tick(bool may_commit);
  // Those of the epochs that this leader has been certifying for at least heartbeat_interval.
  ServerMask select_awaited_servers() const;
  // Null until the epoch's seal is ordered.
  const ServerMask* find_sealed_servers(EpochId id) const;
  void collect_timers(TimerSet& timers) const;

  void add_seal_orders(ServerId server, const Container& container,
                       wire::ContainerDirective& directive) const;
  // Empty unless the epoch is being certified, or waits for its turn.
  std::string describe_wait(EpochId id) const;
  const ReplicationTracker& get_replication() const { return replication_; }
  DeferralPlanner& get_deferral_planner() { return deferral_planner_; }

 private:
  struct EpochProgress {
    std::unordered_set<uint32_t> finishing_ranks;  // Finished, in the log or not; never iterated.
    Digest finishing_digest;                       // The sum over `finishing_ranks`.
    GroupList finishing_groups;                    // Their written groups.
    bool is_sealed_early = false;
    bool has_entered_queue = false;
    bool is_admitted = false;
    std::shared_ptr<SealScope> scope;  // Null until the seal is ordered.
    SealReports reports;               // From each server's current session.
  };
  struct Certification {
    std::unique_ptr<Certifier> certifier;
    bool is_decision_proposed = false;
    bool needs_reports = false;  // The certifier has an older cluster map.
    // The next evaluation also checks the servers and groups without a new report.
    bool needs_full_check = false;
    int warning_count = 0;
  };

  size_t get_slot_count() const;
  void enqueue_epoch(EpochId id);
  void admit_epochs();
  void order_seal(EpochId id);
  void select_epoch(uint64_t container);
  // Null also while Certification::needs_reports.
  Certifier* find_current_certifier(EpochId id) const;
  Certifier* find_certifier(EpochId id) const;
  void schedule_evaluation(uint64_t container);
  void start_evaluation_timer();
  void evaluate_pending_containers();
  // Returns its cost for RoundRobin.
  size_t evaluate_container(uint64_t container);
  void load_reports(uint64_t container, Certification& certification);
  void propose_decision(EpochId id, Duration start_time, stored::Command command);
  // Returns whether a report has gained or lost its validity.
  bool update_suspicions(uint64_t container, Certifier& certifier);

  LeaderContext& context_;
  const LogVerifier& verifier_;
  ServerMonitor& monitor_;
  ServerSessions& sessions_;
  QuotaMonitor& quotas_;
  ReplicationTracker replication_{context_, monitor_};
  DeferralPlanner deferral_planner_{context_, monitor_, replication_};
  std::map<EpochId, EpochProgress> epochs_;
  SealQueue queue_{context_.timeouts.certification_slot};
  std::map<uint64_t, Certification> certifications_;  // By container.
  std::map<uint64_t, bool> pending_containers_;       // Whether each still awaits its evaluation.
  RoundRobin round_robin_;
  size_t proposed_decision_count_ = 0;
  bool may_commit_ = true;
  std::unique_ptr<Timer> timer_;
  DeferredDeleter deleter_{context_.runtime, context_.settings.heartbeat_interval};
};

}  // namespace epochstore::coordinator
