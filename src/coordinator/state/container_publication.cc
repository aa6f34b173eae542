// What clients see of a container between the decision of a commit and its publication.
#include <algorithm>
#include <utility>

#include "coordinator/state/container.h"

namespace epochstore::coordinator {

void Container::retain_visible_commit(const ApplyContext& context) {
  if (context.format_version < 6) return;
  // After an upgrade or a rebuild, clients may know of a commit above published_epoch_.
  if (superseded_commits_.empty() && has_unpublished_commit()) return;
  stored::SupersededCommit& commit = superseded_commits_.emplace_back();
  commit.set_epoch(get_committed_epoch());
  commit.set_commit_unix_ms(info_.commit_unix_ms());
  commit.set_last_full_epoch(info_.last_full_epoch());
  retention_.add_reference(commit.epoch());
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

bool Container::is_released_by_publication(EpochNumber epoch) const {
  return std::ranges::binary_search(superseded_commits_, epoch, {},
                                    &stored::SupersededCommit::epoch) &&
         retention_.get_reference_count(epoch) == 1;
}

Status Container::record_publication(const stored::RecordPublication& command,
                                     ApplyContext& context) {
  published_epoch_ = std::max(published_epoch_, std::min(command.epoch(), get_committed_epoch()));
  const size_t retained_count = retention_.get_retained_count();
  for (const EpochNumber epoch : list_hidden_epochs()) {
    if (epoch > published_epoch_) break;
    retention_.drop_reference(superseded_commits_.front().epoch());
    superseded_commits_.erase(superseded_commits_.begin());
  }
  note_retention_change(retained_count, context);
  context.changes.published_containers.insert(get_id());
  return {};
}

void Container::refresh_description(wire::ContainerInfo& info) const {
  if (get_visible_epoch() > published_epoch_) return;  // After an upgrade or a rebuild.
  wire::ContainerInfo previous = std::exchange(info, describe_container());
  hide_unpublished_commits(info);
  if (!previous.retained_commit_unix_ms().empty()) add_commit_times(info);
  info.mutable_pins_to_check()->Swap(previous.mutable_pins_to_check());
  info.set_stored_bytes(previous.stored_bytes());
  info.set_logical_bytes(previous.logical_bytes());
  info.set_used_bytes(previous.used_bytes());
}

void Container::hide_unpublished_commits(wire::ContainerInfo& info) const {
  if (superseded_commits_.empty()) return;
  const stored::SupersededCommit& visible = superseded_commits_.front();
  info.set_highest_committed_epoch(visible.epoch());
  info.set_commit_unix_ms(visible.commit_unix_ms());
  info.set_last_full_epoch(visible.last_full_epoch());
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
  info.set_detail("waits for servers of two failure domains to record its decision");
  info.clear_decision_unix_ms();
  info.clear_decision_uptime_ms();
  info.clear_min_copy_count();
}

}  // namespace epochstore::coordinator
