#include "client/agent/shared_pool.h"

#include <sys/stat.h>

#include <algorithm>

#include "client/agent/shared_memory.h"
#include "common/error.h"

namespace epochstore::client {
namespace {

constexpr Duration kMemoryRetention = std::chrono::seconds(10);

}  // namespace

Result<std::shared_ptr<SharedPool>> SharedPool::create(Runtime& runtime, size_t byte_count) {
  Result<ScopedDescriptor> descriptor = create_shared_memory(round_up(byte_count, kDiskBlockBytes));
  RETURN_IF_ERROR(descriptor);
  const Result<Buffer> memory = map_shared_memory(descriptor->get(), /*is_writable=*/true);
  RETURN_IF_ERROR(memory);
  return std::make_shared<SharedPool>(runtime, *std::move(descriptor), *memory);
}

std::optional<uint64_t> SharedPool::find_offset(const Buffer& buffer) const {
  if (std::less()(buffer.data(), memory_.data()) ||
      std::greater_equal()(buffer.data(), memory_.data() + memory_.size())) {
    return std::nullopt;
  }
  return static_cast<uint64_t>(buffer.data() - memory_.data());
}

void SharedPool::record_use() {
  was_used_ = true;
  if (!idle_timer_) start_idle_timer();
}

void SharedPool::start_idle_timer() {
  idle_timer_ = runtime_.start_timer(kMemoryRetention, [this] {
    idle_timer_.reset();
    if (std::exchange(was_used_, false)) return start_idle_timer();
    release_free_memory();
    if (pool_.get_allocated_bytes() != 0) start_idle_timer();
  });
}

size_t SharedPool::get_free_bytes() const {
  struct stat file_status{};
  ::fstat(descriptor_.get(), &file_status);
  const size_t resident_bytes = static_cast<size_t>(file_status.st_blocks) * S_BLKSIZE;
  return resident_bytes - std::min(resident_bytes, pool_.get_allocated_bytes());
}

}  // namespace epochstore::client
