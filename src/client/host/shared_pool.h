#pragma once

#include <memory>
#include <vector>

#include "client/host/shared_memory.h"
#include "common/file.h"
#include "common/mutex.h"
#include "runtime/runtime.h"

namespace epochstore::client {

// A buffer pool in memory that another process can map. Only its owner writes it. Used on the loop,
// except that allocations are thread-safe.
class SharedPool {
 public:
  // `byte_count` is address space; pages are allocated on demand.
  static Result<std::shared_ptr<SharedPool>> create(Runtime& runtime, size_t byte_count);
  SharedPool(Runtime& runtime, ScopedDescriptor descriptor, const Buffer& memory)
      : runtime_(runtime), descriptor_(std::move(descriptor)), memory_(memory), pool_(memory) {}

  // An exhausted pool returns heap memory.
  Buffer allocate(size_t size);
  // Allocations from `start_offset` on then get whole huge pages, at an eighth of the CPU time of
  // small ones.
  void enable_huge_pages(size_t start_offset);
  // Returns nothing for a buffer outside the pool.
  std::optional<uint64_t> find_offset(const Buffer& buffer) const;
  size_t get_capacity_bytes() const { return memory_.size(); }

  int get_descriptor() const { return descriptor_.get(); }
  // For a pool that no further process will map. Only get_free_bytes() needs the descriptor.
  void close_descriptor() { descriptor_ = ScopedDescriptor(); }

  // The free pages return to the kernel some time after the last call.
  void record_use();
  // Thread-safe. The pages that hold no buffer, and are not returned to the kernel.
  size_t get_free_bytes() const;
  void release_free_memory();

 private:
  void create_huge_pages(size_t first_index, size_t end_index);
  void start_idle_timer();

  Runtime& runtime_;
  ScopedDescriptor descriptor_;
  const Buffer memory_;
  BufferPool pool_;
  Mutex mutex_;
  size_t first_huge_page_index_ ABSL_GUARDED_BY(mutex_) = SIZE_MAX;
  std::vector<bool> is_huge_page_ ABSL_GUARDED_BY(mutex_) = std::vector<bool>(memory_.size() /
                                                                              kHugePageBytes);
  bool was_used_ = false;  // Since the timer started.
  std::unique_ptr<Timer> idle_timer_;
};

}  // namespace epochstore::client
