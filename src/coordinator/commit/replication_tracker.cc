#include "coordinator/commit/replication_tracker.h"

#include <algorithm>

#include "protocol/cluster_version.h"

namespace epochstore::coordinator {

EpochNumber ReplicationTracker::find_replicated_epoch(const Container& container,
                                                      const GroupHistories::Entry& entry) const {
  const EpochNumber third_epoch =
      monitor_.find_epoch_with_copies(container.get_id(), entry.group, kReplicaCount);
  if (third_epoch >= entry.last_written) return container.get_committed_epoch();
  const wire::GroupHistory history = container.get_histories().decode_history(entry);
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
    const EpochNumber epoch = find_replicated_epoch(container, written);
    if (epoch == container.get_committed_epoch()) continue;
    backlog.replicated_epochs.push_back(epoch);
    bool is_on_time = true;
    for (const wire::Member& member : context_.get_membership().get_group(group).members()) {
      if (member.is_learner() || (monitor_.is_up(ServerId(member.server())) &&
                                  monitor_.get_replicas().compute_lag(container, group, member) !=
                                      ReplicaTracker::Lag::kLate)) {
        continue;
      }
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
  const auto& containers = context_.state.get_containers();
  std::erase_if(checked_versions_,
                [&](const auto& entry) { return !containers.contains(entry.first); });
  round_robin_.visit_entries(containers, [this](uint64_t /*id*/, const Container& container) {
    return propose_replication(container);
  });
}

bool ReplicationTracker::awaits_replication(const Container& container, EpochNumber epoch) const {
  const bool is_tracked = allows_protocol_9(context_.get_membership().get_map()) ||
                          container.get_retention().get_replicated_epoch();
  return is_tracked && epoch > container.get_replicated_through();
}

size_t ReplicationTracker::propose_replication(const Container& container) {
  const uint64_t id = container.get_id();
  const Retention& retention = container.get_retention();
  if (!awaits_replication(container, container.get_committed_epoch()) ||
      proposing_containers_.contains(id)) {
    return 0;
  }
  const std::tuple versions(monitor_.get_replicas().get_progress_version(id),
                            context_.get_membership().get_map().version(),
                            container.get_committed_epoch());
  if (std::exchange(checked_versions_[id], versions) == versions) return 0;
  const std::vector<EpochNumber>& epochs = get_backlog(container).replicated_epochs;
  const EpochNumber epoch = epochs.empty() ? container.get_committed_epoch() : epochs.front();
  // After an upgrade or a rebuild, the log does not know that copies are missing either.
  const bool is_unknown = !retention.get_replicated_through() && !retention.get_replicated_epoch();
  if (is_unknown || awaits_replication(container, retention.find_newest_retained_epoch(epoch))) {
    stored::Command command;
    command.mutable_record_replication()->set_container(id);
    command.mutable_record_replication()->set_epoch(epoch);
    proposing_containers_.insert(id);
    context_.increment_metric("replication_records_total");
    context_.proposer.propose_command(
        std::move(command), [this, id](const Reply&) { proposing_containers_.erase(id); });
  }
  return container.get_histories().get_entry_count();
}

void ReplicationTracker::describe_epoch(const Container& container, wire::EpochInfo& info) const {
  if (info.state() != wire::EpochInfo::COMMITTED || !awaits_replication(container, info.epoch())) {
    return;
  }
  const Backlog& backlog = get_backlog(container);
  const std::vector<EpochNumber>& epochs = backlog.replicated_epochs;
  info.set_is_replication_under_way(container.get_retention().get_replicated_epoch() &&
                                    backlog.min_on_time_epoch < info.epoch());
  info.set_unreplicated_group_count(
      static_cast<uint32_t>(std::ranges::lower_bound(epochs, info.epoch()) - epochs.begin()));
}

}  // namespace epochstore::coordinator
