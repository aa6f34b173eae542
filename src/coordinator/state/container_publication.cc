// What clients see of a container between the decision of a commit and its publication.
#include <algorithm>
#include <utility>

#include "coordinator/state/container.h"

namespace epochstore::coordinator {

void Container::add_unpublished_commit(EpochNumber epoch, const ApplyContext& context) {
  stored::UnpublishedCommit& unpublished = unpublished_commits_.emplace_back();
  unpublished.set_epoch(epoch);
  unpublished.set_revision(context.revision);
  // After an upgrade or a rebuild, clients may know of a commit above published_epoch_.
  if (superseded_commits_.empty() && has_unpublished_commit()) return;
  stored::SupersededCommit& commit = superseded_commits_.emplace_back();
  commit.set_epoch(get_committed_epoch());
  commit.set_commit_unix_ms(info_.commit_unix_ms());
  retention_.add_reference(commit.epoch());
}

void Container::retain_until_publication(EpochNumber epoch) {
  if (superseded_commits_.empty()) return;
  superseded_commits_.back().add_dropped_epochs(epoch);
  retention_.add_reference(epoch);
}

std::vector<EpochNumber> Container::list_hidden_epochs() const {
  if (superseded_commits_.empty()) return {};
  std::vector<EpochNumber> epochs;
  for (size_t index = 1; index < superseded_commits_.size(); ++index) {
    epochs.push_back(superseded_commits_[index].epoch());
  }
  epochs.push_back(get_committed_epoch());
  return epochs;
}

std::optional<uint64_t> Container::find_hidden_commit_uptime_ms() const {
  if (superseded_commits_.empty()) return std::nullopt;
  return get_outcomes().describe_epoch(list_hidden_epochs().front()).decision_uptime_ms();
}

std::vector<EpochNumber> Container::list_epochs_retained_after_publication() const {
  std::multiset<EpochNumber> references;
  for (const stored::SupersededCommit& commit : superseded_commits_) {
    references.insert(commit.epoch());
    references.insert(commit.dropped_epochs().begin(), commit.dropped_epochs().end());
  }
  std::vector<EpochNumber> epochs = retention_.list_retained_epochs();
  std::erase_if(epochs, [&](EpochNumber epoch) {
    const size_t reference_count = references.count(epoch);
    return reference_count != 0 && reference_count == retention_.get_reference_count(epoch);
  });
  return epochs;
}

Status Container::record_publication(const stored::RecordPublication& command,
                                     ApplyContext& context) {
  published_epoch_ = std::max(published_epoch_, std::min(command.epoch(), get_committed_epoch()));
  std::erase_if(unpublished_commits_, [this](const auto& commit) {
    if (commit.epoch() > published_epoch_) return false;
    epochs_.record_published_revision(commit.revision());
    return true;
  });
  const Retention::Summary previous = retention_.get_summary();
  for (const EpochNumber epoch : list_hidden_epochs()) {
    if (epoch > published_epoch_) break;
    const stored::SupersededCommit& commit = superseded_commits_.front();
    retention_.drop_reference(commit.epoch());
    for (const EpochNumber dropped_epoch : commit.dropped_epochs()) {
      retention_.drop_reference(dropped_epoch);
    }
    superseded_commits_.erase(superseded_commits_.begin());
  }
  if (retention_.get_summary() != previous) {
    context.changes.trimmed_containers.insert(get_id());
  }
  context.changes.published_containers.insert(get_id());
  return {};
}

void Container::end_hold(ApplyContext& context) {
  const Retention::Summary previous = retention_.get_summary();
  retention_.end_hold();
  note_retention_change(previous, context);
}

void Container::refresh_description(wire::ContainerInfo& info) const {
  if (get_visible_epoch() > published_epoch_) return;  // After an upgrade or a rebuild.
  wire::ContainerInfo previous = std::exchange(info, describe_container());
  hide_unpublished_commits(info);
  if (!previous.retained_commit_unix_ms().empty()) add_commit_times(info);
  info.mutable_pins_to_check()->Swap(previous.mutable_pins_to_check());
  info.mutable_run_openers()->Swap(previous.mutable_run_openers());
  info.set_stored_bytes(previous.stored_bytes());
  info.set_logical_bytes(previous.logical_bytes());
  info.set_used_bytes(previous.used_bytes());
}

void Container::hide_unpublished_commits(wire::ContainerInfo& info) const {
  if (superseded_commits_.empty()) return;
  const stored::SupersededCommit& visible = superseded_commits_.front();
  info.set_highest_committed_epoch(visible.epoch());
  info.set_commit_unix_ms(visible.commit_unix_ms());
  if (info.replicated_epoch() > visible.epoch()) info.set_replicated_epoch(visible.epoch());
  const auto& epochs = info.retained_epochs();
  const auto count =
      static_cast<int>(std::ranges::upper_bound(epochs, visible.epoch()) - epochs.begin());
  info.mutable_retained_epochs()->Truncate(count);
  info.mutable_retained_commit_unix_ms()->Truncate(
      std::min(count, info.retained_commit_unix_ms_size()));
  for (const EpochNumber epoch : list_hidden_epochs()) info.add_open_epochs(epoch);
  std::ranges::sort(*info.mutable_open_epochs());
}

void Container::hide_unpublished_commits(wire::EpochInfo& info) const {
  if (info.state() != wire::EpochInfo::COMMITTED || info.epoch() <= get_visible_epoch()) return;
  info.set_state(wire::EpochInfo::SEALING);
  info.set_detail("waits for the witnesses to record its decision");
  info.clear_decision_unix_ms();
  info.clear_decision_uptime_ms();
  info.clear_min_copy_count();
}

}  // namespace epochstore::coordinator
