#include "protocol/rpc/delivery_window.h"

#include <algorithm>
#include <cmath>

namespace epochstore {
namespace {

// Limits the window's change per round.
constexpr double kMaxGain = 2;
// Averages move by this fraction of their distance to a new sample.
constexpr double kSampleWeight = 0.25;
// Below this fraction of the peak rate, the window grows. Noise raises the peak by a few percent.
constexpr double kMinRateFraction = 0.96;
// Below this fraction of the peak rate, the link's queue is not the cause of a loss.
constexpr double kFullRateFraction = 0.75;

// The target latency is this fraction of Options::queue_delay, plus some round trips of the path: a
// transfer spends more than one on it, in slow start or on retransmissions.
constexpr double kTargetQueueFraction = 2.0 / 3;
constexpr double kTargetRoundTripCount = 1.5;
// A round lasts this many target latencies, so that it sees the effect of the last change.
constexpr int kRoundLatencyCount = 2;
// A transfer is overdue after this multiple of Options::queue_delay and the path's latency.
constexpr int kOverdueFactor = 2;
constexpr Duration kMaxBaseLatency = std::chrono::milliseconds(100);
// A sender that starts on a busy link has never seen it without a queue, so any latency above this
// counts as one.
constexpr Duration kMaxIdleLatency = std::chrono::milliseconds(10);
// Among fewer transfers, the lowest latency often contains a peer's own delay.
constexpr int kMinSampleTransferCount = 8;

// A faulty cable loses fewer packets than the maximum, and an overflowing queue loses more. A link
// that holds a long queue evidently does not overflow, so the tolerance grows with the queue.
constexpr double kMinRandomLossFraction = 0.002;
constexpr double kMaxRandomLossFraction = 0.02;
// A random loss can repeat a whole transfer or an offloaded packet of 64 KiB, but rarely three.
constexpr size_t kMaxRandomLossBytes = size_t{128} << 10;
constexpr double kLossDecreaseFactor = 2.0 / 3;
// Up to this multiple of the bytes on the path, a window causes no queue, because the link is busy
// with one of its four transfers.
constexpr double kPathWindowFactor = 4.0 / 3;
// The growth of the loss limit per round: twofold in about 12 s, 3 s and 0.4 s. Every overflow can
// cost a sender several timeouts, so the limit grows slowly while the link has little to gain.
constexpr double kPeakRateRecoveryFactor = 1 + 1.0 / 512;
constexpr double kFullLinkRecoveryFactor = 1 + 1.0 / 128;
constexpr double kIdleLinkRecoveryFactor = 1 + 1.0 / 16;

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

DeliveryWindow::DeliveryWindow(Options options)
    : options_(options), loss_limit_bytes_(static_cast<double>(options.max_bytes)) {
  resize(static_cast<double>(options.initial_bytes));
}

size_t DeliveryWindow::get_nominal_bytes() const {
  if (is_starting_) return byte_count_;
  const double seconds = convert_to_seconds(get_target_latency()) / kTargetQueueFraction;
  return std::clamp(static_cast<size_t>(peak_bytes_per_second_ * seconds), kMinBytes, byte_count_);
}

// It does not follow the recent latencies, or slow peers could keep the whole window.
Duration DeliveryWindow::get_overdue_latency() const {
  return kOverdueFactor *
         (options_.queue_delay + std::min(min_latency_.value_or(Duration()), kMaxBaseLatency));
}

Duration DeliveryWindow::get_target_latency() const {
  return scale_duration(options_.queue_delay, kTargetQueueFraction) +
         scale_duration(std::min(base_latency_, kMaxBaseLatency), kTargetRoundTripCount);
}

bool DeliveryWindow::is_link_full() const {
  return bytes_per_second_ > kFullRateFraction * peak_bytes_per_second_;
}

double DeliveryWindow::get_recovery_factor() const {
  if (!is_link_full()) return kIdleLinkRecoveryFactor;
  // Near the path's capacity, the window itself may be what limits the peak rate.
  const bool has_reached_link_rate =
      bytes_per_second_ > kMinRateFraction * peak_bytes_per_second_ &&
      loss_limit_bytes_ > kMaxGain * get_path_bytes();
  return has_reached_link_rate ? kPeakRateRecoveryFactor : kFullLinkRecoveryFactor;
}

double DeliveryWindow::get_path_bytes() const {
  return kPathWindowFactor * peak_bytes_per_second_ * convert_to_seconds(*min_latency_);
}

void DeliveryWindow::record_delivery(Time now, const Delivery& delivery) {
  if (!round_start_time_) round_start_time_ = delivery.start_time;
  round_bytes_ += delivery.byte_count;
  min_latency_ = std::min(min_latency_.value_or(delivery.latency), delivery.latency);
  // The tolerance is at its maximum from half of Options::queue_delay on.
  const double random_loss_fraction =
      std::clamp(kMaxRandomLossFraction * queue_delay_ / (options_.queue_delay / 2),
                 kMinRandomLossFraction, kMaxRandomLossFraction);
  excess_retransmitted_bytes_ -= std::min(
      excess_retransmitted_bytes_, random_loss_fraction * static_cast<double>(delivery.byte_count));
  base_latency_ = std::min(base_latency_, delivery.latency);
  if (delivery.start_time < *round_start_time_) return;
  round_latency_ = std::min(round_latency_, delivery.latency);
  ++sample_transfer_count_;
  if (now - *round_start_time_ >= kRoundLatencyCount * get_target_latency() ||
      (is_starting_ && round_bytes_ >= byte_count_)) {
    finish_round(now);
  }
}

// A queue that is shorter than the target shows only as loss.
void DeliveryWindow::record_retransmissions(Time now, size_t byte_count) {
  if (now < loss_end_time_ || !min_latency_) return;
  excess_retransmitted_bytes_ += static_cast<double>(byte_count);
  const size_t tolerated_bytes = std::min(byte_count_ / 2, kMaxRandomLossBytes);
  if (excess_retransmitted_bytes_ < static_cast<double>(tolerated_bytes)) return;
  excess_retransmitted_bytes_ = 0;
  if (!is_link_full()) return;
  loss_end_time_ = now + get_overdue_latency();
  const double used_bytes = std::min(static_cast<double>(byte_count_),
                                     bytes_per_second_ * convert_to_seconds(get_target_latency()));
  set_loss_limit(used_bytes * kLossDecreaseFactor);
  resize(loss_limit_bytes_);
}

void DeliveryWindow::set_loss_limit(double byte_count) {
  loss_limit_bytes_ = std::min(std::max({byte_count, get_path_bytes(), double{kMinBytes}}),
                               static_cast<double>(options_.max_bytes));
}

void DeliveryWindow::finish_round(Time now) {
  const Duration duration = std::max(now - *std::exchange(round_start_time_, now), Duration(1));
  const bool has_ended_early = duration < kRoundLatencyCount * get_target_latency();
  const double rate =
      static_cast<double>(std::exchange(round_bytes_, 0)) / convert_to_seconds(duration);
  const Duration latency = std::max(std::exchange(round_latency_, Duration::max()), Duration(1));
  // The smallest window causes no queue, so the latency then belongs to the path or the peers. A
  // higher base is accepted only then, or the window's own queue would raise it without bound.
  if (byte_count_ == kMinBytes) base_latency_ = latency;
  last_round_latency_ = latency;
  update_queue_delay(latency);
  bytes_per_second_ += (rate - bytes_per_second_) * kSampleWeight;
  // A short burst can exceed the link's rate, and a peak that is never reached again hides losses.
  if (!has_ended_early) {
    peak_bytes_per_second_ = std::max(peak_bytes_per_second_, std::min(rate, bytes_per_second_));
  }
  // The link has become slower only if even the longest queue does not restore its rate.
  if (latency > get_overdue_latency()) {
    peak_bytes_per_second_ -=
        std::max(peak_bytes_per_second_ - bytes_per_second_, 0.0) * kSampleWeight;
  }
  if (excess_retransmitted_bytes_ == 0) set_loss_limit(loss_limit_bytes_ * get_recovery_factor());

  // The round cannot have used more, even if slow peers held every transfer until it was overdue.
  const double usable_bytes = rate * convert_to_seconds(get_overdue_latency()) + kMinBytes;
  const auto byte_count = static_cast<double>(byte_count_);
  resize(std::min(compute_growth_factor(rate, latency) * byte_count,
                  std::max(byte_count, usable_bytes)));
  is_starting_ &= static_cast<double>(byte_count_) >= kMaxGain * byte_count;
}

void DeliveryWindow::update_queue_delay(Duration latency) {
  sample_latency_ = std::min(sample_latency_, latency);
  if (sample_transfer_count_ < kMinSampleTransferCount) return;
  sample_transfer_count_ = 0;
  const Duration delay =
      std::exchange(sample_latency_, Duration::max()) - std::min(*min_latency_, kMaxIdleLatency);
  queue_delay_ +=
      scale_duration(std::min(delay, options_.queue_delay) - queue_delay_, kSampleWeight);
}

double DeliveryWindow::compute_growth_factor(double rate, Duration latency) const {
  double factor = 1.0 * get_target_latency() / latency;
  // A link below its peak rate has no queue, whatever delays the transfers.
  if (latency <= get_overdue_latency() && rate > 0) {
    factor = std::max(factor, kMinRateFraction * peak_bytes_per_second_ / rate);
  }
  // The square root damps the oscillation that the feedback's delay would cause.
  return std::clamp(std::sqrt(factor), 1 / kMaxGain, kMaxGain);
}

void DeliveryWindow::resize(double byte_count) {
  // A node that is short of CPU has a high latency too, and smaller transfers would cost it more.
  byte_count =
      std::max(byte_count, peak_bytes_per_second_ * convert_to_seconds(options_.queue_delay));
  byte_count_ = std::max(kMinBytes, static_cast<size_t>(std::min(byte_count, loss_limit_bytes_)));
}

}  // namespace epochstore
