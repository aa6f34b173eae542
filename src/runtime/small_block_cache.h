#pragma once

#include <malloc.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <memory>
#include <utility>

namespace epochstore {

// Keeps a thread's freed small blocks for reuse, most recent first. glibc does so for only 7 blocks
// of each size, and a commit's messages have thousands. It takes the others in turn from all over
// the heap, so their cost grows with the stored data (journal/design/manifest-log.md).
//
// While an instance exists, it serves allocate_block() and free_block() on its thread.
class SmallBlockCache {
 public:
  static constexpr size_t kMaxCountPerSize = 8192;

  SmallBlockCache() {
    size_t total_count = 0;
    for (size_t index = 0; index < kSizeCount; ++index) total_count += get_capacity(index);
    storage_ = std::make_unique_for_overwrite<void*[]>(total_count);
    void** blocks = storage_.get();
    for (size_t index = 0; index < kSizeCount; ++index) {
      stacks_[index] = {std::exchange(blocks, blocks + get_capacity(index)), 0,
                        get_capacity(index)};
    }
    current_cache = this;
  }
  SmallBlockCache(const SmallBlockCache&) = delete;
  SmallBlockCache& operator=(const SmallBlockCache&) = delete;
  ~SmallBlockCache() {
    current_cache = nullptr;
    for (Stack& stack : stacks_) {
      while (stack.count != 0) std::free(stack.blocks[--stack.count]);
    }
  }

  // The first two are interchangeable with malloc() and free().
  static void* allocate_block(size_t byte_count) {
    const size_t index = get_size_index(byte_count);
    if (index >= kSizeCount) return std::malloc(byte_count);
    Stack* const stack = find_stack(index);
    if (stack == nullptr || stack->count == 0) return std::malloc(get_block_bytes(index));
    return stack->blocks[--stack->count];
  }

  static void free_block(void* block) {
    const size_t byte_count = current_cache != nullptr ? malloc_usable_size(block) : 0;
    if (byte_count < get_block_bytes(0)) return std::free(block);
    free_block(block, get_block_bytes((byte_count - get_block_bytes(0)) / kSizeStepBytes));
  }

  // `byte_count` is what allocate_block() got, which saves two loads from the heap.
  static void free_block(void* block, size_t byte_count) {
    Stack* const stack = find_stack(get_size_index(byte_count));
    if (stack == nullptr || block == nullptr || stack->count == stack->capacity)
      return std::free(block);
    stack->blocks[stack->count++] = block;
  }

 private:
  static constexpr size_t kSizeCount = 128;
  static constexpr size_t kSizeStepBytes = 16;
  // Unlike a linked list, it needs no load from a block, which has often left the CPU's cache.
  struct Stack {
    void** blocks = nullptr;
    size_t count = 0;
    size_t capacity = 0;
  };

  // The blocks of a stack have at least this size, which is one of glibc's.
  static size_t get_block_bytes(size_t index) { return kSizeStepBytes * index + 24; }
  static size_t get_size_index(size_t byte_count) {
    return (std::max<size_t>(byte_count, 9) - 9) / kSizeStepBytes;
  }
  // The larger sizes are mostly coroutine frames. All stacks together hold up to 11 MiB.
  static size_t get_capacity(size_t index) {
    const size_t max_bytes = size_t{index < 16 ? 256U : 64U} << 10;
    return std::min(kMaxCountPerSize, max_bytes / get_block_bytes(index));
  }
  static Stack* find_stack(size_t index) {
    return current_cache != nullptr && index < kSizeCount ? &current_cache->stacks_[index]
                                                          : nullptr;
  }

  static inline thread_local SmallBlockCache* current_cache = nullptr;
  std::unique_ptr<void*[]> storage_;
  std::array<Stack, kSizeCount> stacks_;
};

}  // namespace epochstore
