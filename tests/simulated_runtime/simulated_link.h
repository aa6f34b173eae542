#pragma once

#include <deque>
#include <map>
#include <memory>

#include "simulated_runtime/event_queue.h"

namespace epochstore::simulation {

struct LinkOptions {
  uint64_t bytes_per_second = 0;
  uint64_t queue_bytes = 0;  // A packet that finds this much waiting is dropped.
  // These three apply to the packets that the machine sends.
  double loss_probability = 0;
  double reorder_probability = 0;  // Such a packet arrives 10 ms late.
  Duration delay{};
};

// One direction of a link: a first-in, first-out queue that drains at a fixed rate.
class LinkQueue {
 public:
  explicit LinkQueue(LinkOptions options) : options_(options) {}

  bool is_full(Duration now) const {
    return busy_until_ - now >= get_transfer_duration(options_.queue_bytes);
  }
  // Whether a packet waits behind the one that is being sent.
  bool has_backlog(Duration now) const { return last_start_time_ > now; }
  // Returns the time at which the packet has left the queue.
  Duration add_packet(Duration now, uint64_t byte_count);
  uint64_t get_total_bytes() const { return total_bytes_; }
  const LinkOptions& get_options() const { return options_; }

 private:
  Duration get_transfer_duration(uint64_t byte_count) const;

  LinkOptions options_;
  Duration last_start_time_{};
  Duration busy_until_{};
  uint64_t total_bytes_ = 0;
};

// A machine's network link. All nodes of the machine share it.
struct SimulatedLink {
  explicit SimulatedLink(LinkOptions options) : outbound(options), inbound(options) {}

  LinkQueue outbound;
  LinkQueue inbound;
};

// The timing of one direction of a TCP connection, as in Linux with Reno: slow start, a halved
// window after a loss, and three ways to detect a loss. A later packet's acknowledgement reveals
// it; otherwise a tail loss probe does, if several packets are missing; otherwise a retransmission
// timeout with exponential backoff. Acknowledgements are never lost, and take no link capacity.
class TcpFlow : public std::enable_shared_from_this<TcpFlow> {
 public:
  // A null link is unlimited. `on_arrival` runs whenever get_arrived_bytes() has grown.
  TcpFlow(EventQueue& queue, std::shared_ptr<SimulatedLink> source,
          std::shared_ptr<SimulatedLink> target, Duration latency, Callback<> on_arrival)
      : queue_(queue),
        source_(std::move(source)),
        target_(std::move(target)),
        latency_(latency),
        on_arrival_(std::move(on_arrival)) {}

  // Starts to send the bytes after `delay`. Returns the stream offset of their end.
  uint64_t write_bytes(uint64_t byte_count, Duration delay);
  uint64_t get_arrived_bytes() const { return arrived_bytes_; }
  uint64_t get_retransmitted_bytes() const { return retransmitted_bytes_; }

 private:
  static constexpr uint64_t kSegmentBytes = 8900;
  static constexpr Duration kMinRetransmissionTimeout = std::chrono::milliseconds(200);

  struct Segment {
    uint64_t offset = 0;
    uint64_t byte_count = 0;
    uint64_t packet_index = 0;  // Of its latest transmission.
    Duration send_time{};
  };

  void schedule_step(Duration delay, Callback<> step);
  void send_segments();
  void transmit_segment(Segment segment);
  void handle_arrival(const Segment& segment);
  void handle_acknowledgement(const Segment& segment);
  // Queues the dropped segments that were sent before `packet_index` for retransmission.
  void detect_losses(uint64_t packet_index);
  void start_loss_timer();

  EventQueue& queue_;
  const std::shared_ptr<SimulatedLink> source_;
  const std::shared_ptr<SimulatedLink> target_;
  const Duration latency_;
  Callback<> on_arrival_;
  // Stream offsets, in descending order.
  uint64_t written_bytes_ = 0;
  uint64_t sendable_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t arrived_bytes_ = 0;
  std::map<uint64_t, uint64_t> early_segments_;  // Sizes by offset, above `arrived_bytes_`.

  std::deque<Segment> dropped_segments_;  // The sender has not detected their loss.
  std::deque<Segment> lost_segments_;     // They await retransmission.
  uint64_t flight_bytes_ = 0;             // Includes `dropped_segments_`.
  uint64_t travelling_packet_count_ = 0;  // Neither dropped nor acknowledged.
  uint64_t packet_count_ = 0;
  uint64_t window_bytes_ = 10 * kSegmentBytes;
  uint64_t slow_start_limit_bytes_ = UINT64_MAX;
  uint64_t recovery_packet_index_ = 0;  // Losses of earlier packets reduce the window only once.
  Duration round_trip_time_{};
  Duration retransmission_timeout_ = kMinRetransmissionTimeout;
  bool can_probe_ = true;
  bool is_timer_running_ = false;
  uint64_t acknowledgement_count_ = 0;  // A change cancels the timer.
  uint64_t retransmitted_bytes_ = 0;
};

}  // namespace epochstore::simulation
