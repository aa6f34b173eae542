#pragma once

#include <memory>

#include "client/host/budget_table.h"
#include "client/host/job_environment.h"
#include "common/mutex.h"
#include "runtime/runtime.h"

namespace epochstore::client {

// One process's part in the write buffer budget of a job step on a host. The processes find their
// table in /dev/shm. Where each has its own /dev/shm, their agent hands all of them one table.
// Thread-safe.
class HostBudget {
 public:
  static Result<std::unique_ptr<HostBudget>> create(Runtime& runtime, size_t budget_bytes,
                                                    const JobEnvironment& job);
  // If other ranks of the host may be unable to reach `table`, the budget is divided in proportion
  // to the ranks that did.
  HostBudget(Runtime& runtime, size_t budget_bytes, const JobEnvironment& job,
             std::unique_ptr<BudgetTable> table);
  ~HostBudget();

  // Precedes a client's writes. Each client that writes counts as a process. If none has, the first
  // client of the operating system's process holds a share, which passes to the first that does.
  void claim_share();
  // Records that this process buffers `used_bytes` and keeps `free_bytes` of pages for reuse.
  // Returns whether it must wait. If not, it may add up to `record_bytes` before it asks again.
  bool check_full(size_t used_bytes, size_t free_bytes, size_t record_bytes);
  // Whether a process that buffers `used_bytes` has room for `record_bytes` in its own reserve.
  bool has_reserve_space(size_t used_bytes, size_t record_bytes);
  // Whether even a process with an empty buffer must wait, because others filled the budget before
  // a process joined or records grew. Paused processes do not count, since they may never drain.
  bool is_overcommitted();
  // Returns kLimitExceeded unless the budget has room for `record_bytes` in every process. A
  // process must be able to buffer one record whatever the others hold, since they may be paused.
  Status validate_record_size(size_t record_bytes) const;
  // Returns the budget divided by the number of processes.
  size_t get_share_bytes() const;

  // These five run on the loop.
  // Called periodically while this process holds any of the budget.
  void record_heartbeat();
  // Called when a writer starts to wait for space, and periodically while it does.
  void handle_wait();
  // Whether any process has waited for space since the last call.
  bool poll_waiters();
  // Valid until the next move_to_table().
  int get_table_descriptor() const { return table_->get_descriptor(); }
  Status move_to_table(ScopedDescriptor descriptor);

 private:
  void set_active(bool is_active);
  void update_slot() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // The part of the budget that the table's processes share.
  size_t compute_table_bytes() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Records a record's size, and returns the bytes that the budget reserves for each process.
  size_t update_reserved_bytes(size_t record_bytes, uint32_t process_count)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool is_within_reserve(size_t used_bytes, size_t record_bytes, uint32_t process_count)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool are_reserves_occupied(size_t reserved_bytes, uint32_t process_count) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Runtime& runtime_;
  const size_t budget_bytes_;
  const uint32_t isolated_rank_count_;  // 0 if the budget is not divided.
  const uint32_t local_rank_;
  mutable Mutex mutex_;
  // Only the loop replaces it, and so may use it without `mutex_`.
  std::unique_ptr<BudgetTable> table_;
  bool is_active_ ABSL_GUARDED_BY(mutex_) = true;
  size_t reported_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t last_wait_count_ = 0;
};

}  // namespace epochstore::client
