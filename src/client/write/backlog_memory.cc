#include "client/write/backlog_memory.h"

#include <sys/mman.h>

#include <algorithm>

#include "client/host/shared_memory.h"

namespace epochstore::client {
namespace {

constexpr size_t kMappingBytes = size_t{32} << 20;
// Bounds the unused end of a mapping.
constexpr size_t kMinAllocationsPerMapping = 4;
// A writer that waits for a mapping to be freed sees that this late at most.
constexpr Duration kWaitingPollInterval = std::chrono::milliseconds(10);

}  // namespace

BacklogMemory::BacklogMemory(Runtime& runtime, Dispatcher& dispatcher,
                             std::shared_ptr<BacklogBudget> budget, Handlers handlers)
    : runtime_(runtime),
      dispatcher_(dispatcher),
      budget_(std::move(budget)),
      handlers_(std::move(handlers)) {}

void BacklogMemory::raise_capacity(size_t byte_count) {
  const MutexLock lock(mutex_);
  if (is_disabled_) return;
  capacity_bytes_ = std::max(capacity_bytes_, byte_count);
  has_space_ = true;
}

Buffer BacklogMemory::try_allocate(size_t size) {
  const MutexLock lock(mutex_);
  if (!has_space_) return {};
  if (Buffer buffer = allocate_from_mapping(size); !buffer.empty()) return buffer;
  if (try_add_mapping(size)) return allocate_from_mapping(size);
  has_space_ = false;
  refused_mapped_bytes_ = *mapped_bytes_;
  return {};
}

// An exhausted pool returns heap memory, which stays untouched.
Buffer BacklogMemory::allocate_from_mapping(size_t size) {
  if (!pool_ || size > mapping_.size() - pool_->get_allocated_bytes()) return {};
  Buffer buffer = pool_->allocate_aligned(size);
  return find_buffer_offset(mapping_, buffer) ? buffer : Buffer();
}

bool BacklogMemory::try_add_mapping(size_t min_bytes) {
  pool_.reset();
  mapping_ = {};
  const size_t byte_count = round_up(
      std::max(std::min(kMappingBytes, capacity_bytes_), kMinAllocationsPerMapping * min_bytes),
      kHugePageBytes);
  const size_t mapped_bytes = *mapped_bytes_;
  if (mapped_bytes >= capacity_bytes_ || !budget_->try_reserve(mapped_bytes, byte_count)) {
    return false;
  }
  if (!std::exchange(is_polling_, true)) dispatcher_.post([this] { poll_budget(); });
  const Result<Buffer> memory = map_private_memory(byte_count);
  if (!memory.is_ok()) return false;
  *mapped_bytes_ += byte_count;
  auto release = [owner = *memory, total = mapped_bytes_](char* /*address*/) mutable {
    *total -= std::exchange(owner, {}).size();
  };
  mapping_ = Buffer({memory->data(), std::move(release)}, byte_count);
  pool_.emplace(mapping_);
  return true;
}

void BacklogMemory::poll_budget() {
  MutexLock lock(mutex_);
  if (pool_ && (is_disabled_ || pool_->get_allocated_bytes() == 0)) {
    pool_.reset();
    mapping_ = {};
  }
  const size_t mapped_bytes = *mapped_bytes_;
  const Result<Duration> delay = budget_->check_pressure(mapped_bytes);
  const bool has_new_pressure = !delay.is_ok() && !std::exchange(is_disabled_, true);
  const bool had_space = has_space_;
  const bool has_space = !is_disabled_ && (had_space || mapped_bytes < refused_mapped_bytes_);
  has_space_ = has_space;
  is_polling_ = mapped_bytes != 0;
  lock.unlock();

  runtime_.get_metrics().set_gauge("client_backlog_bytes", static_cast<double>(mapped_bytes));
  if (mapped_bytes != 0) {
    const Duration interval = delay.is_ok() ? *delay : kWaitingPollInterval;
    poll_timer_ = runtime_.start_timer(
        has_space ? interval : std::min(interval, kWaitingPollInterval), [this] { poll_budget(); });
  }
  if (has_new_pressure) {
    runtime_.log(LogLevel::kWarning, "{}; writes now block while the write buffer is full",
                 delay.status().message());
  }
  // A writer may have been filling an allocation at the previous call.
  if (!delay.is_ok()) handlers_.on_pressure(delay.status());
  if (has_space && !had_space) handlers_.on_space();
}

}  // namespace epochstore::client
