#include "coordinator/leader/log_verifier.h"

#include <algorithm>

#include "common/error.h"
#include "protocol/problem.h"

namespace epochstore::coordinator {

void LogVerifier::record_registration(const wire::RegisterServerRequest& request,
                                      const Status& result) {
  const uint64_t log_id = context_.state.get_revision().log_id();
  if (result.code() == ErrorCode::kVersionMismatch ||
      (result.is_ok() && log_id != 0 && request.refused_log_id() == log_id)) {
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
  if (!is_confirmed_ && confirming_servers_.insert(server).second) update_confirmation();
}

void LogVerifier::handle_tick() {
  // A refused server repeats its registration until it is stopped.
  std::erase_if(refusal_times_, [this](const auto& entry) {
    return context_.get_time() - entry.second > context_.settings.lag_timeout;
  });
  if (!is_confirmed_) update_confirmation();
}

void LogVerifier::update_confirmation() {
  is_confirmed_ = has_replica_majority() &&
                  (context_.get_time() >= min_majority_time_ || has_quorum_in_every_group());
}

// One failure domain can have most of the servers, but only a third of the replicas.
bool LogVerifier::has_replica_majority() const {
  const Membership& membership = context_.get_membership();
  size_t replica_count = 0;
  size_t confirming_count = 0;
  for (const ServerId server : membership.get_server_ids()) {
    if (membership.get_server(server).state() == wire::ServerEntry::REMOVED) continue;
    const size_t group_count = membership.get_groups_of(server).size();
    replica_count += group_count;
    if (confirming_servers_.contains(server)) confirming_count += group_count;
  }
  return 2 * confirming_count > replica_count || replica_count == 0;
}

bool LogVerifier::has_quorum_in_every_group() const {
  const auto is_confirming = [this](const wire::Member& member) {
    return confirming_servers_.contains(ServerId(member.server()));
  };
  return std::ranges::all_of(context_.get_membership().get_map().groups(), [&](const auto& group) {
    return std::ranges::count_if(group.members(), is_confirming) >= kMinCopyCount;
  });
}

Status LogVerifier::make_refusal() const {
  if (is_log_stale()) {
    return make_error(ErrorCode::kUnavailable,
                      "the coordinators' log lacks the state that {} servers hold; see `epochstore "
                      "cluster status`",
                      refusal_times_.size());
  }
  return make_error(ErrorCode::kTimeout,
                    "only {} of {} servers have confirmed that the coordinators' log is current",
                    confirming_servers_.size(), context_.get_membership().get_server_count());
}

void LogVerifier::describe_problems(wire::NodeStatus& status) const {
  if (is_log_stale()) {
    *status.add_problems() = make_problem(
        "log_stale", "refuses clients, because its log lacks the state that the servers hold",
        "restart the coordinators on their current data directories; if those are lost, start "
        "them on empty ones and run `epochstore cluster rebuild-log`");
  } else if (!is_confirmed_ && context_.get_time() > context_.settings.lag_timeout) {
    *status.add_problems() = make_problem(
        "log_unconfirmed", "answers no client, because " + make_refusal().message(),
        "start the servers that are down, on empty data directories if theirs are lost");
  }
}

}  // namespace epochstore::coordinator
