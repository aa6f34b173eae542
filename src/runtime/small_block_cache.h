#pragma once

#include <malloc.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <memory>

namespace epochstore {

// Keeps a thread's freed small blocks for reuse, most recent first. glibc does so for only 7 blocks
// of each size, and a commit's messages have thousands. It takes the others in turn from all over
// the heap, so their cost grows with the stored data (journal/design/manifest-log.md).
//
// While an instance exists, it serves allocate_block() and free_block() on its thread.
class SmallBlockCache {
 public:
  static constexpr size_t kMaxCountPerSize = 8192;
  static constexpr size_t kMaxBytesPerSize = size_t{256} << 10;

  SmallBlockCache() { current_cache = this; }
  SmallBlockCache(const SmallBlockCache&) = delete;
  SmallBlockCache& operator=(const SmallBlockCache&) = delete;
  ~SmallBlockCache() {
    current_cache = nullptr;
    for (size_t index = 0; index < kSizeCount; ++index) {
      while (counts_[index] != 0) std::free(stacks_[index][--counts_[index]]);
    }
  }

  // These two are interchangeable with malloc() and free().
  static void* allocate_block(size_t byte_count) {
    SmallBlockCache* const cache = current_cache;
    // The blocks of a stack have at least 16 x its index + 24 bytes, which are the sizes of glibc.
    const size_t index = (std::max<size_t>(byte_count, 9) - 9) / 16;
    if (cache == nullptr || index >= kSizeCount || cache->counts_[index] == 0) {
      return std::malloc(byte_count);
    }
    return cache->stacks_[index][--cache->counts_[index]];
  }

  static void free_block(void* block) {
    SmallBlockCache* const cache = current_cache;
    const size_t byte_count = cache != nullptr ? malloc_usable_size(block) : 0;
    const size_t index = byte_count >= 24 ? (byte_count - 24) / 16 : kSizeCount;
    if (index >= kSizeCount || cache->counts_[index] == kMaxCountPerSize ||
        cache->counts_[index] * byte_count >= kMaxBytesPerSize) {
      return std::free(block);
    }
    cache->stacks_[index][cache->counts_[index]++] = block;
  }

 private:
  static constexpr size_t kSizeCount = 16;
  // Unlike a linked list, it needs no load from a block, which has often left the CPU's cache.
  using Stack = std::array<void*, kMaxCountPerSize>;

  static inline thread_local SmallBlockCache* current_cache = nullptr;
  std::unique_ptr<Stack[]> stacks_ = std::make_unique_for_overwrite<Stack[]>(kSizeCount);
  std::array<size_t, kSizeCount> counts_{};
};

}  // namespace epochstore
