#include "simulated_runtime/simulated_link.h"

#include <algorithm>

namespace epochstore::simulation {
namespace {

constexpr uint64_t kPacketHeaderBytes = 90;
constexpr Duration kMaxRetransmissionTimeout = std::chrono::seconds(120);

}  // namespace

Duration LinkQueue::get_transfer_duration(uint64_t byte_count) const {
  return Duration(std::chrono::seconds(1)) * byte_count / options_.bytes_per_second;
}

Duration LinkQueue::add_packet(Duration now, uint64_t byte_count) {
  total_bytes_ += byte_count;
  busy_until_ = std::max(busy_until_, now) + get_transfer_duration(byte_count);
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

// A packet enters both queues at once, and the slower one determines its arrival.
void TcpFlow::send_segments() {
  const Duration now = queue_.get_elapsed();
  while (!is_awaiting_timeout_ && sent_bytes_ < sendable_bytes_ &&
         sent_bytes_ - arrived_bytes_ < window_bytes_) {
    if ((source_ && source_->outbound.is_full(now)) || (target_ && target_->inbound.is_full(now))) {
      handle_loss();
      return;
    }
    const uint64_t byte_count = std::min(kSegmentBytes, sendable_bytes_ - sent_bytes_);
    const uint64_t packet_bytes = byte_count + kPacketHeaderBytes;
    const Duration end_time =
        std::max(source_ ? source_->outbound.add_packet(now, packet_bytes) : now,
                 target_ ? target_->inbound.add_packet(now, packet_bytes) : now);
    sent_bytes_ += byte_count;
    schedule_step(end_time - now + latency_, [this, byte_count] { handle_arrival(byte_count); });
  }
}

void TcpFlow::handle_loss() {
  ++loss_count_;
  if (arrived_bytes_ >= recovery_offset_) {
    window_bytes_ = slow_start_limit_bytes_ = std::max(window_bytes_ / 2, 2 * kSegmentBytes);
    recovery_offset_ = sent_bytes_;
  }
  if (sent_bytes_ != arrived_bytes_) return;
  window_bytes_ = kSegmentBytes;
  is_awaiting_timeout_ = true;
  // The kernel's timer wheel delays a timer by up to an eighth.
  const Duration jitter = queue_.get_random().generate_duration({}, retransmission_timeout_ / 8);
  schedule_step(retransmission_timeout_ + jitter, [this] { is_awaiting_timeout_ = false; });
  retransmission_timeout_ = std::min(2 * retransmission_timeout_, kMaxRetransmissionTimeout);
}

void TcpFlow::handle_arrival(uint64_t byte_count) {
  if (sent_bytes_ - arrived_bytes_ >= window_bytes_) {
    window_bytes_ += window_bytes_ < slow_start_limit_bytes_
                         ? byte_count
                         : byte_count * kSegmentBytes / window_bytes_;
  }
  arrived_bytes_ += byte_count;
  retransmission_timeout_ = kMinRetransmissionTimeout;
  on_arrival_();
}

}  // namespace epochstore::simulation
