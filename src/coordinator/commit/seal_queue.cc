#include "coordinator/commit/seal_queue.h"

#include <algorithm>

namespace epochstore::coordinator {

void SealQueue::erase_epoch(EpochId id) {
  if (slot_start_times_.erase(id) == 0) std::erase(waiting_epochs_, id);
}

std::optional<EpochId> SealQueue::admit_epoch(size_t slot_count, Duration now) {
  if (waiting_epochs_.empty() || slot_start_times_.size() >= slot_count) return std::nullopt;
  const EpochId id = waiting_epochs_.front();
  waiting_epochs_.pop_front();
  slot_start_times_.emplace(id, now);
  return id;
}

void SealQueue::end_expired_slots(size_t backlog_factor, Duration now) {
  constexpr size_t kMaxBacklogFactor = 5;
  const auto factor = static_cast<int>(std::clamp<size_t>(backlog_factor, 1, kMaxBacklogFactor));
  const Duration timeout = factor * factor * slot_timeout_;
  std::erase_if(slot_start_times_, [&](const auto& slot) { return now - slot.second >= timeout; });
}

}  // namespace epochstore::coordinator
