#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace epochstore {

// Bounds the rate at which all peers together ping one node, by giving each the time of its next
// ping. Those times are at least `spacing` apart, until the delay reaches kMaxDelay.
class PingPacer {
 public:
  // Bounds the time until a waiting peer detects that this node has failed.
  static constexpr Duration kMaxDelay = std::chrono::seconds(2);

  explicit PingPacer(Duration spacing) : spacing_(spacing) {}

  // Returns the time before which the peer that just pinged should not ping again.
  Time reserve_ping_time(Time now) {
    last_time_ = std::clamp(last_time_ + spacing_, now, now + kMaxDelay);
    return last_time_;
  }

 private:
  Duration spacing_;
  Time last_time_ = Time::min();
};

}  // namespace epochstore
