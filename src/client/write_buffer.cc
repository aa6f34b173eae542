#include "client/write_buffer.h"

#include <algorithm>

namespace epochstore::client {
namespace {

// A batch is finished at this size. A larger record is copied only once, since its builder is
// allocated to fit; smaller ones share a batch header, but move when their builder grows.
constexpr size_t kBatchBytes = size_t{32} << 10;
// Memory per builder or batch besides its bytes.
constexpr size_t kOverheadBytes = 256;
// Batches wait for this many bytes or this long, so that small writes share frames and wake-ups.
constexpr size_t kForwardBytes = size_t{2} << 20;
constexpr Duration kForwardDelay = std::chrono::milliseconds(2);

size_t get_charged_bytes(const BatchBuilder& builder) {
  return builder.is_empty() ? 0 : builder.get_capacity() + kOverheadBytes;
}

}  // namespace

WriteBuffer::WriteBuffer(Runtime& runtime, Dispatcher& dispatcher, size_t capacity_bytes,
                         Callback<std::vector<OutgoingBatch>> on_batches)
    : runtime_(runtime),
      dispatcher_(dispatcher),
      capacity_bytes_(capacity_bytes),
      on_batches_(std::move(on_batches)) {}

void WriteBuffer::submit_batch(OutgoingBatch batch) {
  batch_bytes_ += batch.charged_bytes;
  std::unique_lock lock(mutex_);
  const size_t previous_bytes = submitted_bytes_;
  submitted_bytes_ += batch.charged_bytes;
  submitted_batches_.push_back(std::move(batch));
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
  std::unique_lock lock(mutex_);
  std::vector<OutgoingBatch> batches = std::exchange(submitted_batches_, {});
  submitted_bytes_ = 0;
  lock.unlock();
  if (!batches.empty()) on_batches_(std::move(batches));
}

void WriteBuffer::release_batch(const OutgoingBatch& batch) {
  batch_bytes_ -= batch.charged_bytes;
  // The margin lets a woken writer add many records before it waits again.
  if (batch_bytes_ == 0 || builder_bytes_ + batch_bytes_ <= capacity_bytes_ - capacity_bytes_ / 8) {
    wake_waiters();
  }
}

void WriteBuffer::wake_waiters() {
  if (!std::exchange(has_waiters_, false)) return;
  wake_timer_ = runtime_.start_timer({}, [this] { on_space_.notify_all(); });
}

Task<> WriteBuffer::wait_for_space(const EpochSession& epoch) {
  runtime_.get_metrics().increment("client_write_buffer_waits_total");
  forward_batches();
  while (is_full() && batch_bytes_ != 0 && !epoch.is_closed) {
    has_waiters_ = true;
    co_await on_space_.wait();
  }
}

uint64_t WriteBuffer::add_rank(std::weak_ptr<RankBuffer> rank) {
  const std::scoped_lock lock(mutex_);
  ranks_with_builders_.emplace(next_ticket_, std::move(rank));
  return next_ticket_++;
}

void WriteBuffer::remove_rank(uint64_t ticket) {
  const std::scoped_lock lock(mutex_);
  ranks_with_builders_.erase(ticket);
}

void WriteBuffer::limit_builder_bytes() {
  while (builder_bytes_ > capacity_bytes_ / 2) {
    std::unique_lock lock(mutex_);
    if (ranks_with_builders_.empty()) return;
    const auto oldest = ranks_with_builders_.extract(ranks_with_builders_.begin());
    lock.unlock();
    if (const std::shared_ptr<RankBuffer> rank = oldest.mapped().lock()) rank->flush();
  }
}

RankBuffer::~RankBuffer() {
  for (const auto& [group, builder] : builders_) {
    buffer_.builder_bytes_ -= get_charged_bytes(builder);
  }
  buffer_.remove_rank(ticket_);
}

void RankBuffer::add_record(GroupId group, const Record& record) {
  add_record(group, record, record.payload.size(),
             [&](char* payload) { std::ranges::copy(record.payload, payload); });
}

void RankBuffer::add_record(GroupId group, Record record, size_t payload_bytes,
                            absl::FunctionRef<void(char*)> fill_payload) {
  std::unique_lock lock(mutex_);
  // Reading first keeps the cache line shared between writer threads.
  if (std::atomic<bool>& flag = session_->epoch->has_progress; !flag) flag = true;
  BatchBuilder& builder = builders_[group];
  const size_t previous_bytes = get_charged_bytes(builder);
  record.order.sequence = record_count_++;
  fill_payload(builder.add_record_with_space(record, payload_bytes));

  if (builder.get_size() >= kBatchBytes) {
    buffer_.builder_bytes_ -= previous_bytes;
    finish_batch(group, builder);
    builders_.erase(group);
  } else if (const size_t charged_bytes = get_charged_bytes(builder);
             charged_bytes != previous_bytes) {
    buffer_.builder_bytes_ += charged_bytes - previous_bytes;
    if (ticket_ == 0) ticket_ = buffer_.add_rank(weak_from_this());
    lock.unlock();
    buffer_.limit_builder_bytes();
  }
}

Digest RankBuffer::flush() {
  const std::scoped_lock lock(mutex_);
  for (auto& [group, builder] : std::exchange(builders_, {})) {
    buffer_.builder_bytes_ -= get_charged_bytes(builder);
    finish_batch(group, builder);
  }
  if (ticket_ != 0) buffer_.remove_rank(std::exchange(ticket_, 0));
  return digest_;
}

void RankBuffer::finish_batch(GroupId group, BatchBuilder& builder) {
  const size_t charged_bytes = get_charged_bytes(builder);
  const BatchKey key{session_->rank, session_->id, static_cast<uint32_t>(digest_.batch_count)};
  Batch batch =
      builder.finish({session_->epoch->container->id, session_->epoch->epoch, group, key});
  digest_.add_hash(batch.hash);
  buffer_.submit_batch({session_, group, std::move(batch.bytes), charged_bytes});
}

}  // namespace epochstore::client
