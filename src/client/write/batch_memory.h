#pragma once

#include <atomic>
#include <memory>

#include "client/agent/agent_options.h"
#include "client/agent/shared_pool.h"
#include "client/write/host_budget.h"

namespace epochstore::client {

// The memory of a process's batches, where it is shared with other processes: the pool that agents
// map, and the host's budget. Both outlast any agent, so a new one copies no batch.
class BatchMemory {
 public:
  static Result<std::shared_ptr<BatchMemory>> create(Runtime& runtime, const AgentOptions& options,
                                                     size_t write_buffer_bytes);

  // Creates the pool at the first call. Runs on the loop.
  Result<std::shared_ptr<SharedPool>> ensure_pool();
  // Thread-safe. Null until ensure_pool() succeeds.
  SharedPool* get_pool() const { return published_pool_; }
  // Runs on the loop after batches were freed. Returns the pages that the budget does not cover.
  void trim_pool();
  // Null without EPOCHSTORE_HOST_BUFFER_BYTES.
  HostBudget* get_budget() const { return budget_.get(); }
  // Thread-safe. What the process may buffer, whatever the budget allows.
  size_t get_capacity_bytes() const {
    return get_pool() != nullptr ? pooled_bytes_ : requested_bytes_;
  }

 private:
  BatchMemory(Runtime& runtime, size_t requested_bytes, size_t max_pool_bytes);

  Runtime& runtime_;
  const size_t requested_bytes_;
  const size_t pool_bytes_;
  const size_t pooled_bytes_;  // The part of `requested_bytes_` that fits the pool.
  std::shared_ptr<SharedPool> pool_;
  std::atomic<SharedPool*> published_pool_ = nullptr;
  std::unique_ptr<HostBudget> budget_;
};

}  // namespace epochstore::client
