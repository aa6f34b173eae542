#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "client/session/dispatcher.h"
#include "client/session/sessions.h"
#include "client/write/host_budget.h"
#include "client/write/outgoing_batch.h"

namespace epochstore::client {

class RankBuffer;

// The write buffer space of batches that share one allocation, and their rank.
struct BufferCharge {
  std::shared_ptr<RankSession> rank;
  size_t byte_count = 0;
  size_t batch_count = 0;  // Those that are not yet done.
};

// Bounds the memory of all ranks' records, and hands batches to the loop. Staged records may use
// half of the capacity, so a caller that waits for space waits only for servers, never for another
// rank.
class WriteBuffer {
 public:
  // `on_batches` runs on the loop.
  WriteBuffer(Runtime& runtime, Dispatcher& dispatcher, size_t capacity_bytes,
              Callback<std::vector<OutgoingBatch>> on_batches);

  // Thread-safe. Each thread can exceed the capacity by one record.
  bool is_full() const {
    const size_t used_bytes = staged_bytes_ + batch_bytes_;
    return host_budget_ != nullptr ? host_budget_->check_full(used_bytes)
                                   : used_bytes >= capacity_bytes_;
  }
  // Unless `budget` is null, it replaces the capacity. No rank may be writing.
  void set_host_budget(HostBudget* budget) { host_budget_ = budget; }

  // The remaining methods run on the loop.
  // Passes the submitted batches to `on_batches` without further delay.
  void forward_batches();
  void release_batch(const OutgoingBatch& batch);
  // Returns once there is space, or `epoch` is closed.
  Task<> wait_for_space(const EpochSession& epoch);
  void wake_waiters();
  // Later batches are allocated from `pool`, or from the runtime's if it is null.
  void set_shared_pool(BufferPool* pool);

 private:
  friend class RankBuffer;

  Buffer allocate_batches(size_t size);
  // `batches` share one allocation of `allocated_bytes`.
  void submit_batches(std::shared_ptr<RankSession> rank, std::span<OutgoingBatch> batches,
                      size_t allocated_bytes);
  // Returns a ticket for remove_rank().
  uint64_t add_rank(std::weak_ptr<RankBuffer> rank);
  void remove_rank(uint64_t ticket);
  // Flushes the ranks that have staged records for longest. The caller holds no lock.
  void limit_staged_bytes();

  Runtime& runtime_;
  Dispatcher& dispatcher_;
  const size_t capacity_bytes_;
  Callback<std::vector<OutgoingBatch>> on_batches_;
  HostBudget* host_budget_ = nullptr;
  std::atomic<size_t> staged_bytes_ = 0;
  std::atomic<size_t> batch_bytes_ = 0;

  std::mutex mutex_;  // Acquired after a RankBuffer's. Guards the next five fields.
  BufferPool* shared_pool_ = nullptr;
  std::vector<OutgoingBatch> submitted_batches_;
  size_t submitted_bytes_ = 0;
  std::map<uint64_t, std::weak_ptr<RankBuffer>> staging_ranks_;
  uint64_t next_ticket_ = 1;

  bool has_waiters_ = false;
  Notifier on_space_;
  std::unique_ptr<Timer> forward_timer_;
  std::unique_ptr<Timer> wake_timer_;
  std::unique_ptr<Timer> budget_timer_;
};

}  // namespace epochstore::client
