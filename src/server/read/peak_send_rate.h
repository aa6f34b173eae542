#pragma once

#include <algorithm>
#include <array>

#include "runtime/runtime.h"

namespace epochstore::server {

// The highest rate at which this server has sent replies in any of the last few periods. While
// readers wait for it, that is its capacity, whether its link, processor or disk sets the limit.
class PeakSendRate {
 public:
  explicit PeakSendRate(Duration period) : period_(period) {}

  void add_bytes(Time now, size_t byte_count) {
    // A period starts with a reply, so that the first one of a burst is not partly idle.
    if (now >= periods_[index_].start_time + period_) {
      index_ = (index_ + 1) % periods_.size();
      periods_[index_] = {now, 0};
    }
    periods_[index_].byte_count += byte_count;
  }

  // Returns 0 until a period has ended.
  uint64_t get_bytes_per_second(Time now) const {
    uint64_t byte_count = 0;
    bool has_ended_period = false;
    for (const Period& period : periods_) {
      if (period.start_time < now - kPeriodCount * period_) continue;
      has_ended_period |= period.start_time + period_ <= now;
      byte_count = std::max(byte_count, period.byte_count);
    }
    const std::chrono::duration<double> seconds = period_;
    return has_ended_period
               ? static_cast<uint64_t>(static_cast<double>(byte_count) / seconds.count())
               : 0;
  }

 private:
  static constexpr int kPeriodCount = 6;

  struct Period {
    Time start_time = Time::min();
    uint64_t byte_count = 0;
  };

  const Duration period_;
  std::array<Period, kPeriodCount> periods_;
  size_t index_ = 0;
};

}  // namespace epochstore::server
