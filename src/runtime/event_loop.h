#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/file.h"
#include "common/mutex.h"
#include "runtime/runtime.h"

namespace epochstore {

class EventHandler {
 public:
  virtual ~EventHandler() = default;
  virtual void handle_events(uint32_t epoll_events) = 0;
  // Whether its events take long to handle, and may wait until all others are handled.
  virtual bool is_bulk() const { return false; }
};

// Level-triggered epoll with timers. Each iteration handles ready descriptors, then posted
// callbacks, then due timers, so a timeout never fires ahead of input that is already waiting. The
// exception is bulk handlers: they take turns in a time slice at the end of the ready descriptors,
// so that a request that needs several iterations does not wait for all of them each time.
class EventLoop {
 public:
  // Of one iteration, without its wait for events. Input that arrives meanwhile waits that long.
  struct StepTime {
    Duration elapsed{};
    Duration cpu{};  // Accurate to a millisecond.
  };

  static Result<std::unique_ptr<EventLoop>> create();

  void run();
  void stop();                     // Thread-safe.
  void post(Callback<> callback);  // Thread-safe.

  // Destroys the pending callbacks, which can own connections, while the network still exists.
  void drop_callbacks();

  [[nodiscard]] std::unique_ptr<Timer> start_timer(Duration delay, Callback<> callback);

  // Adds or changes the subscription of `descriptor`. The handler must be removed before the
  // descriptor is closed. While the kernel lacks memory, or the user has `max_user_watches`
  // subscriptions, the addition is retried, and the descriptor has no events.
  void set_handler(int descriptor, uint32_t epoll_events, EventHandler& handler);
  void remove_handler(int descriptor);

  // The maxima of the last one to two minutes.
  StepTime get_longest_step() const;

 private:
  class LoopTimer;
  using TimerQueue = std::multimap<Time, LoopTimer*>;

  EventLoop() = default;
  void wake() const;
  void handle_ready_events();
  EventHandler* find_handler(const epoll_event& event) const;
  void handle_bulk_events(std::span<epoll_event> events);
  void run_posted_callbacks();
  void run_due_timers();
  void record_step();
  std::vector<Callback<>> take_posted_callbacks();

  ScopedDescriptor epoll_;
  ScopedDescriptor wake_event_;
  struct Subscription {
    EventHandler* handler = nullptr;
    uint32_t generation = 0;  // Discards events of an earlier descriptor with the same number.
    bool was_bulk = false;    // At any of its events.
    uint64_t bulk_turn = 0;   // The value of `bulk_turn_count_` when it last ran.
    std::unique_ptr<Timer> retry_timer;  // Set while epoll lacks the descriptor.
  };
  TimerQueue timers_;                        // Outlives the timers of `subscriptions_`.
  std::vector<Subscription> subscriptions_;  // By descriptor.
  size_t bulk_subscription_count_ = 0;       // Those with `was_bulk`.
  std::vector<epoll_event> events_;          // Of the current poll.
  uint64_t bulk_turn_count_ = 0;
  std::optional<Time> bulk_end_time_;  // Of the last slice, if it left events waiting.
  // Timers that are due before this time fire in the current iteration. It is read just after the
  // poll, so a timeout that passes during a slow handler or a pause waits for another poll.
  Time poll_time_;
  std::array<StepTime, 2> longest_steps_;  // Of the current window, and of the previous one.
  Time step_window_end_time_;
  Time cpu_sample_time_;
  Duration sampled_cpu_time_{};
  bool is_handling_events_ = false;
  std::atomic<bool> is_stopping_ = false;
  Mutex posted_mutex_;
  std::vector<Callback<>> posted_callbacks_ ABSL_GUARDED_BY(posted_mutex_);
};

}  // namespace epochstore
