#include "storage/batch_window.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace epochstore::storage {

void BatchWindow::add_batch(const Batch& batch) {
  const size_t size = batch.bytes.size();
  if (free_space_.size() < size) free_space_ = Buffer::allocate(8 * kMaxBatchBytes);
  Buffer bytes = free_space_.slice(0, size);
  free_space_ = free_space_.slice(size, free_space_.size() - size);
  std::copy_n(batch.bytes.data(), size, bytes.data());
  const std::string_view records = bytes.view().substr(size - batch.encoded_records.size());
  batches_.push_back({batch.header, batch.hash, std::move(bytes), records});
  byte_count_ += size;
}

std::vector<Batch> BatchWindow::take_batches() {
  std::vector<std::tuple<ContainerId, EpochNumber, GroupId, uint32_t>> positions;
  positions.reserve(batches_.size());
  for (const Batch& batch : batches_) {
    const BatchHeader& header = batch.header;
    positions.emplace_back(header.container, header.epoch, header.group, positions.size());
  }
  std::ranges::sort(positions);
  std::vector<Batch> sorted;
  sorted.reserve(positions.size());
  for (const auto& position : positions) sorted.push_back(std::move(batches_[get<3>(position)]));
  *this = {};
  return sorted;
}

}  // namespace epochstore::storage
