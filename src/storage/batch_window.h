#pragma once

#include <vector>

#include "protocol/batch.h"

namespace epochstore::storage {

// Holds small batches back, so that those of one group become adjacent on disk. In arrival order,
// reading a group's records would cost one disk request per batch (journal/storage-layout.md).
class BatchWindow {
 public:
  static constexpr size_t kMaxBatchBytes = size_t{8} << 10;

  // Copies `batch`, which may share its buffer with a much larger frame.
  void add_batch(const Batch& batch);
  size_t get_memory_bytes() const { return byte_count_ + batches_.size() * sizeof(Batch); }
  // By container, epoch and group; otherwise in arrival order. Leaves the window empty.
  std::vector<Batch> take_batches();

 private:
  std::vector<Batch> batches_;
  Buffer free_space_;
  size_t byte_count_ = 0;
};

}  // namespace epochstore::storage
