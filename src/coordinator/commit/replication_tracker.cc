#include "coordinator/commit/replication_tracker.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

// The third copy takes half of the epoch's duration on idle links, and 1.5 times it beside the next
// epoch's writes.
constexpr uint64_t kLateDurationFactor = 2;

}  // namespace

bool ReplicationTracker::is_member_on_time(const Container& container,
                                           const wire::GroupHistory& history,
                                           const wire::Member& member) const {
  if (!monitor_.is_up(ServerId(member.server()))) return false;
  if (monitor_.is_caught_up(container, GroupId(history.group()), member)) return true;
  const auto& commits = history.digests();
  if (commits.empty()) return false;
  const EpochNumber previous_epoch =
      commits.size() == 1 ? history.digest_floor() : commits[commits.size() - 2].epoch();
  if (monitor_.get_durable_through(container.get_id(), GroupId(history.group()), member) <
      previous_epoch) {
    return false;
  }
  const wire::EpochInfo info = container.describe_epoch(commits.rbegin()->epoch());
  const uint64_t duration_ms =
      info.has_open_uptime_ms() ? info.decision_uptime_ms() - info.open_uptime_ms() : 0;
  return info.is_replication_deferred() &&
         context_.get_uptime_ms() <
             info.decision_uptime_ms() + kLateDurationFactor * duration_ms +
                 static_cast<uint64_t>(context_.settings.lag_timeout.count());
}

EpochNumber ReplicationTracker::find_replicated_epoch(const Container& container,
                                                      const wire::GroupHistory& history) const {
  const EpochNumber third_epoch =
      monitor_.find_epoch_in_domains(container.get_id(), GroupId(history.group()), kReplicaCount);
  if (third_epoch < history.digest_floor()) return third_epoch;
  for (const wire::GroupHistory::Commit& commit : history.digests()) {
    if (commit.epoch() > third_epoch) return commit.epoch() - 1;
  }
  return container.get_committed_epoch();
}

const ReplicationTracker::Backlog& ReplicationTracker::get_backlog(
    const Container& container) const {
  if (std::exchange(backlog_log_index_, context_.applied_index) != context_.applied_index) {
    backlogs_.clear();
  }
  const auto [entry, is_new] = backlogs_.try_emplace(container.get_id());
  Backlog& backlog = entry->second;
  if (!is_new) return backlog;
  for (const GroupHistories::Entry& written : container.get_histories().get_entries()) {
    const GroupId group = written.group;
    const wire::GroupHistory history = container.get_histories().decode_history(written);
    const EpochNumber epoch = find_replicated_epoch(container, history);
    if (epoch == container.get_committed_epoch()) continue;
    backlog.replicated_epochs.push_back(epoch);
    bool is_on_time = true;
    for (const wire::Member& member : context_.get_membership().get_group(group).members()) {
      if (member.is_learner() || is_member_on_time(container, history, member)) continue;
      is_on_time = false;
      backlog.has_late_member |=
          !monitor_.is_suspected(ServerId(member.server())) &&
          !monitor_.get_slow_server_detector().is_slow(ServerId(member.server()));
    }
    if (is_on_time) backlog.min_on_time_epoch = std::min(backlog.min_on_time_epoch, epoch);
  }
  std::ranges::sort(backlog.replicated_epochs);
  return backlog;
}

void ReplicationTracker::handle_tick() {
  backlogs_.clear();
  for (const auto& [id, container] : context_.state.get_containers()) {
    const Retention& retention = container.get_retention();
    if (!retention.get_replicated_epoch() || proposing_containers_.contains(id)) continue;
    const std::vector<EpochNumber>& epochs = get_backlog(container).replicated_epochs;
    const EpochNumber epoch = epochs.empty() ? container.get_committed_epoch() : epochs.front();
    if (retention.find_newest_retained_epoch(epoch) <= *retention.get_replicated_epoch()) continue;
    stored::Command command;
    command.mutable_record_replication()->set_container(id);
    command.mutable_record_replication()->set_epoch(epoch);
    proposing_containers_.insert(id);
    context_.increment_metric("replication_records_total");
    context_.proposer.propose_command(
        std::move(command), [this, id](const Reply&) { proposing_containers_.erase(id); });
  }
}

void ReplicationTracker::describe_epoch(const Container& container, wire::EpochInfo& info) const {
  const std::optional<EpochNumber> replicated_epoch =
      container.get_retention().get_replicated_epoch();
  if (info.state() != wire::EpochInfo::COMMITTED || !replicated_epoch ||
      info.epoch() <= *replicated_epoch) {
    return;
  }
  const Backlog& backlog = get_backlog(container);
  const std::vector<EpochNumber>& epochs = backlog.replicated_epochs;
  info.set_is_replication_under_way(backlog.min_on_time_epoch < info.epoch());
  info.set_unreplicated_group_count(
      static_cast<uint32_t>(std::ranges::lower_bound(epochs, info.epoch()) - epochs.begin()));
}

void ReplicationTracker::describe_cluster(wire::ClusterStatus& status) const {
  const auto& containers = context_.state.get_containers();
  const auto has_backlog = [](const auto& entry) {
    return entry.second.get_retention().get_replicated_epoch().has_value();
  };
  if (status.degraded_group_count() == 0 || std::ranges::none_of(containers, has_backlog)) return;
  const Membership& membership = context_.get_membership();
  const auto late_members = monitor_.find_lagging_members([this](const Container& container,
                                                                 const GroupHistories::Entry& entry,
                                                                 const wire::Member& member) {
    return is_member_on_time(container, container.get_histories().decode_history(entry), member);
  });
  const auto lagging_members = monitor_.find_lagging_members();
  uint32_t degraded_count = 0;
  for (const GroupId group : late_members.get_ids()) {
    degraded_count += membership.count_domains(group, ~late_members[group]) < kReplicaCount ||
                      membership.count_domains(group, ~lagging_members[group]) < kMinCopyCount;
  }
  status.set_replicating_group_count(status.degraded_group_count() - degraded_count);
  status.set_degraded_group_count(degraded_count);
}

}  // namespace epochstore::coordinator
