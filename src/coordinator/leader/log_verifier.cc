#include "coordinator/leader/log_verifier.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/error.h"
#include "protocol/problem.h"

namespace epochstore::coordinator {

// CreationGuard has confirmed a log that this leader formats.
LogVerifier::LogVerifier(LeaderContext& context, bool has_no_predecessor)
    : context_(context), is_confirmed_(context.get_membership().get_map().version() == 0) {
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
  if (!is_confirmed_ && confirming_servers_.insert(server).second) update_confirmation();
}

void LogVerifier::handle_tick() {
  // A refused server repeats its registration until it is stopped.
  std::erase_if(refusal_times_, [this](const auto& entry) {
    return context_.get_time() - entry.second > context_.settings.lag_timeout;
  });
  std::erase_if(later_servers_,
                [this](ServerId server) { return !refusal_times_.contains(server); });
  if (!is_confirmed_) update_confirmation();
}

void LogVerifier::update_confirmation() {
  const Membership& membership = context_.get_membership();
  const auto is_awaited = [&](ServerId server) {
    return !confirming_servers_.contains(server) &&
           membership.get_server(server).state() != wire::ServerEntry::REMOVED;
  };
  if (context_.get_time() < min_partial_time_ &&
      std::ranges::any_of(membership.get_server_ids(), is_awaited)) {
    return;
  }
  is_confirmed_ = has_replica_majority() &&
                  (context_.get_time() >= min_majority_time_ || has_quorum_in_every_group());
}

// One failure domain can have most of the servers, and half of the members while replicas move
// within it. So a group's members in one domain count as one replica.
bool LogVerifier::has_replica_majority() const {
  const Membership& membership = context_.get_membership();
  IdVector<ServerId, uint8_t> has_confirmed(membership.get_server_count());
  for (const ServerId server : confirming_servers_) has_confirmed[server] = 1;
  const auto is_counted = [&](const wire::Member& member) {
    return membership.get_server(ServerId(member.server())).state() != wire::ServerEntry::REMOVED;
  };
  const auto is_confirming = [&](const wire::Member& member) {
    return has_confirmed[ServerId(member.server())] != 0 && is_counted(member);
  };
  int replica_count = 0;
  int confirming_count = 0;
  for (const GroupId group : membership.get_group_ids()) {
    replica_count += membership.count_domains(group, is_counted);
    confirming_count += membership.count_domains(group, is_confirming);
  }
  return 2 * confirming_count > replica_count || replica_count == 0;
}

bool LogVerifier::has_quorum_in_every_group() const {
  const Membership& membership = context_.get_membership();
  const auto is_confirming = [this](const wire::Member& member) {
    return confirming_servers_.contains(ServerId(member.server()));
  };
  return std::ranges::all_of(membership.get_group_ids(), [&](GroupId group) {
    return membership.count_domains(group, is_confirming) >= kMinCopyCount;
  });
}

Status LogVerifier::make_refusal() const {
  if (is_log_stale()) {
    return make_error(ErrorCode::kUnavailable,
                      "the coordinators' log lacks the state that {} servers hold; see `epochstore "
                      "cluster status`",
                      list_refusing_servers().size());
  }
  return make_error(ErrorCode::kTimeout,
                    "only {} of {} servers have confirmed that the coordinators' log is current",
                    confirming_servers_.size(), context_.get_membership().get_server_count());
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
  } else if (!is_confirmed_ && context_.get_time() > context_.settings.lag_timeout) {
    *status.add_problems() = make_problem(
        "log_unconfirmed", "answers no client, because " + make_refusal().message(),
        "start the servers that are down, on empty data directories if theirs are lost");
  }
}

}  // namespace epochstore::coordinator
