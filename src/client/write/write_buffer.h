#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "client/session/core_options.h"
#include "client/session/dispatcher.h"
#include "client/session/sessions.h"
#include "client/write/outgoing_batch.h"

namespace epochstore::client {

class HostBudget;
class RankBuffer;

// Bounds the memory of all ranks' records, and hands batches to the loop. Staged records may use
// half of the capacity, so a caller that waits for space waits only for servers, never for another
// rank.
class WriteBuffer {
 public:
  // `on_batches` runs on the loop.
  WriteBuffer(Runtime& runtime, Dispatcher& dispatcher, const CoreOptions& options,
              Callback<std::vector<OutgoingBatch>> on_batches);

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

  // The remaining methods run on the loop.
  // Passes the submitted batches to `on_batches` without further delay.
  void forward_batches();
  void release_batch(const OutgoingBatch& batch);
  // Returns once there is space, `epoch` is closed, or a wait for other processes has timed out.
  Task<> wait_for_space(const EpochSession& epoch);
  void wake_waiters();

 private:
  friend class RankBuffer;

  size_t get_capacity_bytes() const;
  void report_to_budget();
  void discard_stale_deadline();
  bool check_overcommit_timeout();
  void handle_released_space();
  Buffer allocate_batches(size_t size);
  // `batches` are slices of `memory`, which allocate_batches() has returned.
  void submit_batches(std::shared_ptr<RankSession> rank, std::span<OutgoingBatch> batches,
                      Buffer memory);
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
  Callback<std::vector<OutgoingBatch>> on_batches_;
  std::atomic<size_t> staged_bytes_ = 0;
  std::atomic<size_t> batch_bytes_ = 0;
  std::atomic<size_t> max_charge_bytes_ =
      0;  // Of one submission or announced record, since the buffer was empty.

  std::mutex mutex_;  // Acquired after a RankBuffer's. Guards the next four fields.
  std::vector<OutgoingBatch> submitted_batches_;
  size_t submitted_bytes_ = 0;
  std::map<uint64_t, std::weak_ptr<RankBuffer>> staging_ranks_;
  uint64_t next_ticket_ = 1;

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
