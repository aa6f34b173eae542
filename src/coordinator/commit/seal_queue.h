#pragma once

#include <deque>
#include <map>
#include <optional>

#include "coordinator/state/container.h"
#include "runtime/runtime.h"

namespace epochstore::coordinator {

// Admits finished epochs to certification, oldest first. Each one makes every server report on all
// of its groups, so only a few hold a slot at a time. An epoch that waits for servers costs the
// leader little, and must not block other containers. Its slot ends at once if those servers are
// suspected, and otherwise after a timeout. That grows with the epochs that are already undecided,
// or slow servers would get the whole queue.
class SealQueue {
 public:
  explicit SealQueue(Duration slot_timeout) : slot_timeout_(slot_timeout) {}

  void add_epoch(EpochId id) { waiting_epochs_.push_back(id); }
  // The epoch is decided.
  void erase_epoch(EpochId id);
  void end_slot(EpochId id) { slot_start_times_.erase(id); }
  // Gives the oldest waiting epoch a slot, if fewer than `slot_count` are in use.
  std::optional<EpochId> admit_epoch(size_t slot_count, Duration now);
  // `backlog_factor` is the number of epochs in certification, divided by the slot count.
  void end_expired_slots(size_t backlog_factor, Duration now);

  size_t get_waiting_count() const { return waiting_epochs_.size(); }

 private:
  const Duration slot_timeout_;
  std::deque<EpochId> waiting_epochs_;
  std::map<EpochId, Duration> slot_start_times_;
};

}  // namespace epochstore::coordinator
