#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/epoch/sessions.h"
#include "client/session/core_options.h"
#include "client/session/dispatcher.h"
#include "client/write/backlog_memory.h"
#include "client/write/outgoing_batch.h"
#include "common/mutex.h"

namespace epochstore::client {

class HostBudget;
class RankBuffer;

// Bounds the memory of all ranks' records, and hands batches to the loop. Staged records may use
// half of the capacity, so a caller that waits for space waits only for servers, never for another
// rank. Batches beyond the capacity can wait in a backlog, which enters the buffer as that drains.
class WriteBuffer {
 public:
  // They run on the loop. Each batch is submitted, and then sent: at once, or after the backlog.
  struct Handlers {
    Callback<const OutgoingBatch&> on_submit;
    Callback<std::vector<OutgoingBatch>> on_send;
    Callback<const RankSession&, const Status&> on_memory_pressure;  // Must close the rank's epoch.
  };

  WriteBuffer(Runtime& runtime, Dispatcher& dispatcher, const CoreOptions& options,
              Handlers handlers);

  bool has_host_budget() const { return host_budget_ != nullptr; }
  // Thread-safe; see HostBudget::claim_share().
  void claim_budget_share();
  // These two are thread-safe. `field_bytes` counts a record's key, region and payload.
  // Returns kLimitExceeded if the host budget has no room for such a record in every process.
  Status validate_record(size_t field_bytes) const;
  // Precedes is_full(), so that the host budget keeps room for the record.
  void announce_record(size_t field_bytes);
  // Thread-safe. Each thread can exceed the capacity by one record.
  bool is_full() const;
  // Thread-safe. Lets the backlog hold a later epoch like `epoch`, which the application commits in
  // the background.
  void size_backlog(const EpochSession& epoch);

  // The remaining methods run on the loop.
  // Passes the submitted batches to the handlers without further delay.
  void forward_batches();
  void release_batch(const OutgoingBatch& batch);
  // Returns once there is space, `epoch` is closed, or a wait for other processes has timed out.
  Task<> wait_for_space(const EpochSession& epoch);
  void wake_waiters();

 private:
  friend class RankBuffer;

  struct Storage {
    Buffer bytes;
    bool is_in_backlog = false;
  };

  size_t get_capacity_bytes() const;
  // Ignores the backlog.
  bool is_capacity_used() const;
  // The margin lets a woken writer add many records before it waits again.
  bool has_margin() const { return staged_bytes_ + batch_bytes_ <= get_capacity_bytes() / 8 * 7; }
  void report_to_budget();
  void discard_stale_deadline();
  bool check_overcommit_timeout();
  void start_release_timer();
  void handle_released_space();
  Storage allocate_batches(size_t size);
  // `batches` are slices of `memory`, which allocate_batches() has returned.
  void submit_batches(std::shared_ptr<RankSession> rank, std::span<OutgoingBatch> batches,
                      Storage memory);
  // Moves batches from the backlog into the buffer, while that has space or their epoch is closed.
  void send_backlog();
  void abort_backlog(const Status& reason);
  // Returns a ticket for remove_rank().
  uint64_t add_rank(std::weak_ptr<RankBuffer> rank);
  void remove_rank(uint64_t ticket);
  // Flushes the ranks that have staged records for longest. The caller holds no lock.
  void flush_oldest_ranks(size_t max_staged_bytes);
  // The same, down to half of this process's share.
  void limit_staged_bytes();

  Runtime& runtime_;
  Dispatcher& dispatcher_;
  const size_t capacity_bytes_;  // Unless there is a `memory_`.
  BatchMemory* const memory_;
  HostBudget* const host_budget_;  // May be null too.
  Handlers handlers_;
  BacklogMemory backlog_memory_;
  std::atomic<size_t> staged_bytes_ = 0;
  std::atomic<size_t> batch_bytes_ = 0;  // Without the backlog.
  // Of one submission or announced record, since the buffer was empty.
  std::atomic<size_t> max_charge_bytes_ = 0;

  Mutex mutex_;  // Acquired after a RankBuffer's.
  std::vector<OutgoingBatch> submitted_batches_ ABSL_GUARDED_BY(mutex_);
  size_t submitted_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<uint64_t, std::weak_ptr<RankBuffer>> staging_ranks_ ABSL_GUARDED_BY(mutex_);
  uint64_t next_ticket_ ABSL_GUARDED_BY(mutex_) = 1;

  std::deque<OutgoingBatch> backlog_;
  bool has_waiters_ = false;
  bool has_logged_overcommit_ = false;
  std::optional<Time> overcommit_deadline_;
  Time last_wait_time_;
  Notifier on_space_;
  std::unique_ptr<Timer> forward_timer_;
  std::unique_ptr<Timer> wake_timer_;
  std::unique_ptr<Timer> budget_timer_;
  std::unique_ptr<Timer> heartbeat_timer_;
  std::unique_ptr<Timer> release_timer_;
};

}  // namespace epochstore::client
