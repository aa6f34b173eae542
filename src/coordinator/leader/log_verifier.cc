#include "coordinator/leader/log_verifier.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/error.h"
#include "coordinator/state/witness_set.h"
#include "protocol/cluster_version.h"
#include "protocol/problem.h"
#include "protocol/quorum.h"

namespace epochstore::coordinator {

// CreationGuard has confirmed a log that this leader formats.
LogVerifier::LogVerifier(LeaderContext& context, WitnessTracker& witnesses,
                         const LogContinuity& continuity, stored::Roster roster,
                         bool has_no_predecessor)
    : context_(context),
      witnesses_(witnesses),
      continuity_(continuity),
      roster_(std::move(roster)),
      is_confirmed_(context.get_membership().get_map().version() == 0) {
  if (has_no_predecessor) min_partial_time_ = context.timeouts.server_registration;
}

bool LogVerifier::is_log_stale() const {
  return refusal_times_.size() >= kMinCopyCount || !later_servers_.empty() ||
         !context_.state.get_lineage().get_refusing_servers().empty();
}

std::set<ServerId> LogVerifier::list_refusing_servers() const {
  std::set<ServerId> servers;
  for (const auto& [server, time] : refusal_times_) servers.insert(server);
  for (const uint32_t server : context_.state.get_lineage().get_refusing_servers()) {
    servers.emplace(server);
  }
  return servers;
}

void LogVerifier::record_registration(const wire::RegisterServerRequest& request,
                                      const Status& result) {
  if (context_.state.get_lineage().is_unverifiable(request, result)) return;
  const bool is_later = context_.state.get_lineage().proves_later_state(request, result);
  if (is_later) later_servers_.emplace(request.server());
  if (is_later || result.code() == ErrorCode::kVersionMismatch) {
    refusal_times_[ServerId(request.server())] = context_.get_time();
  }
  // At its first start after the upgrade from 0.2.0, a server knows only its own groups' commits.
  if (request.has_state() && request.revision().log_id() == 0 &&
      min_majority_time_ == Duration::zero()) {
    min_majority_time_ = context_.get_time() + context_.settings.lag_timeout;
  }
}

void LogVerifier::record_report(ServerId server) {
  refusal_times_.erase(server);
  later_servers_.erase(server);
  if (std::ranges::count(context_.state.get_lineage().get_refusing_servers(), server.value) != 0) {
    stored::Command command;
    command.set_end_refusal(server.value);
    context_.proposer.propose_command(std::move(command));
  }
  if (confirming_servers_.insert(server.value).second && !is_confirmed_) update_confirmation();
  confirm_restart();
  confirm_roster();
  abort_obsolete_epochs();
}

void LogVerifier::record_salvage(const stored::RestorePins& report) {
  if (!report.lost().revisions().empty()) return;
  intact_coordinators_.insert(report.coordinator());
  confirm_restart();
}

void LogVerifier::handle_tick() {
  // A refused server repeats its registration until it is stopped.
  std::erase_if(refusal_times_, [this](const auto& entry) {
    return context_.get_time() - entry.second > context_.settings.lag_timeout;
  });
  std::erase_if(later_servers_,
                [this](ServerId server) { return !refusal_times_.contains(server); });
  if (!is_confirmed_) update_confirmation();
  confirm_restart();
  confirm_roster();
  if (is_log_current()) end_hold();
  abort_obsolete_epochs();
}

void LogVerifier::confirm_restart() {
  const uint64_t revision = get_unconfirmed_restart_revision();
  if (revision == 0 || !is_confirmed_ || has_proposed_confirmation_) return;
  witnesses_.request_record(revision);
  // These coordinators prove as much as an ordinary recovery, and refuse the previous leader.
  const bool is_intact =
      intact_coordinators_.size() > get_recovery_quorum(roster_.coordinator_count());
  if (!is_intact && !has_restart_quorum(context_.get_membership().get_map(), [&](ServerId server) {
        return witnesses_.has_recorded(server, revision);
      })) {
    return;
  }
  has_proposed_confirmation_ = true;
  context_.increment_metric("majority_restarts_total");
  stored::Command command;
  command.set_confirm_restart(context_.state.get_revision().majority_restart_count());
  context_.proposer.propose_command(std::move(command));
}

bool LogVerifier::is_roster_logged() const {
  const auto get_key = [](const stored::Roster& roster) {
    return std::tuple(roster.coordinator_count(), roster.resize_count(), roster.generation_sum());
  };
  return get_key(context_.state.get_lineage().get_roster()) == get_key(roster_);
}

bool LogVerifier::is_roster_confirmed() const {
  const Lineage& lineage = context_.state.get_lineage();
  return lineage.get_roster().coordinator_count() == 0 ||
         (is_roster_logged() && lineage.get_unconfirmed_roster_revision() == 0);
}

void LogVerifier::confirm_roster() {
  const uint64_t revision = context_.state.get_lineage().get_unconfirmed_roster_revision();
  if (is_proposing_roster_ || (is_roster_logged() && revision == 0) || !is_log_accepted() ||
      !allows_protocol_9(context_.get_membership().get_map())) {
    return;
  }
  stored::Command command;
  if (is_roster_logged()) {
    witnesses_.request_record(revision);
    if (witnesses_.get_recorded_revision() < revision) return;
    command.set_confirm_roster(revision);
  } else {
    *command.mutable_record_roster() = roster_;
  }
  is_proposing_roster_ = true;
  context_.proposer.propose_command(std::move(command), [this](const Reply& reply) {
    is_proposing_roster_ = false;
    if (reply.is_ok()) confirm_roster();
  });
}

void LogVerifier::abort_obsolete_epochs() {
  if (!is_log_current() || std::exchange(has_aborted_obsolete_epochs_, true)) return;
  for (const auto& [id, container] : context_.state.get_containers()) {
    for (const auto& [number, epoch] : container.get_open_epochs()) {
      if (!epoch.is_obsolete()) continue;
      stored::Command command;
      stored::AbortEpoch& abort = *command.mutable_abort_epoch();
      abort.set_container(id);
      abort.set_epoch(number);
      abort.set_reason("the cluster was upgraded before the epoch committed");
      context_.proposer.propose_command(std::move(command));
    }
  }
}

bool LogVerifier::is_awaited(ServerId server) const {
  return !confirming_servers_.contains(server.value) &&
         context_.get_membership().get_server(server).state() != wire::ServerEntry::REMOVED;
}

void LogVerifier::update_confirmation() {
  const Membership& membership = context_.get_membership();
  if (!has_acceptance_quorum(membership.get_map(), [this](ServerId server) {
        return confirming_servers_.contains(server.value);
      })) {
    return;
  }
  if (context_.get_time() < min_partial_time_ &&
      std::ranges::any_of(membership.get_server_ids(),
                          [this](ServerId server) { return is_awaited(server); })) {
    return;
  }
  is_confirmed_ = context_.get_time() >= min_majority_time_ || has_quorum_in_every_group();
  if (is_confirmed_) propose_hold();
}

// This command precedes every one that could release an epoch. It is logged even if no witness is
// awaited, so that later leaders know that the restart has been handled.
void LogVerifier::propose_hold() {
  const uint64_t uptime_ms = continuity_.get_restart_uptime_ms();
  if (uptime_ms <= context_.state.get_lineage().get_hold().restart_uptime_ms()) return;
  stored::Command command;
  stored::EpochHold& hold = *command.mutable_hold_epochs();
  hold.set_restart_uptime_ms(uptime_ms);
  for (const ServerId server : list_witnesses(context_.get_membership().get_map())) {
    if (is_awaited(server)) hold.add_awaited_servers(server.value);
  }
  if (!hold.awaited_servers().empty()) context_.increment_metric("epoch_holds_total");
  context_.proposer.propose_command(std::move(command));
}

void LogVerifier::end_hold() {
  for (const uint32_t server : context_.state.get_lineage().get_hold().awaited_servers()) {
    if (is_awaited(ServerId(server))) continue;
    stored::Command command;
    command.set_end_hold(server);
    context_.proposer.propose_command(std::move(command));
  }
}

bool LogVerifier::has_quorum_in_every_group() const {
  const Membership& membership = context_.get_membership();
  const auto is_confirming = [this](const wire::Member& member) {
    return confirming_servers_.contains(member.server());
  };
  return std::ranges::all_of(membership.get_group_ids(), [&](GroupId group) {
    // Any two domains of a group include a member of each certificate, whatever the code.
    DomainSet domains;
    for (const wire::Member& member : membership.get_group(group).members()) {
      if (is_confirming(member))
        domains.add_domain(membership.get_domain(ServerId(member.server())));
    }
    return domains.get_count() >= kMinCopyCount;
  });
}

Status LogVerifier::make_refusal() const {
  if (is_log_stale()) {
    return make_error(ErrorCode::kUnavailable,
                      "the coordinators' log lacks the state that {} servers hold; see `epochstore "
                      "cluster status`",
                      list_refusing_servers().size());
  }
  std::set<ServerId> witnesses = list_witnesses(context_.get_membership().get_map());
  const uint64_t revision =
      std::max(get_unconfirmed_restart_revision(),
               context_.state.get_lineage().get_unconfirmed_roster_revision());
  std::erase_if(witnesses, [&](ServerId server) {
    return !is_awaited(server) && (revision == 0 || witnesses_.has_recorded(server, revision));
  });
  return make_error(ErrorCode::kTimeout,
                    "only {} of {} servers have confirmed that the coordinators' log is current; "
                    "the missing witnesses are servers {}",
                    confirming_servers_.size(), context_.get_membership().get_server_count(),
                    fmt::join(witnesses, ", "));
}

void LogVerifier::describe_problems(wire::NodeStatus& status) const {
  if (is_log_stale()) {
    *status.add_problems() = make_problem(
        "log_stale",
        fmt::format("refuses clients, because its log lacks the state that the servers hold: see "
                    "servers {}",
                    fmt::join(list_refusing_servers(), ", ")),
        "restart the coordinators on their current data directories; if those are lost, start "
        "them on empty ones and run `epochstore cluster rebuild-log`");
  } else if (!has_verdict() && context_.get_time() > context_.settings.lag_timeout) {
    *status.add_problems() = make_problem(
        "log_unconfirmed", "answers no client, because " + make_refusal().message(),
        "start the servers that are down, on empty data directories if theirs are lost");
  } else if (is_confirmed_) {
    describe_hold(status);
  }
}

void LogVerifier::describe_hold(wire::NodeStatus& status) const {
  const auto& servers = context_.state.get_lineage().get_hold().awaited_servers();
  const auto& coordinators = context_.state.get_lineage().get_awaited_coordinators();
  size_t epoch_count = 0;
  for (const auto& [id, container] : context_.state.get_containers()) {
    epoch_count += container.get_retention().get_hold_epochs().size();
  }
  if (epoch_count == 0) return;
  const auto add_problem = [&](const std::string& nodes, std::string remedy) {
    wire::Problem& problem = *status.add_problems() = make_problem(
        "epochs_held",
        fmt::format("retains all {} epochs that were retained when most coordinators restarted, "
                    "because the {} have not checked its log for lost pins",
                    epoch_count, nodes),
        std::move(remedy));
    problem.set_allows_restart(true);
  };
  if (!servers.empty()) {
    add_problem(fmt::format("witness servers {}", fmt::join(servers, ", ")),
                fmt::format("start those servers, or retire them with `epochstore node remove {}`",
                            fmt::join(servers, " ")));
  }
  if (!coordinators.empty()) {
    add_problem(fmt::format("coordinators {}", fmt::join(coordinators, ", ")),
                "start those coordinators, or replace them if their disks are lost");
  }
}

}  // namespace epochstore::coordinator
