#include "protocol/rpc/delivery_window.h"

#include <algorithm>

namespace epochstore {
namespace {

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace

void DeliveryWindow::record_delivery(Time now, size_t byte_count, Duration latency) {
  if (now >= interval_end_time_) start_interval(now);
  if (latency != Duration::zero()) {
    interval_min_latency_ = std::min(interval_min_latency_, latency);
    interval_max_latency_ = std::max(interval_max_latency_, latency);
  }
  // Only a part of a long transfer arrived in this interval.
  bytes_per_second_[interval_index_] +=
      static_cast<double>(byte_count) / convert_to_seconds(std::max(latency, get_interval()));
  update_bytes();
}

// Transfers that were in flight together count once.
void DeliveryWindow::record_loss(Time now, Time start_time) {
  if (start_time <= loss_time_) return;
  loss_time_ = now;
  jitter_gain_ = 1;
  target_delay_ = std::max(target_delay_ * 2 / 3, kMinTargetDelay);
  update_bytes();
}

void DeliveryWindow::update_bytes() {
  const auto delay = std::chrono::duration_cast<Duration>(jitter_gain_ * target_delay_);
  byte_count_ = std::max(kMinBytes, compute_bytes(kRoundTripCount * base_latency_ + delay));
}

size_t DeliveryWindow::compute_bytes(Duration latency) const {
  return static_cast<size_t>(std::ranges::max(bytes_per_second_) * convert_to_seconds(latency));
}

void DeliveryWindow::start_interval(Time now) {
  const Duration latency = std::exchange(interval_min_latency_, Duration::max());
  // The smallest window causes no queue, so the latency then belongs to the path or the senders.
  // A higher base is accepted only then, or the window's own queue would raise it without bound.
  const bool is_smallest = compute_bytes(get_expected_latency()) <= kMinBytes;
  if (latency < base_latency_ || (latency != Duration::max() && is_smallest)) {
    base_latency_ = std::min(latency, kMaxBaseLatency);
  }
  // A queue delays every transfer. If only some are late, their senders wait for a processor or a
  // link of their own, and more transfers are needed to keep this link busy.
  const bool has_late_transfer = std::exchange(interval_max_latency_, {}) > get_expected_latency();
  if (latency - base_latency_ > target_delay_ / 2) {
    jitter_gain_ = std::max(jitter_gain_ / kJitterGainStep, 1.0);
  } else if (has_late_transfer && latency - base_latency_ < target_delay_ / 4) {
    jitter_gain_ = std::min(jitter_gain_ * kJitterGainStep, kMaxJitterGain);
  }
  target_delay_ = std::min(target_delay_ + target_delay_ / kTargetGrowthDivisor, kTargetDelay);
  interval_index_ = (interval_index_ + 1) % kIntervalCount;
  bytes_per_second_[interval_index_] = 0;
  interval_end_time_ = now + get_interval();
}

}  // namespace epochstore
