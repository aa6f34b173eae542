#pragma once

#include <array>

#include "runtime/runtime.h"

namespace epochstore {

// Many senders that transmit at once overflow the queue of a shared link, and TCP cannot prevent it
// because each connection carries too little. This class sizes the sum of their transfers: what the
// link has recently delivered in one round trip plus kTargetDelay. The link then stays busy, and
// small messages wait for about kTargetDelay, at any link rate. See journal/flow-control.md.
class DeliveryWindow {
 public:
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(25);
  static constexpr size_t kMinBytes = size_t{128} << 10;

  // `latency` runs from the moment at which the transfer was permitted; zero if it needed no
  // permit.
  void record_delivery(Time now, size_t byte_count, Duration latency);

  size_t get_bytes() const;
  // The latency of a transfer behind a full window.
  Duration get_expected_latency() const { return base_latency_ + kTargetDelay; }

 private:
  // An interval lasts this many expected latencies, which averages out bursts.
  static constexpr size_t kLatenciesPerInterval = 2;
  // The window follows a lower rate after this many intervals. Idle time does not count.
  static constexpr size_t kIntervalCount = 16;
  static constexpr Duration kMaxBaseLatency = std::chrono::milliseconds(250);

  void start_interval(Time now);

  std::array<size_t, kIntervalCount> interval_bytes_{};
  size_t interval_index_ = 0;
  Time interval_end_time_ = Time::min();
  Duration interval_min_latency_ = Duration::max();
  Duration base_latency_{};  // Without a queue.
};

}  // namespace epochstore
