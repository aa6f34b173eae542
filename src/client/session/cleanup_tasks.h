#pragma once

#include "common/task.h"
#include "runtime/runtime.h"

namespace epochstore::client {

// Background tasks that a client should complete before it shuts down. Used on the loop only.
class CleanupTasks {
 public:
  explicit CleanupTasks(Runtime& runtime) : runtime_(runtime) {}

  void spawn(Task<> task) { tasks_.spawn(run_counted(std::move(task))); }

  // Returns whether all tasks ended within `timeout`.
  Task<bool> wait_until_idle(Duration timeout) {
    bool has_expired = false;
    const auto timer = runtime_.start_timer(timeout, [&] {
      has_expired = true;
      on_change_.notify_all();
    });
    while (true) {
      // A handle that was just destroyed has only posted its cleanup.
      co_await runtime_.sleep_for({});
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
  size_t running_count_ = 0;
  Notifier on_change_;
  TaskScope tasks_;
};

}  // namespace epochstore::client
