#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <set>

#include "coordinator/leader/leader_context.h"
#include "coordinator/leader/witness_tracker.h"
#include "coordinator/log_continuity.h"

namespace epochstore::coordinator {

// A leader cannot tell a log that was restored from a backup from the current one, but the servers
// can. This collects their verdicts. Until an acceptance quorum of the witnesses has accepted the
// log, the leader holds its clients' requests. After a majority restart, a restart quorum must also
// record that restart, so that it refuses the previous leader, which may still run. After a resize
// or a replacement, a record quorum must record the new roster.
class LogVerifier {
 public:
  // A restore restarts all coordinators. A leader that `has_no_predecessor` therefore gives every
  // running server the time to refuse the log.
  LogVerifier(LeaderContext& context, WitnessTracker& witnesses, const LogContinuity& continuity,
              stored::Roster roster, bool has_no_predecessor);

  void record_registration(const wire::RegisterServerRequest& request, const Status& result);
  // A server reports only after it has checked the log against its own record and data.
  void record_report(ServerId server);
  void record_salvage(const stored::RestorePins& report);
  void handle_tick();

  // One server with a later state of this log proves it stale. One with another log's may have a
  // foreign disk, but two can hold a commit. The leader then refuses clients and moves no replica.
  bool is_log_stale() const;
  bool has_verdict() const { return is_log_current() || is_log_stale(); }
  // Until then the leader decides no epoch and ends no pin: a server that accepts a stale log would
  // delete data on its word, and refuse the current one afterwards.
  bool is_log_current() const { return is_log_accepted() && is_roster_confirmed(); }
  // kUnavailable for a stale log, and kTimeout for one without a verdict.
  Status make_refusal() const;
  void describe_problems(wire::NodeStatus& status) const;

 private:
  std::set<ServerId> list_refusing_servers() const;
  void update_confirmation();
  uint64_t get_unconfirmed_restart_revision() const {
    return context_.state.get_lineage().get_unconfirmed_restart_revision();
  }
  void confirm_restart();
  bool is_log_accepted() const {
    return is_confirmed_ && get_unconfirmed_restart_revision() == 0 && !is_log_stale();
  }
  bool is_roster_logged() const;
  bool is_roster_confirmed() const;
  void confirm_roster();
  bool is_awaited(ServerId server) const;
  // See stored::EpochHold.
  void propose_hold();
  void end_hold();
  // Precedes the first request that uses the confirmed log.
  void abort_obsolete_epochs();
  void describe_hold(wire::NodeStatus& status) const;
  bool has_quorum_in_every_group() const;

  LeaderContext& context_;
  WitnessTracker& witnesses_;
  const LogContinuity& continuity_;
  const stored::Roster roster_;
  bool is_confirmed_;
  bool is_proposing_roster_ = false;
  bool has_proposed_confirmation_ = false;
  bool has_aborted_obsolete_epochs_ = false;
  boost::unordered_flat_set<uint32_t> confirming_servers_;  // Never iterated.
  std::set<uint32_t> intact_coordinators_;  // The last majority restart lost no revision of theirs.
  std::map<ServerId, Duration> refusal_times_;
  std::set<ServerId> later_servers_;  // Those of `refusal_times_` with a later state of this log.
  Duration min_partial_time_{};       // Before it, only all servers together confirm the log.
  Duration min_majority_time_{};      // Before it, the witnesses do not suffice.
};

}  // namespace epochstore::coordinator
