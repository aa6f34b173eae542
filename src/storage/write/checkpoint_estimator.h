#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

#include "epochstore/types.h"
#include "runtime/runtime.h"

namespace epochstore::storage {

// Estimates what a container's next checkpoint will store on this server: the second largest epoch
// of the last one to two days. Small epochs between checkpoints do not lower that, and a single
// import does not raise it.
class CheckpointEstimator {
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

  uint64_t get_checkpoint_bytes() const {
    LargestEpochs largest = current_;
    largest.add_epoch(epoch_bytes_);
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

}  // namespace epochstore::storage
