#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace epochstore {

// A failure detector's timeout. It doubles whenever a peer proves to be alive after a longer
// silence, as under overload, and halves after a period without stalls. A crash leaves it
// unchanged, so that failover stays fast.
class AdaptiveTimeout {
 public:
  AdaptiveTimeout(Duration min_timeout, int max_factor)
      : min_timeout_(min_timeout), max_timeout_(max_factor * min_timeout), timeout_(min_timeout) {}

  // The same process of the peer was heard again after `silence`. `now` is from a monotonic clock.
  void record_silence(Duration silence, Duration now) {
    if (silence > timeout_) timeout_ = std::min(2 * timeout_, max_timeout_);
    if (silence > timeout_ / 2) {
      stall_time_ = now;
    } else if (now - stall_time_ > kRecoveryFactor * min_timeout_) {
      timeout_ = std::max(timeout_ / 2, min_timeout_);
      stall_time_ = now;
    }
  }

  // Lowers the maximum, but not below the minimum.
  void limit_timeout(Duration max_timeout) {
    max_timeout_ = std::clamp(max_timeout, min_timeout_, max_timeout_);
    timeout_ = std::min(timeout_, max_timeout_);
  }

  Duration get_timeout() const { return timeout_; }

 private:
  static constexpr int kRecoveryFactor = 32;

  Duration min_timeout_;
  Duration max_timeout_;
  Duration timeout_;
  Duration stall_time_{};
};

}  // namespace epochstore
