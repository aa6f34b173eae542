#include "client/write/batch_memory.h"

#include <algorithm>

#include "client/agent/agent_limits.h"
#include "common/error.h"
#include "runtime/process_limits.h"

namespace epochstore::client {
namespace {

// Bounds the address space that an agent maps per process.
constexpr size_t kMaxPooledBytes = size_t{64} << 30;
// Covers records that exceed the write buffer, and batches that a skipped server has yet to take.
constexpr size_t kPoolMarginBytes = size_t{96} << 20;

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

void BatchMemory::trim_pool() {
  if (!pool_) return;
  pool_->record_use();
  if (budget_) pool_->limit_free_memory(budget_->get_reserved_bytes());
}

Result<std::shared_ptr<SharedPool>> BatchMemory::ensure_pool() {
  if (pool_) return pool_;
  auto pool = SharedPool::create(runtime_, pool_bytes_);
  RETURN_IF_ERROR(pool);
  pool_ = *std::move(pool);
  published_pool_ = pool_.get();
  return pool_;
}

}  // namespace epochstore::client
