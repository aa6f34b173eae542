#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

#include "epochstore/types.h"
#include "runtime/runtime.h"

namespace epochstore::storage {

// Tracks the size of the second largest epoch of the last one to two days. Small epochs between
// checkpoints do not lower that, and a single import does not raise it.
class EpochSizeTracker {
 public:
  // Ignores epochs below the highest so far.
  void add_bytes(EpochNumber epoch, uint64_t byte_count, Time now) {
    if (epoch > epoch_) {
      current_.add_epoch(std::exchange(epoch_bytes_, 0));
      if (epoch_ == 0 || (current_.second_bytes != 0 && now - period_start_time_ >= kPeriod)) {
        previous_bytes_ = std::exchange(current_, {}).second_bytes;
        period_start_time_ = now;
      }
      epoch_ = epoch;
    }
    if (epoch == epoch_) epoch_bytes_ += byte_count;
  }

  uint64_t get_second_largest_bytes() const {
    LargestEpochs largest = current_;
    // The second epoch alone decides the estimate, and its deferred copies can still be missing.
    const bool is_second_epoch = current_.second_bytes == 0 && previous_bytes_ == 0;
    largest.add_epoch(is_second_epoch ? 2 * epoch_bytes_ : epoch_bytes_);
    return std::max(largest.second_bytes, previous_bytes_);
  }

 private:
  static constexpr auto kPeriod = std::chrono::hours(24);

  struct LargestEpochs {
    uint64_t first_bytes = 0;
    uint64_t second_bytes = 0;

    void add_epoch(uint64_t byte_count) {
      second_bytes = std::max(second_bytes, std::min(first_bytes, byte_count));
      first_bytes = std::max(first_bytes, byte_count);
    }
  };

  EpochNumber epoch_ = 0;
  uint64_t epoch_bytes_ = 0;
  LargestEpochs current_;  // Without `epoch_`.
  uint64_t previous_bytes_ = 0;
  Time period_start_time_;
};

// Estimates what a container's next checkpoint will store on this server.
class CheckpointEstimator {
 public:
  // `saved_bytes` is the decoded size of the segment's payloads minus their stored size.
  void add_segment(EpochNumber epoch, uint64_t stored_bytes, uint64_t saved_bytes, Time now) {
    stored_.add_bytes(epoch, stored_bytes, now);
    expanded_.add_bytes(epoch,
                        std::min(stored_bytes + saved_bytes, kMaxGrowthFactor * stored_bytes), now);
  }

  uint64_t get_checkpoint_bytes() const { return stored_.get_second_largest_bytes(); }
  // The size if its data becomes less compressible.
  uint64_t get_max_checkpoint_bytes() const { return expanded_.get_second_largest_bytes(); }

 private:
  // Model fields compress by less than this. Masks and other constant arrays compress by orders of
  // magnitude, and stay constant, so their decoded size predicts nothing.
  static constexpr uint64_t kMaxGrowthFactor = 3;

  EpochSizeTracker stored_;
  EpochSizeTracker expanded_;
};

}  // namespace epochstore::storage
