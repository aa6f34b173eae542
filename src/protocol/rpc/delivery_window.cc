#include "protocol/rpc/delivery_window.h"

#include <algorithm>

namespace epochstore {

void DeliveryWindow::record_delivery(Time now, size_t byte_count, Duration latency) {
  if (now >= interval_end_time_) start_interval(now);
  if (latency != Duration::zero()) {
    interval_min_latency_ = std::min(interval_min_latency_, latency);
  }
  // Only a part of a long transfer arrived in this interval.
  const Duration interval = kLatenciesPerInterval * get_expected_latency();
  interval_bytes_[interval_index_] += byte_count * interval / std::max(latency, interval);
}

size_t DeliveryWindow::get_bytes() const {
  return std::max(kMinBytes, std::ranges::max(interval_bytes_) / kLatenciesPerInterval);
}

void DeliveryWindow::start_interval(Time now) {
  const Duration latency = std::exchange(interval_min_latency_, Duration::max());
  // The smallest window causes no queue, so the latency then belongs to the path or the senders.
  // A higher base is accepted only then, or the window's own queue would raise it without bound.
  if (latency < base_latency_ || (latency != Duration::max() && get_bytes() == kMinBytes)) {
    const Duration previous_latency = get_expected_latency();
    base_latency_ = std::min(latency, kMaxBaseLatency);
    for (size_t& bytes : interval_bytes_) bytes = bytes * get_expected_latency() / previous_latency;
  }
  interval_index_ = (interval_index_ + 1) % kIntervalCount;
  interval_bytes_[interval_index_] = 0;
  interval_end_time_ = now + Duration(kLatenciesPerInterval * get_expected_latency());
}

}  // namespace epochstore
