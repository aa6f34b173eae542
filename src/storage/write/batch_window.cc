#include "storage/write/batch_window.h"

#include <algorithm>
#include <bit>

namespace epochstore::storage {
namespace {

constexpr size_t kSmallRecordBytes = size_t{2} << 10;
constexpr size_t kMaxSmallBatchBytes = size_t{128} << 10;
constexpr size_t kMaxBufferBytes = size_t{64} << 10;

}  // namespace

bool BatchWindow::is_small_batch(const BatchView& batch) {
  return batch.encoding.size() <=
         std::clamp(batch.record_count * kSmallRecordBytes, kSmallBatchBytes, kMaxSmallBatchBytes);
}

void BatchWindow::add_batch(const NumberedBatch& batch) {
  const size_t size = batch.encoding.size();
  if (free_bytes_ < size) {
    // Whole multiples leave little unused if the following batches are similar.
    free_bytes_ = round_up(std::clamp(buffer_bytes_, size_t{1}, kMaxBufferBytes), size);
    // malloc searches a list with one node per distinct size of large free blocks.
    if (buffer_bytes_ >= 4 * size) free_bytes_ = std::max(size, std::bit_floor(free_bytes_));
    buffer_bytes_ += buffers_.emplace_back(Buffer::allocate(free_bytes_)).size();
  }
  char* const copy = buffers_.back().data() + buffers_.back().size() - free_bytes_;
  free_bytes_ -= size;
  NumberedBatch& stored = batches_.emplace_back(batch);
  stored.encoding = {copy, size};
  stored.encoded_records = stored.encoding.substr(size - batch.encoded_records.size());
  write_bytes(copy, batch.encoding);
}

}  // namespace epochstore::storage
