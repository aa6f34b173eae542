#pragma once

#include <algorithm>
#include <optional>

#include "common/task.h"
#include "runtime/semaphore.h"

namespace epochstore {

// Divides background work into slices, since a slice delays every message that arrives during it.
// Costs are in bytes copied rather than in time, which does not advance in a simulation.
class WorkSlicer {
 public:
  static constexpr uint64_t kEntryCost = 1024;  // Of handling one index entry.

  // Slicers that share a `slice_queue` of capacity 1 start one slice at a time, so that the delay
  // does not grow with their number.
  explicit WorkSlicer(Runtime& runtime, Semaphore* slice_queue = nullptr)
      : runtime_(runtime), slice_queue_(slice_queue) {}

  // Returns whether the slice has ended, in which case the caller awaits start_next_slice().
  bool add_cost(uint64_t cost) {
    remaining_cost_ -= std::min(cost, remaining_cost_);
    return remaining_cost_ == 0;
  }

  // The slice grows with the other work that preceded it, so that writes cannot starve it.
  Task<> start_next_slice() {
    std::optional<Semaphore::Permit> permit;
    if (slice_queue_ != nullptr) permit.emplace(co_await slice_queue_->acquire_permit());
    const Time start_time = runtime_.get_time();
    co_await runtime_.sleep_for({});
    const int64_t factor = (runtime_.get_time() - start_time) / kOtherWorkPerSlice;
    remaining_cost_ = kMinSliceCost * std::clamp<int64_t>(factor, 1, kMaxSliceFactor);
  }

 private:
  static constexpr uint64_t kMinSliceCost = uint64_t{1} << 20;  // About 0.15 ms.
  static constexpr auto kOtherWorkPerSlice = std::chrono::microseconds(300);
  static constexpr int64_t kMaxSliceFactor = 16;

  Runtime& runtime_;
  Semaphore* const slice_queue_;
  uint64_t remaining_cost_ = kMinSliceCost;
};

}  // namespace epochstore
