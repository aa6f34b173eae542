#include "protocol/rpc/delivery_window.h"

#include <algorithm>
#include <cmath>

namespace epochstore {
namespace {

// Limits the window to this multiple of what the delivered rate needs, and its change per round.
constexpr double kMaxGain = 2;
constexpr int kSmoothedRoundCount = 4;
constexpr Duration kMaxBaseLatency = std::chrono::milliseconds(100);
// A faulty cable loses fewer packets than this, and an overflowing queue loses more.
constexpr double kMaxRandomLossFraction = 0.02;
// Per round, the loss limit grows and the peak rate decays by this factor: twofold in about 4 s.
constexpr double kRecoveryFactor = 1 + 1.0 / 128;

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace

DeliveryWindow::DeliveryWindow(Options options)
    : options_(options), loss_limit_bytes_(static_cast<double>(options.max_bytes)) {
  resize(static_cast<double>(options.initial_bytes));
}

// It does not follow the recent latencies, or slow peers could keep the whole window.
Duration DeliveryWindow::get_overdue_latency() const {
  return 2 * (options_.queue_delay + std::min(min_latency_.value_or(Duration()), kMaxBaseLatency));
}

// A transfer over a long path spends further round trips in slow start or on retransmissions.
Duration DeliveryWindow::get_target_latency() const {
  return options_.queue_delay * 2 / 3 + std::min(base_latency_, kMaxBaseLatency) * 3 / 2;
}

void DeliveryWindow::record_delivery(Time now, const Delivery& delivery) {
  if (!round_start_time_) round_start_time_ = delivery.start_time;
  round_bytes_ += delivery.byte_count;
  min_latency_ = std::min(min_latency_.value_or(delivery.latency), delivery.latency);
  // A link that holds a long queue evidently does not overflow, so more of its loss is random.
  const double random_loss_fraction =
      kMaxRandomLossFraction * std::clamp(2.0 * queue_delay_ / options_.queue_delay, 0.1, 1.0);
  excess_retransmitted_bytes_ -= std::min(
      excess_retransmitted_bytes_, random_loss_fraction * static_cast<double>(delivery.byte_count));
  base_latency_ = std::min(base_latency_, delivery.latency);
  if (delivery.start_time < *round_start_time_) return;
  round_latency_ = std::min(round_latency_, delivery.latency);
  if (now - *round_start_time_ >= 2 * get_target_latency() ||
      (is_starting_ && round_bytes_ >= byte_count_)) {
    finish_round(now);
  }
}

// A queue that is shorter than the target shows only as loss.
void DeliveryWindow::record_retransmissions(Time now, size_t byte_count) {
  if (now < loss_end_time_ || !min_latency_) return;
  excess_retransmitted_bytes_ += static_cast<double>(byte_count);
  // A random loss can repeat a whole transfer or an offloaded packet of 64 KiB, but rarely three.
  if (excess_retransmitted_bytes_ < static_cast<double>(std::min(byte_count_ / 2, 2 * kMinBytes)))
    return;
  excess_retransmitted_bytes_ = 0;
  if (!is_link_full()) return;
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
  // The smallest window causes no queue, so the latency then belongs to the path or the peers. A
  // higher base is accepted only then, or the window's own queue would raise it without bound.
  if (byte_count_ == kMinBytes) base_latency_ = latency;
  queue_delay_ += (std::min(latency - *min_latency_, options_.queue_delay) - queue_delay_) /
                  kSmoothedRoundCount;
  bytes_per_second_ += (rate - bytes_per_second_) / kSmoothedRoundCount;
  // Only a queue shows that the link has become slower.
  if (latency > get_target_latency()) peak_bytes_per_second_ /= kRecoveryFactor;
  peak_bytes_per_second_ = std::max(peak_bytes_per_second_, bytes_per_second_);
  if (excess_retransmitted_bytes_ == 0) {
    const double growth = is_link_full() ? kRecoveryFactor : std::pow(kRecoveryFactor, 8);
    loss_limit_bytes_ =
        std::min(loss_limit_bytes_ * growth, static_cast<double>(options_.max_bytes));
  }

  const Duration target = get_target_latency();
  // The square root damps the oscillation that the feedback's delay would cause.
  const double factor = std::clamp(std::sqrt(1.0 * target / latency), 1 / kMaxGain, kMaxGain);
  const double usual_rate = is_starting_ ? rate : bytes_per_second_;
  double needed_bytes = kMaxGain * usual_rate * convert_to_seconds(target);
  // Without any queue, slow peers may be holding the window, each transfer until it is overdue.
  if (4 * latency < target) {
    needed_bytes = usual_rate * convert_to_seconds(get_overdue_latency()) + kMinBytes;
  }
  const auto byte_count = static_cast<double>(byte_count_);
  resize(std::min(factor * byte_count, std::max(byte_count, needed_bytes)));
  is_starting_ &= static_cast<double>(byte_count_) >= kMaxGain * byte_count;
}

void DeliveryWindow::resize(double byte_count) {
  // A node that is short of CPU has a high latency too, and smaller transfers would cost it more.
  byte_count =
      std::max(byte_count, peak_bytes_per_second_ * convert_to_seconds(options_.queue_delay));
  byte_count_ = std::max(kMinBytes, static_cast<size_t>(std::min(byte_count, loss_limit_bytes_)));
}

}  // namespace epochstore
