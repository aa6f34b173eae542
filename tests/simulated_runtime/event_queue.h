#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/task.h"
#include "runtime/runtime.h"
#include "simulated_runtime/random.h"

namespace epochstore::simulation {

// One run of a node, from a start to a crash.
struct Process {
  bool is_alive = true;
  bool is_paused = false;
  std::vector<Callback<>> deferred_callbacks;  // Became due during the pause.
};

// The simulated clock and the only source of randomness. Events run in order of due time, then of
// scheduling.
class EventQueue {
 public:
  explicit EventQueue(uint64_t seed) : random_(seed) {}

  Duration get_elapsed() const { return elapsed_; }
  Random& get_random() { return random_; }
  uint64_t get_event_count() const { return event_count_; }

  void schedule(Duration delay, Callback<> callback) {
    schedule(nullptr, delay, std::move(callback));
  }
  // `callback` is deferred while `process` is paused, and dropped once it has crashed.
  void schedule(std::shared_ptr<Process> process, Duration delay, Callback<> callback);
  // Returns false, and advances the clock to `deadline`, if no event is due until then.
  bool run_next_event(Duration deadline);
  void drop_events();
  // `runner` must call each event's callback that it gets. Empty: the queue calls them itself.
  void set_event_runner(Callback<Callback<>&> runner) { event_runner_ = std::move(runner); }

  // Covers the time of every event and the values added. Equal for two runs of one seed.
  uint64_t get_trace_hash() const { return trace_hash_; }
  void add_to_trace(uint64_t value) { trace_hash_ = Random(trace_hash_ ^ value).generate(); }

 private:
  struct Event {
    std::shared_ptr<Process> process;
    Callback<> callback;
  };
  struct HeapEntry {
    Duration due_time;
    uint64_t sequence = 0;
    size_t slot_index = 0;

    auto operator<=>(const HeapEntry&) const = default;
  };

  Random random_;
  Callback<Callback<>&> event_runner_;
  Duration elapsed_{0};
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t event_count_at_current_time_ = 0;
  uint64_t trace_hash_ = 0;
  std::vector<HeapEntry> heap_;
  std::vector<Event> slots_;
  std::vector<size_t> free_slot_indexes_;
};

}  // namespace epochstore::simulation
