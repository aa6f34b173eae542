#include "client/write/batch_memory.h"

#include <algorithm>

#include "client/host/agent_limits.h"
#include "common/error.h"
#include "runtime/process_limits.h"

namespace epochstore::client {
namespace {

// Bounds the address space that an agent maps per process.
constexpr size_t kMaxPooledBytes = size_t{64} << 30;
// Covers records that exceed the write buffer, and batches that a skipped server has yet to take.
constexpr size_t kPoolMarginBytes = size_t{96} << 20;
// The start of the pool has small pages, so that the unused end of a huge page burdens neither a
// small writer nor a host budget.
constexpr size_t kSmallPageBytes = size_t{4} << 20;
constexpr size_t kBudgetSmallPageBytes = size_t{64} << 20;
// In poll intervals: while batches drain, and while the process only keeps free pages.
constexpr int kDrainingTrimIntervals = 2;
constexpr int kIdleTrimIntervals = 10;

}  // namespace

BatchMemory::BatchMemory(Runtime& runtime, size_t requested_bytes, size_t max_pool_bytes)
    : runtime_(runtime),
      requested_bytes_(requested_bytes),
      // A fifth of the pool is left for fragmentation.
      pool_bytes_(std::min(std::min(requested_bytes, kMaxPooledBytes) / 4 * 5 + kPoolMarginBytes,
                           max_pool_bytes)),
      pooled_bytes_(std::min(requested_bytes, pool_bytes_ / 5 * 4)) {}

Result<std::shared_ptr<BatchMemory>> BatchMemory::create(Runtime& runtime,
                                                         const AgentOptions& options,
                                                         size_t write_buffer_bytes) {
  const bool has_budget = options.host_buffer_bytes != 0;
  // The application keeps three quarters of this process's own address space.
  const size_t max_pool_bytes =
      std::min(read_agent_limits(options.job.local_rank_count).get_max_batch_pool_bytes(),
               get_address_space_limit() / 4);
  std::shared_ptr<BatchMemory> memory(new BatchMemory(
      runtime, has_budget ? options.host_buffer_bytes : write_buffer_bytes, max_pool_bytes));
  if (!has_budget) return memory;
  auto budget = HostBudget::create(runtime, options.host_buffer_bytes, options.job);
  if (!budget.is_ok()) {
    return make_error(budget.status().code(), "EPOCHSTORE_HOST_BUFFER_BYTES cannot be applied: {}",
                      budget.status().message());
  }
  memory->budget_ = *std::move(budget);
  // Batches outside the pool would be copied for an agent. The connector reports a failure.
  static_cast<void>(memory->ensure_pool());
  return memory;
}

bool BatchMemory::is_budget_full(size_t used_bytes, size_t record_bytes) {
  if (!budget_) return false;
  const MutexLock lock(mutex_);
  // Small records are charged by the block, so most of them need no look at the other processes.
  if (used_bytes == used_bytes_ && record_bytes == record_bytes_ && !is_full_) return false;
  is_writing_ |= used_bytes > used_bytes_;
  used_bytes_ = used_bytes;
  record_bytes_ = record_bytes;
  report_usage();
  return is_full_;
}

size_t BatchMemory::report_usage() {
  const SharedPool* const pool = get_pool();
  const size_t free_bytes = pool != nullptr ? pool->get_free_bytes() : 0;
  is_full_ = budget_->check_full(used_bytes_, free_bytes, record_bytes_);
  return free_bytes;
}

void BatchMemory::handle_freed_batches() {
  if (!pool_) return;
  pool_->record_use();
  if (budget_ && !trim_timer_) start_trim_timer(kDrainingTrimIntervals);
}

// Free pages that the budget has no room to reuse only keep this process waiting.
void BatchMemory::handle_wait() {
  if (!budget_) return;
  budget_->handle_wait();
  const MutexLock lock(mutex_);
  is_writing_ = true;
  const size_t reusable_bytes = budget_->is_overcommitted() ? 0 : record_bytes_;
  if (report_usage() > reusable_bytes && is_full_) pool_->release_free_memory();
}

// A new page costs 15 times as much CPU as the copy into it, so a process that is writing keeps its
// free pages. One that is not returns them as soon as another waits.
void BatchMemory::start_trim_timer(int interval_count) {
  trim_timer_ = runtime_.start_timer(interval_count * kBudgetPollInterval, [this] {
    trim_timer_.reset();
    const MutexLock lock(mutex_);
    const bool is_writing = std::exchange(is_writing_, false);
    if (budget_->poll_waiters() && !is_writing) pool_->release_free_memory();
    if (report_usage() != 0 || used_bytes_ != 0) {
      budget_->record_heartbeat();
      start_trim_timer(used_bytes_ != 0 ? kDrainingTrimIntervals : kIdleTrimIntervals);
    }
  });
}

Result<std::shared_ptr<SharedPool>> BatchMemory::ensure_pool() {
  if (pool_) return pool_;
  auto pool = SharedPool::create(runtime_, pool_bytes_);
  RETURN_IF_ERROR(pool);
  pool_ = *std::move(pool);
  pool_->enable_huge_pages(budget_ ? kBudgetSmallPageBytes : kSmallPageBytes);
  published_pool_ = pool_.get();
  return pool_;
}

}  // namespace epochstore::client
