#include "protocol/rpc/delivery_window.h"

#include <algorithm>
#include <cmath>

namespace epochstore {
namespace {

// Limits the window to this multiple of what the delivered rate needs, and its change per round.
constexpr double kMaxGain = 2;
// A probe uses this fraction of the window for one round. The latency that remains is the base.
constexpr size_t kProbeDivisor = 4;
constexpr int kMinRoundsPerProbe = 16;
constexpr int kSmoothedRoundCount = 4;
constexpr Duration kMaxBaseLatency = std::chrono::milliseconds(100);
// A faulty cable loses fewer packets than this, and an overflowing queue loses more.
constexpr double kMaxRandomLossFraction = 0.02;
// Per round, the loss limit grows and the peak rate fades by this factor: twofold in about 4 s.
constexpr double kRecoveryFactor = 1 + 1.0 / 128;

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace

DeliveryWindow::DeliveryWindow(Options options, uint64_t seed)
    : options_(options),
      rounds_per_probe_(kMinRoundsPerProbe + static_cast<int>(seed % kMinRoundsPerProbe)),
      loss_limit_bytes_(static_cast<double>(options.max_bytes)) {
  resize(static_cast<double>(options.initial_bytes));
}

size_t DeliveryWindow::get_usable_bytes() const {
  return rounds_until_probe_ == 0 ? byte_count_ / kProbeDivisor : byte_count_;
}

// It does not follow the recent latencies, or slow peers could keep the whole window.
Duration DeliveryWindow::get_overdue_latency() const {
  return 2 * (options_.queue_delay + std::min(min_latency_.value_or(Duration()), kMaxBaseLatency));
}

// On a full link, a probe leaves about a third of the latency, so the target is `queue_delay`.
// If the queue is at the peers instead, the latency stays, and the target grows with each probe.
Duration DeliveryWindow::get_target_latency() const {
  return (options_.queue_delay + 3 * std::min(base_latency_, kMaxBaseLatency)) / 2;
}

void DeliveryWindow::record_delivery(Time now, const Delivery& delivery) {
  if (!round_start_time_) round_start_time_ = delivery.start_time;
  if (now >= *round_start_time_) round_bytes_ += delivery.byte_count;
  min_latency_ = std::min(min_latency_.value_or(delivery.latency), delivery.latency);
  record_retransmissions(now, delivery);
  base_latency_ = std::min(base_latency_, delivery.latency);
  if (delivery.start_time < *round_start_time_) return;
  round_latency_ = std::min(round_latency_, delivery.latency);
  const int latency_count = rounds_until_probe_ == 0 ? 1 : 2;
  if (now - *round_start_time_ >= latency_count * get_target_latency() ||
      (is_starting_ && round_bytes_ >= byte_count_)) {
    finish_round(now);
  }
}

// A queue that is shorter than the target shows only as loss.
void DeliveryWindow::record_retransmissions(Time now, const Delivery& delivery) {
  if (delivery.start_time < loss_end_time_) return;
  excess_retransmitted_bytes_ = std::max(
      0.0, excess_retransmitted_bytes_ + static_cast<double>(delivery.retransmitted_bytes) -
               kMaxRandomLossFraction * static_cast<double>(delivery.byte_count));
  // A single loss can repeat a whole transfer, which is less than this.
  if (excess_retransmitted_bytes_ < static_cast<double>(byte_count_) / 3) return;
  excess_retransmitted_bytes_ = 0;
  const bool is_link_full = bytes_per_second_ > 0.75 * peak_bytes_per_second_;
  if (!is_link_full) return;
  loss_end_time_ = now + get_overdue_latency();
  const double used_bytes = std::min(static_cast<double>(byte_count_),
                                     bytes_per_second_ * convert_to_seconds(get_target_latency()));
  // Up to this size, the window causes no queue.
  const double path_bytes = peak_bytes_per_second_ * convert_to_seconds(*min_latency_);
  loss_limit_bytes_ = std::max({used_bytes * 2 / 3, path_bytes, double{kMinBytes}});
  resize(loss_limit_bytes_);
}

void DeliveryWindow::finish_round(Time now) {
  const double rate =
      static_cast<double>(std::exchange(round_bytes_, 0)) /
      convert_to_seconds(std::max(now - *std::exchange(round_start_time_, now), Duration(1)));
  const Duration latency = std::max(std::exchange(round_latency_, Duration::max()), Duration(1));
  if (rounds_until_probe_ == 0) {
    base_latency_ = latency;
    rounds_until_probe_ = rounds_per_probe_;
    *round_start_time_ += get_target_latency();  // The queue has to fill again.
    return;
  }
  queue_delay_ += (std::min(latency - *min_latency_, options_.queue_delay) - queue_delay_) /
                  kSmoothedRoundCount;
  bytes_per_second_ += (rate - bytes_per_second_) / kSmoothedRoundCount;
  // A rate that the loss limit holds down says nothing about the link.
  if (static_cast<double>(byte_count_ + 1) < loss_limit_bytes_) {
    peak_bytes_per_second_ /= kRecoveryFactor;
  }
  peak_bytes_per_second_ = std::max(peak_bytes_per_second_, bytes_per_second_);
  if (excess_retransmitted_bytes_ == 0) {
    loss_limit_bytes_ =
        std::min(loss_limit_bytes_ * kRecoveryFactor, static_cast<double>(options_.max_bytes));
  }
  if (latency > options_.queue_delay / 3) --rounds_until_probe_;

  const Duration target = get_target_latency();
  // The square root damps the oscillation that the feedback's delay would cause.
  const double factor = std::clamp(std::sqrt(1.0 * target / latency), 1 / kMaxGain, kMaxGain);
  // Without any queue, slow peers may be holding the window, each transfer until it is overdue.
  const double needed_bytes =
      rate * convert_to_seconds(4 * latency < target ? get_overdue_latency() : target);
  const auto byte_count = static_cast<double>(byte_count_);
  resize(std::min(factor * byte_count, std::max(byte_count, kMaxGain * needed_bytes)));
  is_starting_ &= static_cast<double>(byte_count_) >= kMaxGain * byte_count;
}

void DeliveryWindow::resize(double byte_count) {
  byte_count_ = std::max(kMinBytes, static_cast<size_t>(std::min(byte_count, loss_limit_bytes_)));
}

}  // namespace epochstore
