#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/session/own_updates.h"
#include "epochstore/types.h"
#include "protocol/data/epoch_ranges.h"

namespace epochstore::client {

struct RankSession;

// See EpochOptions::independent and JoinEpochRequest.Run.
struct Base {
  std::optional<EpochNumber> epoch;
  EpochNumber read_epoch = 0;  // The caller has read or joined every update up to this epoch.
  EpochNumber queried_epoch = 0;
  uint64_t takeover_count = 0;  // Up to the last takeover whose result the caller has received.
  // The last epoch whose state the caller has read, including what other ranks wrote.
  std::optional<EpochNumber> snapshot_epoch;
  EpochRanges missed_epochs;           // It has read or joined all other updates up to `epoch`.
  EpochNumber first_joined_epoch = 0;  // Set if the caller had no base at that join.
};

// What one caller has read from and written to a container. A client's handles share it, except
// those from create_separate_handle(). The methods are thread-safe.
class CallerState {
 public:
  Base get_base() const {
    const std::scoped_lock lock(mutex_);
    return base_;
  }

  template <typename Function>
  void update_base(Function update) {
    const std::scoped_lock lock(mutex_);
    update(base_);
  }

  // The caller receives a snapshot of `epoch`.
  void record_snapshot(EpochNumber epoch, EpochNumber observed_epoch) {
    update_base([&](Base& base) {
      base = {epoch, epoch, std::max(epoch, observed_epoch), base.takeover_count, epoch};
    });
  }

  void clamp_base(EpochNumber min_epoch, std::optional<EpochNumber> max_epoch) {
    update_base([&](Base& base) {
      if (max_epoch) {
        base.read_epoch = base.epoch ? std::min(base.read_epoch, *max_epoch) : *max_epoch;
        base.epoch = std::min(base.epoch.value_or(*max_epoch), *max_epoch);
        base.snapshot_epoch = std::min(base.snapshot_epoch.value_or(*max_epoch), *max_epoch);
      }
      if (!base.epoch) return;
      base.epoch = std::max(*base.epoch, min_epoch);
      base.read_epoch = std::max(base.read_epoch, min_epoch);
      base.queried_epoch = std::max(base.queried_epoch, min_epoch);
      if (min_epoch != 0)
        base.snapshot_epoch = std::max(base.snapshot_epoch.value_or(0), min_epoch);
    });
  }

  // For a call that fails after it has opened a snapshot. Another thread may have opened an older
  // one meanwhile, so this never advances the base.
  void restore_base(const Base& previous) {
    update_base([&](Base& base) {
      if (previous.epoch && previous.read_epoch <= base.read_epoch) base = previous;
      base.takeover_count = previous.takeover_count;
    });
  }

  // The epochs that a rank's next one may depend on, ascending. Belongs to the loop.
  std::map<uint32_t, std::vector<std::shared_ptr<RankSession>>> rank_histories;
  uint64_t takeover_count = 0;  // Belongs to the loop.
  uint64_t number = 0;          // See JoinEpochRequest.Run. The loop sets it at the first join.
  // Ranks share it, since they can outlive the caller.
  const std::shared_ptr<OwnUpdates> own_updates = std::make_shared<OwnUpdates>();

 private:
  mutable std::mutex mutex_;
  Base base_;
};

}  // namespace epochstore::client
