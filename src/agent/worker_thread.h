#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "agent/reply_memory.h"
#include "agent/worker.h"
#include "common/file.h"
#include "runtime/system_runtime.h"
#include "runtime/thread.h"

namespace epochstore::agent {

// The budget table that the agent hands to all its processes: that of the first one. Thread-safe.
class BudgetTableHolder {
 public:
  int exchange_descriptor(ScopedDescriptor offered) {
    const MutexLock lock(mutex_);
    if (!descriptor_.is_open()) descriptor_ = std::move(offered);
    return descriptor_.get();
  }

 private:
  Mutex mutex_;
  ScopedDescriptor descriptor_ ABSL_GUARDED_BY(mutex_);
};

// Runs a Worker on a thread of its own, and turns accepted sockets into its channels.
class WorkerThread {
 public:
  WorkerThread(std::unique_ptr<SystemRuntime> runtime, const WorkerOptions& options,
               CoordinatorRelay& relay, SystemRuntime& relay_runtime, size_t response_pool_bytes,
               BudgetTableHolder& budget_table, WorkerGroup& group);

  // Starts the thread unless it runs. It must succeed before add_process().
  Status ensure_thread();

  // Waits for the thread. Every worker of a group stops before the first is destroyed.
  void stop_thread();

  // These two are thread-safe.
  void add_process(ScopedDescriptor socket, pid_t pid);
  uint32_t get_process_count() const { return process_count_; }

 private:
  void open_channel(ScopedDescriptor socket, pid_t pid);

  const size_t response_pool_bytes_;
  BudgetTableHolder& budget_table_;
  std::atomic<uint32_t> process_count_ = 0;
  std::unique_ptr<SystemRuntime> runtime_;
  ReplyMemory reply_memory_{*runtime_};
  Worker worker_;
  std::optional<Thread> thread_{std::in_place};
};

}  // namespace epochstore::agent
