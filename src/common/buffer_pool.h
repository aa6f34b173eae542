#pragma once

#include <cstddef>
#include <memory>

#include "common/buffer.h"

namespace epochstore {

// Allocates short-lived bulk buffers from one range of transparent huge pages. Reusing that range
// avoids page faults, and O_DIRECT pins a huge page at the cost of a small one
// (journal/design/data-path.md). Thread-safe; buffers may outlive the pool.
class BufferPool {
 public:
  // `capacity_bytes` is address space, reserved at the first use. Requests that do not fit go to
  // the heap, so the pool limits nothing.
  explicit BufferPool(size_t capacity_bytes);
  // Allocates from a shared mapping instead of huge pages.
  explicit BufferPool(Buffer shared_memory);

  // The same contracts as the functions of Buffer.
  Buffer allocate(size_t size);
  Buffer allocate_aligned(size_t size);
  // Returns the first `size` bytes of `buffer`, and gives the rest back to its pool. `buffer` is a
  // whole result of allocate(), whose other bytes nothing uses any more. Returns an empty buffer,
  // and changes nothing, if it came from the heap.
  static Buffer try_shrink(const Buffer& buffer, size_t size);
  // The memory that allocate() takes for `size` bytes, padding included.
  static size_t get_padded_bytes(size_t size);

  // While allocations approach memory that was never used, returns its next huge page, and
  // otherwise nothing. The caller writes to it on another thread and drops it, so that no event
  // loop waits for that page fault (journal/design/aggregation.md).
  Buffer take_page_to_prefault();

  // Returns to the kernel the free memory above all allocations made since the previous call,
  // except what take_page_to_prefault() would offer again.
  void release_idle_memory();
  // For a pool in a shared mapping: returns all free memory to the kernel.
  void release_shared_memory();
  size_t get_allocated_bytes() const;

 private:
  class Arena;
  struct ExtentDeleter;

  Buffer wrap_extent(char* address, size_t extent_bytes, size_t size);

  std::shared_ptr<Arena> arena_;
};

}  // namespace epochstore
