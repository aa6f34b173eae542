#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace epochstore::client {

// The bytes of reads that one client has requested from all servers together. It keeps them from
// congesting the client's own link, on which healthy servers would then be silent. A server that is
// merely slow still sends bytes or answers pings, so latency is no signal here.
class InboundWindow {
 public:
  // The window holds at least what has arrived within `period`, whatever has caused a silence.
  explicit InboundWindow(Duration period) : period_(period) {}

  bool is_open() const { return transit_bytes_ < window_bytes_; }

  void add_request(size_t byte_count) { transit_bytes_ += byte_count; }
  void remove_request(size_t byte_count) { transit_bytes_ -= byte_count; }
  // The window grows only while it is in use. Until the first silence, it doubles per round trip.
  void record_response(Time now, size_t byte_count) {
    if (2 * transit_bytes_ >= window_bytes_) window_bytes_ += byte_count / (has_silence_ ? 4 : 1);
    if (now >= period_end_time_) {
      period_end_time_ = now + period_;
      period_bytes_ = 0;
    }
    period_bytes_ += byte_count;
    window_bytes_ = std::max(window_bytes_, period_bytes_);
  }
  // The window settles where this applies to a ninth of the bytes.
  void record_silence(size_t byte_count) {
    has_silence_ = true;
    window_bytes_ -= std::min(2 * byte_count, window_bytes_ - kMinWindowBytes);
  }

 private:
  static constexpr size_t kMinWindowBytes = size_t{1} << 20;

  const Duration period_;
  Time period_end_time_ = Time::min();
  size_t period_bytes_ = 0;
  size_t window_bytes_ = size_t{4} << 20;
  size_t transit_bytes_ = 0;
  bool has_silence_ = false;
};

}  // namespace epochstore::client
