#pragma once

#include <cstddef>
#include <memory>

#include "common/buffer.h"

namespace epochstore {

// Allocates short-lived bulk buffers from one range of transparent huge pages. Reusing that range
// avoids page faults, and O_DIRECT pins a huge page at the cost of a small one
// (journal/data-path.md). Thread-safe; buffers may outlive the pool.
class BufferPool {
 public:
  // `capacity_bytes` is address space, reserved at the first use. Requests that do not fit go to
  // the heap, so the pool limits nothing.
  explicit BufferPool(size_t capacity_bytes);

  // The same contracts as the functions of Buffer.
  Buffer allocate(size_t size);
  Buffer allocate_aligned(size_t size);

  // Returns to the kernel the free memory above all allocations made since the previous call.
  void release_idle_memory();

 private:
  class Arena;
  std::shared_ptr<Arena> arena_;
};

}  // namespace epochstore
