#pragma once

#include <optional>
#include <span>
#include <vector>

#include "epochstore/types.h"

namespace epochstore::coordinator {

// The recent changes of one container's retained set, which can have 65,536 epochs.
class RetentionLog {
 public:
  // Identifies the set at one time.
  struct Position {
    EpochNumber newest_epoch = 0;
    uint64_t release_count = 0;
  };

  // `epochs` ascend, and are not empty.
  void record_epochs(std::vector<EpochNumber> epochs);

  const std::vector<EpochNumber>& get_epochs() const { return epochs_; }
  Position get_position() const { return {epochs_.back(), release_count_}; }
  // Ascending. Empty if the set has changed too much since, or has gained an older epoch.
  std::optional<std::vector<EpochNumber>> list_releases_since(Position position) const;
  std::span<const EpochNumber> list_additions_since(Position position) const;

 private:
  std::vector<EpochNumber> epochs_;
  std::vector<EpochNumber> released_epochs_;  // The last ones, in the order of their release.
  uint64_t release_count_ = 0;
};

}  // namespace epochstore::coordinator
