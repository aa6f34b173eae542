#include "coordinator/log_approver.h"

#include <fmt/ranges.h>

#include "common/lookup.h"
#include "coordinator/state/witness_set.h"

namespace epochstore::coordinator {

void LogApprover::record_registration(const wire::RegisterServerRequest& request) {
  if (request.server() >= kMaxServerCount) return;
  Registration& registration = registrations_[request.server()];
  registration.request.set_server(request.server());
  *registration.request.mutable_revision() = request.revision();
  registration.time = runtime_.get_time();
}

Status replay_log(const consensus::LogState& log, VersionedState& state) {
  if (log.snapshot.index() != consensus::kInitialPosition.index) {
    RETURN_IF_ERROR(state.restore_snapshot(concatenate_buffers(log.snapshot_state).view()));
  }
  for (uint64_t index = log.snapshot.index() + 1; index <= log.get_last_index(); ++index) {
    const consensus::wire::Entry& entry = log.get_entry(index);
    if (entry.is_majority_restart()) state.apply_majority_restart(entry.leader_id());
    Changes changes;
    if (!entry.command().empty()) RETURN_IF_ERROR(state.apply_entry(entry.command(), changes));
  }
  return {};
}

Result<LogApprover::LogSummary> LogApprover::summarize_log(const consensus::LogState& log) {
  VersionedState state;
  RETURN_IF_ERROR(replay_log(log, state));
  const wire::ClusterMap& map = state.get_state().get_membership().get_map();
  if (map.witnesses().servers().empty()) {
    return Status(ErrorCode::kUnavailable, "its log is new or not upgraded, and has no witnesses");
  }
  LogSummary summary{.lineage = state.get_state().get_lineage()};
  *summary.map.mutable_servers() = map.servers();
  *summary.map.mutable_witnesses() = map.witnesses();
  return summary;
}

const Result<LogApprover::LogSummary>& LogApprover::get_summary(const consensus::LogState& log) {
  if (std::exchange(summary_position_, log.get_position()) != log.get_position()) {
    summary_ = summarize_log(log);
  }
  return summary_.value();
}

bool LogApprover::is_removal_unfinished(const consensus::LogState& log,
                                        const stored::Roster& roster) {
  if (roster.resize_count() == 0 || !get_summary(log).is_ok()) return false;
  const stored::Roster& logged = get_summary(log)->lineage.get_roster();
  if (logged.coordinator_count() == 0 || logged.resize_count() == roster.resize_count()) {
    return false;
  }
  // A majority of a larger set that has the log is a majority of the earlier set.
  return logged.resize_count() + 1 != roster.resize_count() ||
         logged.coordinator_count() > roster.coordinator_count();
}

Status LogApprover::approve_log(const consensus::LogState& log, const stored::Roster& roster) {
  const Result<LogSummary>& summary = get_summary(log);
  RETURN_IF_ERROR(summary);
  if (is_removal_unfinished(log, roster)) {
    return {ErrorCode::kUnavailable, "a bare majority cannot finish the removal of coordinators"};
  }
  for (const auto& [server, registration] : registrations_) {
    const Status status = summary->lineage.check_registration(registration.request);
    if (summary->lineage.proves_later_state(registration.request, status)) return status;
  }
  const auto accepts_log = [&](ServerId server) {
    const Registration* registration = find_or_null(registrations_, server.value);
    return registration && runtime_.get_time() - registration->time <= registration_timeout_ &&
           registration->request.revision().log_id() != 0 &&
           summary->lineage.check_registration(registration->request).is_ok();
  };
  if (has_restart_quorum(summary->map, accepts_log)) return {};
  std::set<ServerId> witnesses = list_witnesses(summary->map);
  std::erase_if(witnesses, accepts_log);
  return make_error(ErrorCode::kUnavailable,
                    "a bare majority cannot verify its log without the witness servers {}",
                    fmt::join(witnesses, ", "));
}

}  // namespace epochstore::coordinator
