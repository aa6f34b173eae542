#include "common/buffer_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory_resource>
#include <set>
#include <utility>

#include "common/mutex.h"

#if __has_include(<sanitizer/asan_interface.h>)
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(address, size)
#define ASAN_UNPOISON_MEMORY_REGION(address, size)
#endif

namespace epochstore {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;
// Rounding a smaller buffer up to whole blocks would waste over a third of them.
constexpr size_t kMinPooledBytes = 2 * kDiskBlockBytes;
// If so large a buffer goes to the heap, the gaps that were too small for it can be half of the
// pool, and would stay resident beside it.
constexpr size_t kMinReleasingBytes = size_t{16} << 20;

// How far resident memory should reach past `used_bytes`. A burst of writes must fit before the
// page that is being faulted, since it would skip that page and fault the next one.
size_t get_headroom_bytes(size_t used_bytes) {
  if (used_bytes <= kHugePageBytes) return 0;
  return std::clamp(used_bytes / 2, kHugePageBytes, 4 * kHugePageBytes);
}

}  // namespace

// A best-fit allocator, which takes from the untouched end of the range last.
class BufferPool::Arena {
 public:
  explicit Arena(size_t capacity_bytes)
      : capacity_bytes_(round_up(capacity_bytes, kHugePageBytes)) {}
  explicit Arena(Buffer shared_memory)
      : capacity_bytes_(shared_memory.size()),
        shared_memory_(std::move(shared_memory)),
        mapping_(shared_memory_.data()),
        base_(shared_memory_.data()) {
    add_free_extent(0, capacity_bytes_);
  }
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena() {
    if (base_ == nullptr) return;
    ASAN_UNPOISON_MEMORY_REGION(base_, touched_end_);
    if (shared_memory_.empty()) munmap(mapping_, capacity_bytes_ + kHugePageBytes);
  }

  // Returns null if no free extent has `size` bytes.
  char* allocate_extent(size_t size) {
    const MutexLock lock(mutex_);
    if (mapping_ == nullptr) map_memory();
    const auto best_fit = extents_by_size_.lower_bound({size, 0});
    if (best_fit == extents_by_size_.end()) {
      if (size >= kMinReleasingBytes && shared_memory_.empty()) release_free_pages(0);
      return nullptr;
    }
    const auto [free_bytes, offset] = *best_fit;
    remove_free_extent(offset, free_bytes);
    if (free_bytes > size) add_free_extent(offset + size, free_bytes - size);
    recent_end_ = std::max(recent_end_, offset + size);
    touched_end_ = std::max(touched_end_, recent_end_);
    ASAN_UNPOISON_MEMORY_REGION(base_ + offset, size);
    return base_ + offset;
  }

  // Returns null unless the page after `resident_end_` will soon be needed, and is free.
  char* allocate_next_page() {
    const MutexLock lock(mutex_);
    const size_t headroom_bytes = get_headroom_bytes(recent_end_);
    if (headroom_bytes == 0 || recent_end_ + headroom_bytes <= resident_end_) return nullptr;
    const size_t start = std::max(resident_end_, round_up(recent_end_, kHugePageBytes));
    const size_t end = resident_end_ = start + kHugePageBytes;
    const auto next = extents_by_offset_.upper_bound(start);
    if (next == extents_by_offset_.begin()) return nullptr;
    const auto [offset, free_bytes] = *std::prev(next);
    if (offset + free_bytes < end) return nullptr;
    remove_free_extent(offset, free_bytes);
    if (offset < start) add_free_extent(offset, start - offset);
    if (end < offset + free_bytes) add_free_extent(end, offset + free_bytes - end);
    touched_end_ = std::max(touched_end_, end);
    ASAN_UNPOISON_MEMORY_REGION(base_ + start, kHugePageBytes);
    return base_ + start;
  }

  void free_extent(char* address, size_t size) {
    ASAN_POISON_MEMORY_REGION(address, size);
    const MutexLock lock(mutex_);
    auto offset = static_cast<size_t>(address - base_);
    if (const auto next = extents_by_offset_.find(offset + size);
        next != extents_by_offset_.end()) {
      size += next->second;
      remove_free_extent(next->first, next->second);
    }
    if (const auto next = extents_by_offset_.lower_bound(offset);
        next != extents_by_offset_.begin()) {
      const auto [previous_offset, previous_size] = *std::prev(next);
      if (previous_offset + previous_size == offset) {
        remove_free_extent(previous_offset, previous_size);
        offset = previous_offset;
        size += previous_size;
      }
    }
    add_free_extent(offset, size);
  }

  void release_idle_memory() {
    const MutexLock lock(mutex_);
    const size_t retained_end = recent_end_ + get_headroom_bytes(recent_end_);
    recent_end_ = 0;
    resident_end_ = std::min(resident_end_, round_up(retained_end, kHugePageBytes));
    release_free_pages(retained_end);
  }

  void release_shared_memory() {
    const MutexLock lock(mutex_);
    for (const auto& [offset, size] : extents_by_offset_)
      madvise(base_ + offset, size, MADV_REMOVE);
  }

  size_t get_allocated_bytes() {
    const MutexLock lock(mutex_);
    return base_ != nullptr ? capacity_bytes_ - free_bytes_ : 0;
  }

 private:
  void release_free_pages(size_t min_offset) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const size_t touched_end = round_up(touched_end_, kHugePageBytes);
    for (const auto& [offset, size] : extents_by_offset_) {
      const size_t start = round_up(std::max(offset, min_offset), kHugePageBytes);
      const size_t end = std::min(round_down(offset + size, kHugePageBytes), touched_end);
      if (start < end) madvise(base_ + start, end - start, MADV_DONTNEED);
    }
  }

  // After a failure, such as a limit on address space, the arena stays empty.
  void map_memory() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (capacity_bytes_ == 0) return;
    mapping_ = mmap(nullptr, capacity_bytes_ + kHugePageBytes, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapping_ == MAP_FAILED) return;
    const auto address = reinterpret_cast<uintptr_t>(mapping_);
    base_ = static_cast<char*>(mapping_) + (round_up(address, kHugePageBytes) - address);
    // A huge page's first fault can take 100 ms in a VM, which a process that only makes small
    // reads would never recoup (journal/design/read-path.md).
    madvise(base_ + kHugePageBytes, capacity_bytes_ - kHugePageBytes, MADV_HUGEPAGE);
    add_free_extent(0, capacity_bytes_);
  }

  void add_free_extent(size_t offset, size_t size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    extents_by_offset_.emplace(offset, size);
    extents_by_size_.emplace(size, offset);
    free_bytes_ += size;
  }

  void remove_free_extent(size_t offset, size_t size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    extents_by_offset_.erase(offset);
    extents_by_size_.erase({size, offset});
    free_bytes_ -= size;
  }

  const size_t capacity_bytes_;
  const Buffer shared_memory_;  // If it is empty, the arena maps its own.
  Mutex mutex_;
  void* mapping_ ABSL_GUARDED_BY(mutex_) = nullptr;
  char* base_ ABSL_GUARDED_BY(mutex_) = nullptr;  // The first huge page boundary in `mapping_`.
  std::pmr::unsynchronized_pool_resource node_memory_;
  // The free extents: from offset to size, and as pairs of size and offset.
  std::pmr::map<size_t, size_t> extents_by_offset_ ABSL_GUARDED_BY(mutex_){&node_memory_};
  std::pmr::set<std::pair<size_t, size_t>> extents_by_size_ ABSL_GUARDED_BY(mutex_){&node_memory_};
  size_t free_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t touched_end_ ABSL_GUARDED_BY(mutex_) = 0;  // Of all allocations.
  size_t recent_end_ ABSL_GUARDED_BY(mutex_) =
      0;  // Of the allocations since release_idle_memory().
  size_t resident_end_ ABSL_GUARDED_BY(mutex_) = 0;  // The pages below it need no prefault.
};

struct BufferPool::ExtentDeleter {
  std::shared_ptr<Arena> arena;
  size_t extent_bytes = 0;

  void operator()(char* extent) const { arena->free_extent(extent, extent_bytes); }
};

BufferPool::BufferPool(size_t capacity_bytes) : arena_(std::make_shared<Arena>(capacity_bytes)) {}

BufferPool::BufferPool(Buffer shared_memory)
    : arena_(std::make_shared<Arena>(std::move(shared_memory))) {}

Buffer BufferPool::allocate(size_t size) {
  return size < kMinPooledBytes ? Buffer::allocate(size) : allocate_aligned(size);
}

size_t BufferPool::get_padded_bytes(size_t size) {
  return size < kMinPooledBytes ? size : round_up(size, kDiskBlockBytes);
}

Buffer BufferPool::allocate_aligned(size_t size) {
  const size_t extent_bytes = round_up(std::max<size_t>(size, 1), kDiskBlockBytes);
  char* const address = arena_->allocate_extent(extent_bytes);
  if (address == nullptr) return Buffer::allocate_aligned(size);
  return wrap_extent(address, extent_bytes, size);
}

Buffer BufferPool::take_page_to_prefault() {
  char* const address = arena_->allocate_next_page();
  return address != nullptr ? wrap_extent(address, kHugePageBytes, kHugePageBytes) : Buffer();
}

Buffer BufferPool::wrap_extent(char* address, size_t extent_bytes, size_t size) {
  return {std::shared_ptr<char>(address, ExtentDeleter{arena_, extent_bytes}), size};
}

Buffer BufferPool::try_shrink(const Buffer& buffer, size_t size) {
  auto* const deleter = buffer.find_deleter<ExtentDeleter>();
  if (deleter == nullptr) return {};
  const size_t kept_bytes = round_up(std::max<size_t>(size, 1), kDiskBlockBytes);
  if (kept_bytes < deleter->extent_bytes) {
    deleter->arena->free_extent(buffer.data() + kept_bytes, deleter->extent_bytes - kept_bytes);
    deleter->extent_bytes = kept_bytes;
  }
  return buffer.slice(0, size);
}

void BufferPool::release_idle_memory() { arena_->release_idle_memory(); }

void BufferPool::release_shared_memory() { arena_->release_shared_memory(); }

size_t BufferPool::get_allocated_bytes() const { return arena_->get_allocated_bytes(); }

}  // namespace epochstore
