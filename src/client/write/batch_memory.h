#pragma once

#include <atomic>
#include <memory>

#include "client/host/agent_options.h"
#include "client/host/host_budget.h"
#include "client/host/shared_pool.h"
#include "common/mutex.h"

namespace epochstore::client {

// The memory of a process's batches, where it is shared with other processes: the pool that agents
// map, and the host's budget. Both outlast any agent, so a new one copies no batch.
class BatchMemory {
 public:
  // Other processes free space in a host's budget without a notification.
  static constexpr Duration kBudgetPollInterval = std::chrono::milliseconds(10);

  static Result<std::shared_ptr<BatchMemory>> create(Runtime& runtime, const AgentOptions& options,
                                                     size_t write_buffer_bytes);

  // Creates the pool at the first call. Runs on the loop.
  Result<std::shared_ptr<SharedPool>> ensure_pool();
  // Thread-safe. Null until ensure_pool() succeeds.
  SharedPool* get_pool() const { return published_pool_; }
  // Null without EPOCHSTORE_HOST_BUFFER_BYTES.
  HostBudget* get_budget() const { return budget_.get(); }
  // Thread-safe. What the process may buffer, whatever the budget allows.
  size_t get_capacity_bytes() const {
    return get_pool() != nullptr ? pooled_bytes_ : requested_bytes_;
  }

  // Thread-safe; see HostBudget::check_full(). Without a budget it returns false.
  bool is_budget_full(size_t used_bytes, size_t record_bytes);
  // These two run on the loop.
  void handle_freed_batches();
  // Called when a writer starts to wait for space, and periodically while it does.
  void handle_wait();

 private:
  BatchMemory(Runtime& runtime, size_t requested_bytes, size_t max_pool_bytes);
  // Returns the pool's free bytes.
  size_t report_usage() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void start_trim_timer(int interval_count);

  Runtime& runtime_;
  const size_t requested_bytes_;
  const size_t pool_bytes_;
  const size_t pooled_bytes_;  // The part of `requested_bytes_` that fits the pool.
  std::shared_ptr<SharedPool> pool_;
  std::atomic<SharedPool*> published_pool_ = nullptr;
  std::unique_ptr<HostBudget> budget_;

  Mutex mutex_;
  // The state of the last is_budget_full().
  size_t used_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t record_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_full_ ABSL_GUARDED_BY(mutex_) = false;
  // A writer has added bytes or waited since the trim timer started.
  bool is_writing_ ABSL_GUARDED_BY(mutex_) = false;
  std::unique_ptr<Timer> trim_timer_;
};

}  // namespace epochstore::client
