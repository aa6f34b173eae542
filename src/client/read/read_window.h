#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace epochstore::client {

// The bytes of reads that one client has outstanding at one server. It holds what the server
// delivers to this client in a target latency, so all other items stay with the client, which can
// still give them to another replica.
class ReadWindow {
 public:
  static constexpr size_t kMaxRequestBytes = size_t{2} << 20;

  // What was known when a request was sent.
  struct Ticket {
    size_t byte_count = 0;
    size_t transit_bytes = 0;  // With the request's own.
  };

  bool is_open() const { return transit_bytes_ < window_bytes_; }
  bool is_empty() const { return transit_bytes_ == 0; }
  size_t get_transit_bytes() const { return transit_bytes_; }
  // A client with a small share of the server has one request outstanding, and any other has two or
  // more. Smaller requests would cost more CPU per byte.
  size_t get_request_bytes() const {
    return std::clamp(window_bytes_, kMinRequestBytes, kMaxRequestBytes);
  }

  Ticket add_request(size_t byte_count) {
    transit_bytes_ += byte_count;
    return {byte_count, transit_bytes_};
  }
  void remove_request(const Ticket& ticket) { transit_bytes_ -= ticket.byte_count; }
  // The window at most doubles per round trip, and only if it was in use.
  void record_latency(const Ticket& ticket, Duration latency, Duration target_latency) {
    const double factor = std::min(2.0, 1.0 * target_latency / std::max(latency, Duration(1)));
    const auto byte_count = static_cast<size_t>(factor * static_cast<double>(ticket.transit_bytes));
    window_bytes_ = factor >= 1 ? std::max(byte_count, window_bytes_)
                                : std::clamp(byte_count, window_bytes_ / 2, window_bytes_);
    window_bytes_ = std::clamp(window_bytes_, kMinWindowBytes, kMaxWindowBytes);
  }
  void reset_size() { window_bytes_ = kMinWindowBytes; }

 private:
  static constexpr size_t kMinWindowBytes = size_t{64} << 10;
  static constexpr size_t kMaxWindowBytes = size_t{32} << 20;
  static constexpr size_t kMinRequestBytes = size_t{256} << 10;

  size_t window_bytes_ = kMinWindowBytes;
  size_t transit_bytes_ = 0;
};

}  // namespace epochstore::client
