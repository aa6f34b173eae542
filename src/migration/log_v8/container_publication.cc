// What clients see of a container between the decision of a commit and its publication.
#include <algorithm>
#include <utility>

#include "migration/log_v8/container.h"

namespace epochstore::migration::log_v8 {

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

void Container::retain_until_publication(EpochNumber epoch, const ApplyContext& context) {
  if (context.format_version < 7 || superseded_commits_.empty()) return;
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
  const size_t retained_count = retention_.get_retained_count();
  for (const EpochNumber epoch : list_hidden_epochs()) {
    if (epoch > published_epoch_) break;
    const stored::SupersededCommit& commit = superseded_commits_.front();
    retention_.drop_reference(commit.epoch());
    for (const EpochNumber dropped_epoch : commit.dropped_epochs()) {
      retention_.drop_reference(dropped_epoch);
    }
    superseded_commits_.erase(superseded_commits_.begin());
  }
  if (retention_.get_retained_count() != retained_count) {
    context.changes.trimmed_containers.insert(get_id());
  }
  context.changes.published_containers.insert(get_id());
  return {};
}

}  // namespace epochstore::migration::log_v8
