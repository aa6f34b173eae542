#pragma once

#include <span>
#include <vector>

#include "storage/format/batch_key_set.h"

namespace epochstore::storage {

// Holds one group's small batches back, so that they become adjacent on disk. In arrival order,
// reading a group's records would cost one disk request per batch
// (journal/design/storage-layout.md).
class BatchWindow {
 public:
  // For any other batch, framing and a disk request are cheaper than another copy.
  static bool is_small_batch(const BatchView& batch);

  // Copies `batch`, which may share its buffer with a much larger frame.
  void add_batch(const NumberedBatch& batch);
  // In arrival order.
  std::span<const NumberedBatch> get_batches() const { return batches_; }
  size_t get_memory_bytes() const {
    return buffer_bytes_ + batches_.size() * sizeof(NumberedBatch);
  }

 private:
  std::vector<NumberedBatch> batches_;
  BufferList buffers_;
  size_t buffer_bytes_ = 0;
  size_t free_bytes_ = 0;  // At the end of the last buffer.
};

}  // namespace epochstore::storage
