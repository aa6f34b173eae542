#pragma once

#include <algorithm>
#include <array>

#include "runtime/runtime.h"

namespace epochstore {

// Many senders that transmit at once overflow the queue of a shared link, and TCP cannot prevent it
// because each connection carries too little. This class sizes the sum of their transfers: what the
// link has recently delivered in two round trips plus a target delay. The link then stays busy, and
// small messages wait for about that delay, at any link rate. Packet loss lowers the target until
// the link's queue can hold it. See journal/flow-control.md.
class DeliveryWindow {
 public:
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(25);
  static constexpr Duration kMinTargetDelay = std::chrono::milliseconds(2);
  static constexpr size_t kMinBytes = size_t{64} << 10;

  // `latency` runs from the moment at which the transfer was permitted; zero if it needed no
  // permit.
  void record_delivery(Time now, size_t byte_count, Duration latency);
  // A transfer that was permitted at `start_time` lost a packet.
  void record_loss(Time now, Time start_time);

  size_t get_bytes() const { return byte_count_; }
  // What a transfer occupies of the window. Larger ones than that run two at a time, so that their
  // pauses overlap.
  size_t get_charged_bytes(size_t byte_count) const {
    return std::min(byte_count, (byte_count_ + 1) / 2);
  }
  // A transfer that takes longer is held up by its peer or by a retransmission timeout, and not by
  // this link, so it no longer occupies the window. `byte_count` is positive.
  Duration get_overdue_latency(size_t byte_count) const {
    return kOverdueLatencyFactor * get_expected_latency() * byte_count /
           get_charged_bytes(byte_count);
  }
  // The latency of a transfer behind a full window, if no packet is lost.
  Duration get_expected_latency() const { return kRoundTripCount * base_latency_ + kTargetDelay; }

 private:
  // A transfer over a long path spends further round trips in slow start or on retransmissions.
  static constexpr int kRoundTripCount = 2;
  // An interval lasts this many expected latencies, which averages out bursts.
  static constexpr int kLatenciesPerInterval = 2;
  // The window follows a lower rate after this many intervals. Idle time does not count.
  static constexpr size_t kIntervalCount = 16;
  static constexpr Duration kMaxBaseLatency = std::chrono::milliseconds(120);
  // The target delay grows by this fraction in each interval, so it doubles in about 2 s.
  static constexpr int kTargetGrowthDivisor = 64;
  static constexpr int kOverdueLatencyFactor = 3;
  static constexpr double kMaxJitterGain = 4;
  static constexpr double kJitterGainStep = 1.5;

  Duration get_interval() const { return kLatenciesPerInterval * get_expected_latency(); }
  size_t compute_bytes(Duration latency) const;
  void start_interval(Time now);
  void update_bytes();

  size_t byte_count_ = kMinBytes;
  std::array<double, kIntervalCount> bytes_per_second_{};
  size_t interval_index_ = 0;
  Time interval_end_time_ = Time::min();
  Duration interval_min_latency_ = Duration::max();
  Duration interval_max_latency_{};
  double jitter_gain_ = 1;   // Multiplies the target delay.
  Duration base_latency_{};  // Without a queue.
  Duration target_delay_ = kTargetDelay;
  Time loss_time_ = Time::min();  // When a loss last lowered the target.
};

}  // namespace epochstore
