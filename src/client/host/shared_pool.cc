#include "client/host/shared_pool.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

#include "common/error.h"

namespace epochstore::client {
namespace {

constexpr Duration kMemoryRetention = std::chrono::seconds(10);
// The C library may be older than MADV_POPULATE_WRITE and MADV_COLLAPSE.
constexpr int kPopulateWriteAdvice = 23;
constexpr int kCollapseAdvice = 25;

}  // namespace

Result<std::shared_ptr<SharedPool>> SharedPool::create(Runtime& runtime, size_t byte_count) {
  Result<ScopedDescriptor> descriptor = create_shared_memory(round_up(byte_count, kDiskBlockBytes));
  RETURN_IF_ERROR(descriptor);
  const Result<Buffer> memory = map_shared_memory(descriptor->get(), /*is_writable=*/true);
  RETURN_IF_ERROR(memory);
  return std::make_shared<SharedPool>(runtime, *std::move(descriptor), *memory);
}

std::optional<uint64_t> SharedPool::find_offset(const Buffer& buffer) const {
  return find_buffer_offset(memory_, buffer);
}

void SharedPool::enable_huge_pages(size_t start_offset) {
  const MutexLock lock(mutex_);
  first_huge_page_index_ = start_offset / kHugePageBytes;
}

Buffer SharedPool::allocate(size_t size) {
  Buffer buffer = pool_.allocate(size);
  if (const std::optional<uint64_t> offset = find_offset(buffer)) {
    create_huge_pages(*offset / kHugePageBytes, (*offset + size - 1) / kHugePageBytes + 1);
  }
  return buffer;
}

// MADV_COLLAPSE, from Linux 6.1, ignores `shmem_enabled`, which most hosts set to `never`. It needs
// one small page in each huge one, and keeps their contents.
void SharedPool::create_huge_pages(size_t first_index, size_t end_index) {
  const MutexLock lock(mutex_);
  first_index = std::max(first_index, first_huge_page_index_);
  end_index = std::min(end_index, is_huge_page_.size());
  while (first_index < end_index && is_huge_page_[first_index]) ++first_index;
  if (first_index >= end_index) return;
  for (size_t index = first_index; index < end_index; ++index) {
    is_huge_page_[index] = true;
    ::madvise(memory_.data() + index * kHugePageBytes, 1, kPopulateWriteAdvice);
  }
  ::madvise(memory_.data() + first_index * kHugePageBytes,
            (end_index - first_index) * kHugePageBytes, kCollapseAdvice);
}

void SharedPool::release_free_memory() {
  const MutexLock lock(mutex_);
  pool_.release_shared_memory();
  is_huge_page_.assign(is_huge_page_.size(), false);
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
