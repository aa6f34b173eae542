#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "client/batch_sender.h"
#include "client/dispatcher.h"
#include "protocol/batch.h"

namespace epochstore::client {

class RankBuffer;

// Bounds the memory of all ranks' records, and hands finished batches to the loop. Unfinished
// batches may use half of the capacity, so a caller that waits for space waits only for servers,
// never for another rank.
class WriteBuffer {
 public:
  // `on_batches` runs on the loop.
  WriteBuffer(Runtime& runtime, Dispatcher& dispatcher, size_t capacity_bytes,
              Callback<std::vector<OutgoingBatch>> on_batches);

  // Thread-safe. Each thread can exceed the capacity by one record.
  bool is_full() const { return builder_bytes_ + batch_bytes_ >= capacity_bytes_; }

  // The remaining methods run on the loop.
  // Passes the submitted batches to `on_batches` without further delay.
  void forward_batches();
  void release_batch(const OutgoingBatch& batch);
  // Returns once there is space, or `epoch` is closed.
  Task<> wait_for_space(const EpochSession& epoch);
  void wake_waiters();

 private:
  friend class RankBuffer;

  void submit_batch(OutgoingBatch batch);
  // Returns a ticket for remove_rank().
  uint64_t add_rank(std::weak_ptr<RankBuffer> rank);
  void remove_rank(uint64_t ticket);
  // Finishes the batches of the ranks that have held them longest. The caller holds no lock.
  void limit_builder_bytes();

  Runtime& runtime_;
  Dispatcher& dispatcher_;
  const size_t capacity_bytes_;
  Callback<std::vector<OutgoingBatch>> on_batches_;
  std::atomic<size_t> builder_bytes_ = 0;
  std::atomic<size_t> batch_bytes_ = 0;

  std::mutex mutex_;  // Acquired after a RankBuffer's. Guards the next four fields.
  std::vector<OutgoingBatch> submitted_batches_;
  size_t submitted_bytes_ = 0;
  std::map<uint64_t, std::weak_ptr<RankBuffer>> ranks_with_builders_;
  uint64_t next_ticket_ = 1;

  bool has_waiters_ = false;
  Notifier on_space_;
  std::unique_ptr<Timer> forward_timer_;
  std::unique_ptr<Timer> wake_timer_;
};

// One rank's unfinished batches, one per group. Thread-safe, because any writer may finish them.
class RankBuffer : public std::enable_shared_from_this<RankBuffer> {
 public:
  RankBuffer(WriteBuffer& buffer, std::shared_ptr<RankSession> session)
      : buffer_(buffer), session_(std::move(session)) {}
  RankBuffer(const RankBuffer&) = delete;
  RankBuffer& operator=(const RankBuffer&) = delete;
  ~RankBuffer();

  // Appends `record` with the rank's next sequence number.
  void add_record(GroupId group, const Record& record);
  // As above, but `fill_payload` writes the payload in place.
  void add_record(GroupId group, Record record, size_t payload_bytes,
                  absl::FunctionRef<void(char*)> fill_payload);
  // Submits every unfinished batch, and returns the digest of all batches so far.
  Digest flush();

 private:
  void finish_batch(GroupId group, BatchBuilder& builder);

  WriteBuffer& buffer_;
  const std::shared_ptr<RankSession> session_;
  std::mutex mutex_;
  std::unordered_map<GroupId, BatchBuilder> builders_;
  uint64_t ticket_ = 0;  // 0 while `builders_` is empty.
  uint64_t record_count_ = 0;
  Digest digest_;
};

}  // namespace epochstore::client
