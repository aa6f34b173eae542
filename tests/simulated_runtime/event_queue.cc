#include "simulated_runtime/event_queue.h"

#include <algorithm>
#include <functional>

#include "common/error.h"

namespace epochstore::simulation {
namespace {

// More events than this at one instant indicate a loop of zero-delay timers.
constexpr uint64_t kMaxEventsPerInstant = 5'000'000;
constexpr Duration kMaxDelay = Duration::max() / 2;

}  // namespace

void EventQueue::schedule(std::shared_ptr<Process> process, Duration delay, Callback<> callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const size_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index] = {std::move(process), std::move(callback)};
  heap_.push_back({elapsed_ + std::clamp(delay, {}, kMaxDelay), next_sequence_++, slot_index});
  std::ranges::push_heap(heap_, std::greater());
}

bool EventQueue::run_next_event(Duration deadline) {
  if (heap_.empty() || heap_.front().due_time > deadline) {
    elapsed_ = std::max(elapsed_, deadline);
    return false;
  }
  std::ranges::pop_heap(heap_, std::greater());
  const HeapEntry entry = heap_.back();
  heap_.pop_back();
  Event event = std::exchange(slots_[entry.slot_index], {});
  free_slot_indexes_.push_back(entry.slot_index);

  if (entry.due_time != elapsed_) event_count_at_current_time_ = 0;
  EPOCHSTORE_CHECK(++event_count_at_current_time_ < kMaxEventsPerInstant);
  elapsed_ = entry.due_time;
  ++event_count_;
  add_to_trace(elapsed_.count());

  if (event.process && !event.process->is_alive) return true;
  if (event.process && event.process->is_paused) {
    event.process->deferred_callbacks.push_back(std::move(event.callback));
  } else if (event_runner_) {
    event_runner_(event.callback);
  } else {
    event.callback();
  }
  return true;
}

void EventQueue::drop_events() {
  // The destructor of a callback may schedule further events.
  while (!slots_.empty()) {
    heap_.clear();
    free_slot_indexes_.clear();
    const std::vector<Event> events = std::exchange(slots_, {});
  }
}

}  // namespace epochstore::simulation
