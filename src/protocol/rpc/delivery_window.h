#pragma once

#include <algorithm>
#include <optional>

#include "runtime/runtime.h"

namespace epochstore {

// Many senders that transmit at once overflow the queue of a shared link, and TCP cannot prevent it
// because each connection carries too little. This class sizes the sum of their transfers, so that
// the link has a short queue at any rate.
//
// The link's queue delays every transfer, while a slow or lossy peer delays only its own. The
// window therefore follows the lowest latency of each round. Busy hosts or switches can delay every
// transfer too, but then the link falls below its peak rate. See journal/design/link-scheduler.md.
class DeliveryWindow {
 public:
  static constexpr size_t kMinBytes = size_t{64} << 10;

  struct Options {
    Duration queue_delay{};  // A full link keeps a queue of this length, and at most twice as much.
    size_t initial_bytes = kMinBytes;
    size_t max_bytes = 0;
  };
  struct Delivery {
    Time start_time;  // When the transfer was permitted.
    Duration latency{};
    size_t byte_count = 0;
  };

  explicit DeliveryWindow(Options options);

  void record_delivery(Time now, const Delivery& delivery);
  void record_retransmissions(Time now, size_t byte_count);
  // Bytes that took the link without a permit.
  void record_unscheduled_bytes(size_t byte_count) { round_bytes_ += byte_count; }

  size_t get_bytes() const { return byte_count_; }
  double get_peak_bytes_per_second() const { return peak_bytes_per_second_; }
  // The part of the window that a full link needs if its peers answer at once.
  size_t get_nominal_bytes() const;
  // A transfer that takes longer is held up by its peer or by a retransmission timeout.
  Duration get_overdue_latency() const;
  // By how much every transfer of the last few rounds was later than the fastest one ever, up to
  // Options::queue_delay.
  Duration get_queue_delay() const { return queue_delay_; }
  // Of the last round's transfers. Duration::max() before the first round has ended.
  Duration get_lowest_latency() const { return last_round_latency_; }

 private:
  Duration get_target_latency() const;
  bool is_link_full() const;
  double get_recovery_factor() const;
  double get_path_bytes() const;  // Requires a delivery.
  void finish_round(Time now);
  void update_queue_delay(Duration latency);
  // `rate` and `latency` are those of the round that has ended.
  double compute_growth_factor(double rate, Duration latency) const;
  void set_loss_limit(double byte_count);
  void resize(double byte_count);

  const Options options_;
  size_t byte_count_ = 0;
  double loss_limit_bytes_;  // The window at which the link's queue does not overflow.
  double excess_retransmitted_bytes_ = 0;
  Time loss_end_time_ = Time::min();  // Earlier reports belong to the last overflow.
  double bytes_per_second_ = 0;       // Smoothed over a few rounds.
  double peak_bytes_per_second_ = 0;
  Duration base_latency_ = Duration::max();  // The part that this window does not cause.
  std::optional<Duration> min_latency_;
  Duration queue_delay_{};
  // The lowest latency and the transfers since the last update of `queue_delay_`.
  Duration sample_latency_ = Duration::max();
  int sample_transfer_count_ = 0;
  bool is_starting_ = true;  // Every round has had the largest growth, so rounds end early.

  Duration last_round_latency_ = Duration::max();
  std::optional<Time> round_start_time_;
  size_t round_bytes_ = 0;
  Duration round_latency_ = Duration::max();  // Of the transfers that started in the round.
};

}  // namespace epochstore
