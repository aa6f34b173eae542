#include "coordinator/log_restore/history_restorer.h"

#include <ranges>

#include "common/lookup.h"
#include "coordinator/log_restore/history_rebuild.h"
#include "protocol/cluster_version.h"

namespace epochstore::coordinator {

void HistoryRestorer::record_report(ServerId server, const wire::ServerReport& report) {
  for (const wire::ContainerReport& container : report.containers()) {
    for (const wire::BlockedReplica& replica : container.blocked_replicas()) {
      Reports& reports = reports_[container.container()];
      reports.replicas[GroupId(replica.history().group())][server] = replica;
      reports.needs_evaluation = true;
    }
  }
}

void HistoryRestorer::propose_restorations() {
  const auto& containers = context_.state.get_containers();
  std::erase_if(reports_, [&](const auto& entry) {
    const Container* container = find_or_null(containers, entry.first);
    return !container || container->get_histories().get_blocked_count() == 0;
  });
  if (!allows_protocol_9(context_.get_membership().get_map())) return;
  check_next_total();
  for (auto& [id, reports] : reports_) {
    if (reports.has_proposal || !std::exchange(reports.needs_evaluation, false)) continue;
    stored::Command command;
    *command.mutable_restore_histories() = plan_restoration(containers.at(id), reports);
    if (command.restore_histories().histories().empty()) continue;
    reports.has_proposal = true;
    context_.proposer.propose_command(std::move(command), [this, id](const Reply& /*reply*/) {
      if (Reports* remaining = find_or_null(reports_, id)) {
        remaining->has_proposal = false;
        remaining->needs_evaluation = true;
      }
    });
  }
}

// Under cluster version 8, transfers ended the blocks, and left the groups' totals outdated. Each
// call checks one container, since that decodes all of its histories.
void HistoryRestorer::check_next_total() {
  const auto& containers = context_.state.get_containers();
  for (auto next = containers.upper_bound(last_checked_container_); next != containers.end();
       ++next) {
    const auto& [id, container] = *next;
    last_checked_container_ = id;
    const GroupHistories& histories = container.get_histories();
    if (container.get_info().rebuilds().empty() || histories.get_blocked_count() != 0) continue;
    if (histories.compute_remainder(container.get_total_digest()) == Digest()) return;
    stored::Command command;
    command.mutable_restore_histories()->set_container(id);
    return context_.proposer.propose_command(std::move(command));
  }
}

stored::RestoreHistories HistoryRestorer::plan_restoration(const Container& container,
                                                           Reports& reports) const {
  const GroupHistories& histories = container.get_histories();
  CommitEvidence evidence{.total = container.get_total_digest()};
  for (const GroupHistories::Entry& entry : histories.get_entries()) {
    wire::GroupHistory history = histories.decode_history(entry);
    if (!entry.is_blocked) {
      evidence.total -= decode_digest(history.total());
      continue;
    }
    evidence.last_epoch = std::max(evidence.last_epoch, entry.last_written);
    HistoryEvidence& members = evidence.groups[entry.group];
    members.add_history(std::move(history), container.get_committed_epoch());
    for (const auto& [server, replica] : reports.replicas[entry.group]) {
      members.add_history(replica.history(), container.get_committed_epoch());
      members.add_pending_epochs(replica.pending_epochs());
    }
  }
  for (const wire::EpochRange& range : container.get_outcomes().list_committed_ranges(SIZE_MAX)) {
    if (range.first() <= evidence.last_epoch) *evidence.committed.Add() = range;
  }

  stored::RestoreHistories command;
  command.set_container(container.get_id());
  RebuiltHistories rebuilt = rebuild_histories(evidence);
  for (auto& [history, known_epoch, is_verified] : rebuilt.groups) {
    const GroupId group(history.group());
    const EpochNumber last_epoch = histories.get_last_written(group);
    if (!rebuilt.is_complete && known_epoch < last_epoch) {
      if (!is_installed(group, last_epoch, reports)) continue;
      history.clear_digests();
      history.set_digest_floor(last_epoch);
    }
    *command.add_histories() = std::move(history);
  }
  return command;
}

// An accepted loss completes a replica without any record of its commits. So does a transfer, but
// the report of its source is better, and is awaited.
bool HistoryRestorer::is_installed(GroupId group, EpochNumber epoch, Reports& reports) const {
  const auto& replicas = reports.replicas[group];
  if (std::ranges::none_of(std::views::values(replicas), [epoch](const auto& replica) {
        return replica.durable_through() >= epoch;
      })) {
    return false;
  }
  const bool awaits_report =
      std::ranges::any_of(context_.get_membership().get_replicas(group), [&](const auto& member) {
        return monitor_.is_up(member.server) && !replicas.contains(member.server);
      });
  reports.needs_evaluation |= awaits_report;
  return !awaits_report;
}

}  // namespace epochstore::coordinator
