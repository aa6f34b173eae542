#include "simulated_runtime/simulated_link.h"

#include <algorithm>

namespace epochstore::simulation {
namespace {

constexpr uint64_t kPacketHeaderBytes = 90;
constexpr Duration kMaxRetransmissionTimeout = std::chrono::seconds(120);
constexpr Duration kReorderDelay = std::chrono::milliseconds(10);

LinkOptions get_link_options(const std::shared_ptr<SimulatedLink>& link) {
  return link ? link->outbound.get_options() : LinkOptions();
}

}  // namespace

Duration LinkQueue::get_transfer_duration(uint64_t byte_count) const {
  return Duration(std::chrono::seconds(1)) * byte_count / options_.bytes_per_second;
}

Duration LinkQueue::add_packet(Duration now, uint64_t byte_count) {
  total_bytes_ += byte_count;
  last_start_time_ = std::max(busy_until_, now);
  busy_until_ = last_start_time_ + get_transfer_duration(byte_count);
  return busy_until_;
}

uint64_t TcpFlow::write_bytes(uint64_t byte_count, Duration delay) {
  schedule_step(delay, [this, byte_count] { sendable_bytes_ += byte_count; });
  return written_bytes_ += byte_count;
}

void TcpFlow::schedule_step(Duration delay, Callback<> step) {
  queue_.schedule(delay, [reference = weak_from_this(), step = std::move(step)]() mutable {
    const std::shared_ptr<TcpFlow> self = reference.lock();
    if (!self) return;
    step();
    self->send_segments();
  });
}

void TcpFlow::send_segments() {
  while (flight_bytes_ < window_bytes_ &&
         (!lost_segments_.empty() || sent_bytes_ < sendable_bytes_)) {
    Segment segment{sent_bytes_, std::min(kSegmentBytes, sendable_bytes_ - sent_bytes_)};
    if (lost_segments_.empty()) {
      sent_bytes_ += segment.byte_count;
    } else {
      segment = lost_segments_.front();
      lost_segments_.pop_front();
      retransmitted_bytes_ += segment.byte_count;
    }
    transmit_segment(segment);
  }
  if (travelling_packet_count_ == 0 && !dropped_segments_.empty()) start_loss_timer();
}

// A packet enters both queues at once, and the slower one determines its arrival.
void TcpFlow::transmit_segment(Segment segment) {
  const Duration now = queue_.get_elapsed();
  const LinkOptions options = get_link_options(source_);
  Random& random = queue_.get_random();
  segment.packet_index = packet_count_++;
  segment.send_time = now;
  flight_bytes_ += segment.byte_count;
  if ((source_ && source_->outbound.is_full(now)) || (target_ && target_->inbound.is_full(now)) ||
      random.generate_bool(options.loss_probability)) {
    dropped_segments_.push_back(segment);
    return;
  }
  const uint64_t packet_bytes = segment.byte_count + kPacketHeaderBytes;
  Duration end_time = std::max(source_ ? source_->outbound.add_packet(now, packet_bytes) : now,
                               target_ ? target_->inbound.add_packet(now, packet_bytes) : now);
  if (random.generate_bool(options.reorder_probability)) end_time += kReorderDelay;
  ++travelling_packet_count_;
  schedule_step(end_time - now + latency_ + options.delay,
                [this, segment] { handle_arrival(segment); });
}

void TcpFlow::handle_arrival(const Segment& segment) {
  schedule_step(latency_ + get_link_options(target_).delay,
                [this, segment] { handle_acknowledgement(segment); });
  if (segment.offset != arrived_bytes_) {
    early_segments_.emplace(segment.offset, segment.byte_count);
    return;
  }
  arrived_bytes_ += segment.byte_count;
  while (const auto next = early_segments_.extract(arrived_bytes_)) arrived_bytes_ += next.mapped();
  on_arrival_();
}

void TcpFlow::handle_acknowledgement(const Segment& segment) {
  if (2 * flight_bytes_ >= window_bytes_) {
    window_bytes_ += window_bytes_ < slow_start_limit_bytes_
                         ? segment.byte_count
                         : segment.byte_count * kSegmentBytes / window_bytes_;
  }
  flight_bytes_ -= segment.byte_count;
  --travelling_packet_count_;
  ++acknowledgement_count_;
  is_timer_running_ = false;
  can_probe_ = true;
  round_trip_time_ = queue_.get_elapsed() - segment.send_time;
  retransmission_timeout_ = kMinRetransmissionTimeout + round_trip_time_;
  detect_losses(segment.packet_index);
}

void TcpFlow::detect_losses(uint64_t packet_index) {
  for (; !dropped_segments_.empty() && dropped_segments_.front().packet_index < packet_index;
       dropped_segments_.pop_front()) {
    const Segment& segment = dropped_segments_.front();
    if (segment.packet_index >= recovery_packet_index_) {
      window_bytes_ = slow_start_limit_bytes_ = std::max(window_bytes_ / 2, 2 * kSegmentBytes);
      recovery_packet_index_ = packet_count_;
    }
    flight_bytes_ -= segment.byte_count;
    lost_segments_.push_back(segment);
  }
}

void TcpFlow::start_loss_timer() {
  if (std::exchange(is_timer_running_, true)) return;
  const bool is_probe = std::exchange(can_probe_, false) && dropped_segments_.size() > 1;
  const Duration timeout = is_probe ? 2 * (round_trip_time_ + latency_) : retransmission_timeout_;
  // The kernel's timer wheel delays a timer by up to an eighth.
  const Duration jitter = queue_.get_random().generate_duration({}, timeout / 8);
  schedule_step(timeout + jitter, [this, is_probe, initial_count = acknowledgement_count_] {
    if (acknowledgement_count_ != initial_count) return;
    is_timer_running_ = false;
    if (is_probe) {
      const Segment segment = dropped_segments_.back();
      dropped_segments_.pop_back();
      flight_bytes_ -= segment.byte_count;
      retransmitted_bytes_ += segment.byte_count;
      transmit_segment(segment);
      return;
    }
    detect_losses(packet_count_);
    window_bytes_ = kSegmentBytes;
    retransmission_timeout_ = std::min(2 * retransmission_timeout_, kMaxRetransmissionTimeout);
  });
}

}  // namespace epochstore::simulation
