#include "client/agent/shared_pool.h"

#include <sys/stat.h>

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
    pool_.release_shared_memory();
    if (pool_.get_allocated_bytes() != 0) start_idle_timer();
  });
}

void SharedPool::limit_free_memory(size_t max_free_bytes) {
  struct stat file_status{};
  if (::fstat(descriptor_.get(), &file_status) == 0 &&
      static_cast<size_t>(file_status.st_blocks) * S_BLKSIZE >
          pool_.get_allocated_bytes() + max_free_bytes) {
    pool_.release_shared_memory();
  }
}

}  // namespace epochstore::client
