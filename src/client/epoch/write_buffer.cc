#include "client/epoch/write_buffer.h"

#include <algorithm>

#include "client/epoch/rank_buffer.h"
#include "client/write/batch_memory.h"
#include "common/error.h"

namespace epochstore::client {
namespace {

// Memory per batch besides its bytes.
constexpr size_t kBatchOverheadBytes = 256;
// Batches wait for this many bytes or this long, so that small writes share frames and wake-ups.
constexpr size_t kForwardBytes = size_t{2} << 20;
constexpr Duration kForwardDelay = std::chrono::milliseconds(2);
// Keeps the loop responsive to memory pressure.
constexpr size_t kMaxCopiedBytesPerTurn = size_t{4} << 20;
constexpr Duration kBudgetHeartbeatInterval = std::chrono::milliseconds(100);
constexpr std::chrono::seconds kOvercommitTimeout{20};
constexpr std::chrono::seconds kMaxWaitInterruption{2};

size_t compute_charged_bytes(size_t allocation_bytes, size_t batch_count) {
  return BufferPool::get_padded_bytes(allocation_bytes) + batch_count * kBatchOverheadBytes;
}

size_t compute_record_charge(size_t field_bytes) {
  return compute_charged_bytes(BatchBuilder::get_max_bytes(1, field_bytes), 1);
}

}  // namespace

WriteBuffer::WriteBuffer(Runtime& runtime, Dispatcher& dispatcher, const CoreOptions& options,
                         Handlers handlers)
    : runtime_(runtime),
      dispatcher_(dispatcher),
      capacity_bytes_(options.write_buffer_bytes),
      memory_(options.batch_memory.get()),
      host_budget_(memory_ != nullptr ? memory_->get_budget() : nullptr),
      handlers_(std::move(handlers)),
      backlog_memory_(runtime, dispatcher, options.backlog_budget,
                      {.on_space = [this] { wake_waiters(); },
                       .on_pressure = [this](const Status& reason) { abort_backlog(reason); }}) {}

size_t WriteBuffer::get_capacity_bytes() const {
  return memory_ != nullptr ? memory_->get_capacity_bytes() : capacity_bytes_;
}

void WriteBuffer::claim_budget_share() {
  if (host_budget_ != nullptr) host_budget_->claim_share();
}

Status WriteBuffer::validate_record(size_t field_bytes) const {
  if (host_budget_ == nullptr) return {};
  const size_t charged_bytes = compute_record_charge(field_bytes);
  if (charged_bytes <= max_charge_bytes_) return {};
  return host_budget_->validate_record_size(charged_bytes);
}

void WriteBuffer::announce_record(size_t field_bytes) {
  if (host_budget_ == nullptr) return;
  const size_t charged_bytes = compute_record_charge(field_bytes);
  if (charged_bytes <= max_charge_bytes_) return;
  const MutexLock lock(mutex_);
  if (charged_bytes > max_charge_bytes_) max_charge_bytes_ = charged_bytes;
}

bool WriteBuffer::is_full() const { return is_capacity_used() && !backlog_memory_.has_space(); }

bool WriteBuffer::is_capacity_used() const {
  const size_t used_bytes = staged_bytes_ + batch_bytes_;
  return (memory_ != nullptr && memory_->is_budget_full(used_bytes, max_charge_bytes_)) ||
         used_bytes >= get_capacity_bytes();
}

// The next epoch may be larger, or compress less.
void WriteBuffer::size_backlog(const EpochSession& epoch) {
  const size_t byte_count = epoch.buffered_bytes / 4 * 5;
  if (byte_count > get_capacity_bytes()) backlog_memory_.raise_capacity(byte_count);
}

// Space in the buffer is used first, even behind a backlog, because that saves a copy.
WriteBuffer::Storage WriteBuffer::allocate_batches(size_t size) {
  if (backlog_memory_.has_space() && is_capacity_used()) {
    if (Buffer bytes = backlog_memory_.try_allocate(size); !bytes.empty()) {
      return {std::move(bytes), /*is_in_backlog=*/true};
    }
  }
  SharedPool* const pool = memory_ != nullptr ? memory_->get_pool() : nullptr;
  return {pool != nullptr ? pool->allocate(size) : runtime_.get_buffer_pool().allocate(size)};
}

void WriteBuffer::submit_batches(std::shared_ptr<RankSession> rank,
                                 std::span<OutgoingBatch> batches, Storage memory) {
  const size_t charged_bytes = compute_charged_bytes(memory.bytes.size(), batches.size());
  rank->epoch->buffered_bytes += charged_bytes;
  const auto allocation =
      std::make_shared<BatchAllocation>(std::move(rank), std::move(memory.bytes), charged_bytes,
                                        batches.size(), memory.is_in_backlog);
  for (OutgoingBatch& batch : batches) batch.allocation = allocation;
  if (!memory.is_in_backlog) batch_bytes_ += charged_bytes;

  MutexLock lock(mutex_);
  if (charged_bytes > max_charge_bytes_) max_charge_bytes_ = charged_bytes;
  const size_t previous_bytes = submitted_bytes_;
  submitted_bytes_ += charged_bytes;
  std::ranges::move(batches, std::back_inserter(submitted_batches_));
  const bool has_reached_limit =
      previous_bytes < kForwardBytes && submitted_bytes_ >= kForwardBytes;
  lock.unlock();
  if (has_reached_limit) {
    dispatcher_.post([this] { forward_batches(); });
  } else if (previous_bytes == 0) {
    dispatcher_.post([this] {
      forward_timer_ = runtime_.start_timer(kForwardDelay, [this] { forward_batches(); });
    });
  }
}

void WriteBuffer::forward_batches() {
  MutexLock lock(mutex_);
  std::vector<OutgoingBatch> batches = std::exchange(submitted_batches_, {});
  submitted_bytes_ = 0;
  lock.unlock();
  if (batches.empty()) return;
  if (host_budget_ != nullptr) report_to_budget();
  std::erase_if(batches, [this](const OutgoingBatch& batch) {
    handlers_.on_submit(batch);
    if (batch.allocation->is_in_backlog) backlog_.push_back(batch);
    return batch.allocation->is_in_backlog;
  });
  if (!batches.empty()) handlers_.on_send(std::move(batches));
  send_backlog();
}

void WriteBuffer::send_backlog() {
  SharedPool* const pool = memory_ != nullptr ? memory_->get_pool() : nullptr;
  std::vector<OutgoingBatch> batches;
  for (size_t copied_bytes = 0;
       !backlog_.empty() && (has_margin() || backlog_.front().epoch->is_closed);) {
    if (copied_bytes >= kMaxCopiedBytesPerTurn) {
      start_release_timer();
      break;
    }
    BatchAllocation& allocation = *backlog_.front().allocation;
    const Buffer source = allocation.memory;
    if (pool != nullptr && !backlog_.front().epoch->is_closed) {
      allocation.memory = pool->allocate(source.size());
      std::ranges::copy(source.view(), allocation.memory.data());
      copied_bytes += source.size();
    }
    allocation.is_in_backlog = false;
    batch_bytes_ += allocation.charged_bytes;
    for (size_t count = allocation.batch_count; count != 0; --count, backlog_.pop_front()) {
      Buffer& bytes = batches.emplace_back(std::move(backlog_.front())).bytes;
      bytes =
          allocation.memory.slice(static_cast<size_t>(bytes.data() - source.data()), bytes.size());
    }
  }
  if (batches.empty()) return;
  runtime_.get_metrics().increment("client_backlog_batches_total",
                                   static_cast<double>(batches.size()));
  handlers_.on_send(std::move(batches));
}

void WriteBuffer::abort_backlog(const Status& reason) {
  forward_batches();
  for (const OutgoingBatch& batch : backlog_) {
    if (!batch.epoch->is_closed) handlers_.on_memory_pressure(*batch.allocation->rank, reason);
  }
  send_backlog();
}

// Other processes may be waiting for this one's records to drain.
void WriteBuffer::report_to_budget() {
  host_budget_->record_heartbeat();
  static_cast<void>(is_full());  // A writer's own check precedes its last record.
  if (heartbeat_timer_) return;
  heartbeat_timer_ = runtime_.start_timer(kBudgetHeartbeatInterval, [this] {
    heartbeat_timer_.reset();
    limit_staged_bytes();  // The share shrinks when a process joins.
    if (staged_bytes_ + batch_bytes_ != 0) return report_to_budget();
    static_cast<void>(is_full());  // Staged records are discarded without a report.
  });
}

void WriteBuffer::release_batch(const OutgoingBatch& batch) {
  EPOCHSTORE_CHECK(batch.allocation->batch_count != 0);
  if (--batch.allocation->batch_count != 0) return;
  EPOCHSTORE_CHECK(batch.allocation->charged_bytes <= batch_bytes_);
  batch_bytes_ -= batch.allocation->charged_bytes;
  if (batch_bytes_ == 0) max_charge_bytes_ = 0;
  if (memory_ == nullptr && backlog_.empty()) return handle_released_space();
  // By then the caller has dropped the batch, so its pages count as free, and may be called again.
  start_release_timer();
}

void WriteBuffer::start_release_timer() {
  if (release_timer_) return;
  release_timer_ = runtime_.start_timer({}, [this] { handle_released_space(); });
}

void WriteBuffer::handle_released_space() {
  release_timer_.reset();
  if (memory_ != nullptr) memory_->handle_freed_batches();
  send_backlog();
  const bool has_space = !is_full() && has_margin();
  if (has_space) overcommit_deadline_.reset();
  if (has_space || batch_bytes_ == 0) wake_waiters();
}

void WriteBuffer::wake_waiters() {
  if (!std::exchange(has_waiters_, false)) return;
  wake_timer_ = runtime_.start_timer({}, [this] { on_space_.notify_all(); });
}

Task<> WriteBuffer::wait_for_space(const EpochSession& epoch) {
  runtime_.get_metrics().increment("client_write_buffer_waits_total");
  forward_batches();
  discard_stale_deadline();
  while (true) {
    last_wait_time_ = runtime_.get_time();
    if (memory_ != nullptr) memory_->handle_wait();
    if (!is_full() || epoch.is_closed) break;
    // A process without a batch may add a record, and a small record alone creates no batch.
    if (batch_bytes_ == 0 && host_budget_ != nullptr &&
        !host_budget_->has_reserve_space(staged_bytes_, max_charge_bytes_)) {
      flush_oldest_ranks(/*max_staged_bytes=*/0);
      forward_batches();
    }
    if (batch_bytes_ == 0) {
      if (host_budget_ == nullptr || !host_budget_->is_overcommitted()) break;
      if (check_overcommit_timeout()) co_return;
    }
    if (!std::exchange(has_waiters_, true) && host_budget_ != nullptr) {
      budget_timer_ =
          runtime_.start_timer(BatchMemory::kBudgetPollInterval, [this] { wake_waiters(); });
    }
    co_await on_space_.wait();
  }
  overcommit_deadline_.reset();
}

// The budget may have had space since the last wait, which may have been interrupted.
void WriteBuffer::discard_stale_deadline() {
  const bool was_expired = overcommit_deadline_ <= last_wait_time_;
  if (runtime_.get_time() - last_wait_time_ >
      (was_expired ? kOvercommitTimeout : kMaxWaitInterruption)) {
    overcommit_deadline_.reset();
  }
}

// Another process's buffer may never drain. The deadline stays expired until there is space, so
// that the timeout does not apply to each record.
bool WriteBuffer::check_overcommit_timeout() {
  if (!overcommit_deadline_) overcommit_deadline_ = runtime_.get_time() + kOvercommitTimeout;
  if (runtime_.get_time() < *overcommit_deadline_) return false;
  if (!std::exchange(has_logged_overcommit_, true)) {
    runtime_.log(LogLevel::kWarning,
                 "other processes have filled EPOCHSTORE_HOST_BUFFER_BYTES for {} s, so this "
                 "process exceeds it by one record",
                 kOvercommitTimeout.count());
  }
  return true;
}

uint64_t WriteBuffer::add_rank(std::weak_ptr<RankBuffer> rank) {
  if (host_budget_ != nullptr) dispatcher_.post([this] { report_to_budget(); });
  const MutexLock lock(mutex_);
  staging_ranks_.emplace(next_ticket_, std::move(rank));
  return next_ticket_++;
}

void WriteBuffer::remove_rank(uint64_t ticket) {
  const MutexLock lock(mutex_);
  staging_ranks_.erase(ticket);
}

void WriteBuffer::limit_staged_bytes() {
  const size_t share_bytes = std::min(
      get_capacity_bytes(), host_budget_ != nullptr ? host_budget_->get_share_bytes() : SIZE_MAX);
  flush_oldest_ranks(share_bytes / 2);
}

void WriteBuffer::flush_oldest_ranks(size_t max_staged_bytes) {
  while (staged_bytes_ > max_staged_bytes) {
    MutexLock lock(mutex_);
    if (staging_ranks_.empty()) return;
    const auto oldest = staging_ranks_.extract(staging_ranks_.begin());
    lock.unlock();
    if (const std::shared_ptr<RankBuffer> rank = oldest.mapped().lock()) rank->flush();
  }
}

}  // namespace epochstore::client
