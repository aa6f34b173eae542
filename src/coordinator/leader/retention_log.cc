#include "coordinator/leader/retention_log.h"

#include <algorithm>
#include <utility>

namespace epochstore::coordinator {

void RetentionLog::record_epochs(std::vector<EpochNumber> epochs) {
  const std::vector<EpochNumber> previous = std::exchange(epochs_, std::move(epochs));
  if (previous.empty()) return;
  const size_t listed_count = released_epochs_.size();
  std::ranges::set_difference(previous, epochs_, std::back_inserter(released_epochs_));
  const size_t count = released_epochs_.size() - listed_count;
  release_count_ += count;
  const size_t added_count = list_additions_since({previous.back()}).size();
  const bool has_only_newer_additions = previous.size() - count + added_count == epochs_.size();
  if (!has_only_newer_additions || epochs_.back() < previous.back()) {
    ++release_count_;  // Invalidates every earlier position.
    released_epochs_.clear();
  } else if (released_epochs_.size() > 2 * epochs_.size()) {
    // The whole set is shorter than a longer list of releases.
    released_epochs_.erase(released_epochs_.begin(), released_epochs_.end() - std::ssize(epochs_));
  }
}

std::optional<std::vector<EpochNumber>> RetentionLog::list_releases_since(Position position) const {
  const uint64_t count = release_count_ - position.release_count;
  if (count > released_epochs_.size()) return std::nullopt;
  std::vector<EpochNumber> epochs(released_epochs_.end() - static_cast<ptrdiff_t>(count),
                                  released_epochs_.end());
  std::ranges::sort(epochs);
  return epochs;
}

std::span<const EpochNumber> RetentionLog::list_additions_since(Position position) const {
  return {std::ranges::upper_bound(epochs_, position.newest_epoch), epochs_.end()};
}

}  // namespace epochstore::coordinator
