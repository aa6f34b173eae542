#pragma once

#include <algorithm>
#include <vector>

#include "runtime/runtime.h"

namespace epochstore::consensus {

// Lengthens the election timeout while live voters stall for longer than it, as on an overloaded
// host, where each election adds load. A crash or a restart leaves it unchanged, so that failover
// stays fast.
class ElectionTimeout {
 public:
  ElectionTimeout(Duration configured_timeout, uint32_t voter_count)
      : min_timeout_(configured_timeout), timeout_(configured_timeout), contacts_(voter_count) {}

  // For the messages that a leader and a follower exchange periodically.
  void record_heartbeat(uint32_t sender, uint64_t term, Time now) {
    const Contact previous = std::exchange(contacts_[sender], {term, now});
    const Duration gap = previous.term == term ? now - previous.time : Duration::zero();
    if (gap > timeout_) timeout_ = std::min(2 * timeout_, kMaxFactor * min_timeout_);
    if (gap > timeout_ / 2) {
      stall_time_ = now;
    } else if (timeout_ > min_timeout_ && now - stall_time_ > kRecoveryFactor * min_timeout_) {
      timeout_ /= 2;
      stall_time_ = now;
    }
  }

  Duration get_timeout() const { return timeout_; }

 private:
  static constexpr int kMaxFactor = 8;
  static constexpr int kRecoveryFactor = 32;

  struct Contact {
    uint64_t term = 0;
    Time time;
  };

  Duration min_timeout_;
  Duration timeout_;
  std::vector<Contact> contacts_;  // By voter.
  Time stall_time_;
};

}  // namespace epochstore::consensus
