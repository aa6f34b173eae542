#pragma once

#include <map>

#include "common/identifiers.h"
#include "epochstore/types.h"
#include "runtime/runtime.h"

namespace epochstore::server {

// A checkpoint can start before aggregation has freed the epoch that the previous commit released.
// While a full store has background work, writers and repairs therefore retry, for a limited time
// per epoch.
class SpaceWait {
 public:
  // Call for each batch that the store has refused.
  bool should_retry(ContainerId container, EpochNumber epoch, Time now) {
    const auto wait = waits_.find(container);
    if (wait != waits_.end() && epoch <= wait->second.epoch) return now < wait->second.deadline;
    std::erase_if(waits_,
                  [&](const auto& entry) { return entry.second.deadline + kRetention < now; });
    waits_[container] = {epoch, now + kTimeout};
    return true;
  }

 private:
  static constexpr auto kTimeout = std::chrono::seconds(5);
  static constexpr auto kRetention = std::chrono::hours(1);

  struct Wait {
    EpochNumber epoch = 0;  // The highest that had a batch refused.
    Time deadline;
  };
  std::map<ContainerId, Wait> waits_;
};

}  // namespace epochstore::server
