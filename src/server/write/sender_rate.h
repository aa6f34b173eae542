#pragma once

#include <limits>
#include <optional>

#include "runtime/runtime.h"

namespace epochstore::server {

// The rate at which a connection delivers its granted frames. It counts only the time in which the
// server waits for the sender, so it does not depend on how many senders take turns.
class SenderRate {
 public:
  void set_awaited(Time now, bool is_awaited) {
    if (is_awaited == wait_start_time_.has_value()) return;
    wait_duration_ = get_wait_duration(now);
    wait_start_time_ = is_awaited ? std::optional(now) : std::nullopt;
  }

  void record_frame(Time now, size_t byte_count) {
    wait_duration_ = get_wait_duration(now);
    if (wait_start_time_) wait_start_time_ = now;
    if (wait_duration_ > kMaxHistory) {
      byte_count_ *= 1.0 * kMaxHistory / wait_duration_;
      wait_duration_ = kMaxHistory;
    }
    byte_count_ += static_cast<double>(byte_count);
  }

  bool is_measured() const { return byte_count_ != 0; }
  // The time on which the rate rests.
  Duration get_wait_duration(Time now) const { return wait_duration_ + get_idle_duration(now); }
  // For how long the server has waited for the next frame.
  Duration get_idle_duration(Time now) const { return now - wait_start_time_.value_or(now); }
  // Requires is_measured().
  double get_seconds_per_byte(Time now) const {
    return std::chrono::duration<double>(get_wait_duration(now)).count() / byte_count_;
  }

  // The fastest sender that has taken memory from this one. It remains the reference for this
  // sender's rate, since its writes can end before the repeated write arrives.
  double competitor_seconds_per_byte = std::numeric_limits<double>::max();

 private:
  // Several retransmission timeouts, so that one of them changes the rate little.
  static constexpr Duration kMaxHistory = std::chrono::seconds(2);

  Duration wait_duration_{};  // Before `wait_start_time_`.
  std::optional<Time> wait_start_time_;
  double byte_count_ = 0;
};

}  // namespace epochstore::server
