#pragma once

#include <algorithm>
#include <optional>

#include "protocol/timeouts.h"

namespace epochstore::client {

// The latency of a client's recent read requests, to all servers together.
class ReadLatency {
 public:
  explicit ReadLatency(const Timeouts& timeouts) : timeouts_(timeouts) {}

  void add_sample(Duration latency) {
    min_latency_ = std::min(min_latency_.value_or(latency), latency);
    // One slow server must not raise the delay after which its requests are hedged.
    const Duration sample = std::min(latency, 2 * get_hedge_delay());
    deviation_ += (std::chrono::abs(sample - average_.value_or(sample / 2)) - deviation_) / kWeight;
    average_ = average_.value_or(sample) * (kWeight - 1) / kWeight + sample / kWeight;
  }

  // A request that takes longer is late. Under heavy load all are, but servers then decline hedges.
  Duration get_hedge_delay() const {
    if (!average_) return timeouts_.max_hedge_delay;
    const Duration delay = *average_ + std::max(*average_ / 2, kDeviationFactor * deviation_);
    return std::max(timeouts_.min_hedge_delay, std::min(delay, timeouts_.client_to_server.silence));
  }
  // What a ReadWindow aims for. It grows with the round trip of the network.
  Duration get_target_latency() const {
    return timeouts_.read_queue_delay + 2 * min_latency_.value_or(Duration());
  }

 private:
  static constexpr int kWeight = 16;  // The samples that an average roughly spans.
  static constexpr int kDeviationFactor = 8;

  const Timeouts& timeouts_;
  std::optional<Duration> average_;
  Duration deviation_{};
  std::optional<Duration> min_latency_;
};

}  // namespace epochstore::client
