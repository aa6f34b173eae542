#pragma once

#include <array>
#include <deque>
#include <memory>

#include "simulated_runtime/event_queue.h"

namespace epochstore::simulation {

// The defaults are round figures for a virtual machine, not measurements.
struct ProcessorCosts {
  Duration per_handshake = std::chrono::microseconds(100);
  // Frames of one connection and one loop iteration share a system call.
  Duration per_system_call = std::chrono::microseconds(10);
  Duration per_frame = std::chrono::microseconds(3);
  Duration per_copied_byte = std::chrono::nanoseconds(1);
  Duration per_parsed_byte = std::chrono::nanoseconds(20);  // Of a received header.
};

// One core that runs the events of one process in the order of EventLoop, and delays them while it
// is busy.
class SimulatedProcessor : public std::enable_shared_from_this<SimulatedProcessor> {
 public:
  // The phases of a loop iteration, in their order.
  enum Phase : uint8_t { kAccept, kInput, kBulkInput, kTimer, kPhaseCount };

  SimulatedProcessor(EventQueue& queue, const std::shared_ptr<Process>& process,
                     ProcessorCosts costs)
      : queue_(queue), process_(process), costs_(costs) {}

  void enqueue_event(Phase phase, Callback<> callback);
  // Adds to the duration of the running event.
  void add_cost(Duration cost);

  const ProcessorCosts& get_costs() const { return costs_; }
  // The time until the work that was added so far is done.
  Duration get_backlog() const { return std::max(busy_until_ - queue_.get_elapsed(), Duration()); }
  Duration get_total_cost() const { return total_cost_; }
  uint64_t get_iteration() const { return iteration_; }

 private:
  void schedule_next_event();
  void run_next_event();
  void start_next_phase();

  EventQueue& queue_;
  const std::weak_ptr<Process> process_;
  const ProcessorCosts costs_;
  std::array<std::deque<Callback<>>, kPhaseCount> events_;
  Phase phase_ = kTimer;
  size_t remaining_event_count_ = 0;  // In this phase.
  Duration phase_deadline_{};
  Duration busy_until_{};
  Duration total_cost_{};
  uint64_t iteration_ = 1;
  bool is_scheduled_ = false;
};

}  // namespace epochstore::simulation
