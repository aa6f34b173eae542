#pragma once

#include <array>
#include <list>
#include <map>

#include "protocol/rpc/delivery_window.h"

namespace epochstore {

enum class TrafficClass : uint8_t {
  kClient,      // Writes, and replies to reads.
  kUrgent,      // Fetches from peers that a commit waits for.
  kBackground,  // Other fetches from peers.
};

// Admits transfers to one direction of a link, so that the bytes in transit fit a DeliveryWindow.
// The classes share the link by weight, the jobs of a class equally, and so do the flows of a job.
// An overdue transfer leaves the window, so a slow or stalled peer leaves its share to the others.
//
// Waiters resume from the event loop, each flow's in order. The scheduler outlives its permits.
class LinkScheduler {
  static constexpr size_t kClassCount = 3;
  struct Transfer {
    size_t class_index = 0;
    size_t byte_count = 0;
    size_t charged_bytes = 0;
    uint64_t byte_cost = 0;  // That of its class at the start.
    Time start_time;
    Time due_time;
    bool is_overdue = false;
  };

 public:
  // This many transfers of get_transfer_bytes() fill the window. A flow that keeps as many requests
  // pending can use the whole link, and its later packets reveal a loss without a timeout.
  static constexpr size_t kTransfersPerWindow = 4;
  // Smaller frames cost more CPU per byte.
  static constexpr size_t kMinTransferBytes = size_t{16} << 10;
  // Up to this size, a reply occupies the link about as long as its confirmation would.
  static constexpr size_t kMaxUnscheduledBytes = 1024;
  // What heartbeats and small reads wait on a node's full link; up to twice as long under jitter.
  static constexpr Duration kNodeQueueDelay = std::chrono::milliseconds(24);
  // The same for a client host. Its latencies include the servers' queues, so a lower value would
  // hold its frames back although its link is not the limit.
  static constexpr Duration kClientQueueDelay = 3 * kNodeQueueDelay;

  // While the classes compete, a background byte counts as this many of the others.
  static constexpr uint64_t kBackgroundCost = 9;

  // The state of one peer or stream. It may end before its requests do.
  struct Flow {
    // Its transfers can be much larger than get_transfer_bytes(), and get more time if they are.
    bool has_large_transfers = false;
    std::array<uint64_t, kClassCount> next_tags{};
    uint64_t requested_bytes = 0;  // Raised so that it is never far behind the leading flow's.
    uint64_t job_id = 0;

    // Requests that still wait under the previous id can resume after later ones.
    void set_job(uint64_t id) {
      if (std::exchange(job_id, id) != id) next_tags = {};
    }
  };

  // Counts a transfer as in transit until its delivery, or until the permit's destruction.
  class Permit {
   public:
    Permit(LinkScheduler& scheduler, std::list<Transfer>::iterator transfer)
        : scheduler_(&scheduler), transfer_(transfer) {}
    Permit(Permit&& other) noexcept
        : scheduler_(std::exchange(other.scheduler_, nullptr)), transfer_(other.transfer_) {}
    Permit& operator=(Permit&&) = delete;
    ~Permit() {
      if (scheduler_ != nullptr) scheduler_->end_transfer(transfer_);
    }

    Time get_start_time() const { return transfer_->start_time; }
    // Ends the permit. Returns the latency.
    Duration record_delivery(size_t byte_count);

   private:
    LinkScheduler* scheduler_;
    std::list<Transfer>::iterator transfer_;
  };

  LinkScheduler(Runtime& runtime, DeliveryWindow::Options options)
      : runtime_(runtime), window_(options) {}

  Completion<Permit> acquire_permit(Flow& flow, TrafficClass traffic_class, size_t byte_count);
  // Well below the link's rate, a transfer needs no permit, which saves its confirmation.
  bool try_bypass(size_t byte_count);
  // What a sender on this link has reported.
  void record_retransmissions(size_t byte_count);
  // `traffic_class` gets permits only while it has less than `byte_count` in transit.
  void set_transit_limit(TrafficClass traffic_class, size_t byte_count);
  void set_background_cost(uint64_t cost) { background_cost_ = cost; }

  // The size into which senders should divide their data.
  size_t get_transfer_bytes() const {
    return std::max(kMinTransferBytes, window_.get_nominal_bytes() / kTransfersPerWindow);
  }
  size_t get_window_bytes() const { return window_.get_bytes(); }
  // What the link carries in `duration` at the highest rate that it has reached.
  uint64_t estimate_capacity_bytes(std::chrono::duration<double> duration) const {
    return window_.get_bytes() +
           static_cast<uint64_t>(window_.get_peak_bytes_per_second() * duration.count());
  }
  size_t get_queued_bytes() const { return queued_bytes_; }
  bool has_client_transfers() const {
    return classes_[static_cast<size_t>(TrafficClass::kClient)].transit_bytes != 0;
  }
  // Whether a transfer of `traffic_class` waits or is in transit.
  bool is_active(TrafficClass traffic_class) const {
    const ClassState& state = classes_[static_cast<size_t>(traffic_class)];
    return state.transit_bytes != 0 || !state.jobs.empty();
  }
  // What all of the last transfers waited, on this link or at all peers alike.
  Duration get_queue_delay() const { return window_.get_queue_delay(); }
  Duration get_lowest_latency() const { return window_.get_lowest_latency(); }
  // The total time during which the flows have offered more than the link carried.
  Duration get_backlog_time() const;

 private:
  struct Waiter {
    size_t byte_count = 0;
    bool is_large = false;
    Callback<Permit> on_permit;
  };
  struct JobQueue {
    // Start-time fair queueing: a tag is that of its flow's previous transfer plus that one's size.
    std::multimap<uint64_t, Waiter> waiters;
    uint64_t admitted_tag = 0;
    uint64_t job_tag = 0;  // The same among the jobs.
    uint64_t admitted_bytes = 0;
  };
  struct ClassState {
    // Removes the next waiter, and returns it with its tag. `jobs` is not empty.
    std::pair<uint64_t, Waiter> take_waiter();

    std::map<uint64_t, JobQueue> jobs;  // By id. Empty unless one of them has a waiter.
    uint64_t admitted_tag = 0;          // The highest of any job.
    uint64_t admitted_job_tag = 0;
    uint64_t class_tag = 0;  // The same among the classes, with sizes multiplied by their cost.
    size_t transit_bytes = 0;
    size_t max_transit_bytes = SIZE_MAX;
  };

  size_t count_transit_bytes() const;
  bool can_start(const ClassState& state) const;
  Permit start_transfer(size_t class_index, uint64_t tag, size_t byte_count, bool is_large);
  void end_transfer(std::list<Transfer>::iterator transfer);
  // The latency that a transfer of its charged size would have had.
  Duration get_scaled_latency(const Transfer& transfer) const;
  void release_overdue_transfers();
  void schedule_admission();
  void admit_waiters();
  void update_backlog();

  Runtime& runtime_;
  DeliveryWindow window_;
  std::array<ClassState, kClassCount> classes_;
  uint64_t background_cost_ = kBackgroundCost;
  uint64_t admitted_class_tag_ = 0;
  uint64_t leading_bytes_ = 0;  // The highest Flow::requested_bytes.
  std::list<Transfer> transfers_;
  std::list<Transfer> overdue_transfers_;
  size_t waiter_count_ = 0;
  size_t queued_bytes_ = 0;
  std::unique_ptr<Timer> admission_timer_;
  std::unique_ptr<Timer> overdue_timer_;
  Time bypass_end_time_ = Time::min();
  size_t bypassed_bytes_ = 0;  // In the period that ends at `bypass_end_time_`.
  Duration backlog_time_{};    // Before `backlog_start_time_`.
  std::optional<Time> backlog_start_time_;
};

}  // namespace epochstore
