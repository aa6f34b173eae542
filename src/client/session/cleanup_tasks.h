#pragma once

#include "client/session/dispatcher.h"
#include "common/task.h"
#include "runtime/runtime.h"

namespace epochstore::client {

// Background tasks that a client should complete before it shuts down. Used on the loop only.
class CleanupTasks {
 public:
  CleanupTasks(Runtime& runtime, Dispatcher& dispatcher)
      : runtime_(runtime), dispatcher_(dispatcher) {}

  void spawn(Task<> task) { tasks_.spawn(run_counted(std::move(task))); }

  // Returns whether all tasks ended within `timeout`.
  Task<bool> wait_until_idle(Duration timeout) {
    bool has_expired = false;
    const auto timer = runtime_.start_timer(timeout, [&] {
      has_expired = true;
      on_change_.notify_all();
    });
    while (true) {
      // A handle that was just destroyed has only posted its cleanup, and a timer can precede that.
      Completion<bool> barrier;
      dispatcher_.post([on_run = barrier.make_callback()] { on_run(true); });
      co_await barrier;
      if (running_count_ == 0 || has_expired) co_return running_count_ == 0;
      co_await on_change_.wait();
    }
  }

 private:
  Task<> run_counted(Task<> task) {
    ++running_count_;
    {
      // Destroying the task can post further cleanup.
      Task<> running_task = std::move(task);
      co_await running_task;
    }
    if (--running_count_ == 0) on_change_.notify_all();
  }

  Runtime& runtime_;
  Dispatcher& dispatcher_;
  size_t running_count_ = 0;
  Notifier on_change_;
  TaskScope tasks_;
};

}  // namespace epochstore::client
