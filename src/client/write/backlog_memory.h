#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "client/host/backlog_budget.h"
#include "client/session/dispatcher.h"
#include "common/buffer_pool.h"
#include "common/mutex.h"

namespace epochstore::client {

// The memory of the backlog: the batches that did not fit the write buffer, and wait for space in
// it while the application computes. It consists of private huge pages, which cost a tenth of new
// shared ones, in mappings that return to the kernel with their last batch.
class BacklogMemory {
 public:
  struct Handlers {
    Callback<> on_space;
    Callback<const Status&> on_pressure;  // Must drop the backlog's batches.
  };

  // Without a `budget`, there is never space. `handlers` run on the loop.
  BacklogMemory(Runtime& runtime, Dispatcher& dispatcher, std::shared_ptr<BacklogBudget> budget,
                Handlers handlers);

  // These three are thread-safe. The capacity starts at 0, and stays 0 after memory pressure.
  void raise_capacity(size_t byte_count);
  // False from a failed try_allocate() until memory is freed, or raise_capacity() is called.
  bool has_space() const { return has_space_; }
  // Returns an empty buffer if there is no space.
  Buffer try_allocate(size_t size);

 private:
  Buffer allocate_from_mapping(size_t size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool try_add_mapping(size_t min_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void poll_budget();

  Runtime& runtime_;
  Dispatcher& dispatcher_;
  const std::shared_ptr<BacklogBudget> budget_ ABSL_GUARDED_BY(mutex_);
  Handlers handlers_;
  std::atomic<bool> has_space_ = false;
  // A mapping can outlive this object.
  const std::shared_ptr<std::atomic<size_t>> mapped_bytes_ =
      std::make_shared<std::atomic<size_t>>();

  Mutex mutex_;
  size_t capacity_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t refused_mapped_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // As of the last refusal.
  bool is_disabled_ ABSL_GUARDED_BY(mutex_) = budget_ == nullptr;
  bool is_polling_ ABSL_GUARDED_BY(mutex_) = false;
  Buffer mapping_ ABSL_GUARDED_BY(mutex_);                  // The newest one.
  std::optional<BufferPool> pool_ ABSL_GUARDED_BY(mutex_);  // In `mapping_`.

  std::unique_ptr<Timer> poll_timer_;
};

}  // namespace epochstore::client
