#include "protocol/coding/cells.h"

#include <functional>
#include <numeric>

#include "common/buffer.h"
#include "common/hash.h"
#include "protocol/coding/erasure_code.h"

namespace epochstore {

RunList CellGrid::filter_runs(const RunList& runs, uint32_t fragment_index) const {
  const uint32_t period_bytes = cell_bytes * data_count;
  RunList result;
  for (const Run& run : runs) {
    for (uint32_t cell = run.offset - run.offset % period_bytes + fragment_index * cell_bytes;
         cell < run.get_end(); cell += period_bytes) {
      const uint32_t begin = std::max(cell, run.offset);
      const uint32_t end = std::min(cell + cell_bytes, run.get_end());
      if (begin < end) append_run(result, begin, end - begin);
    }
  }
  return result;
}

CellGrid make_chunk_grid(const ArraySpec& spec, uint32_t data_count) {
  // Smaller cells cost more to gather than to send.
  constexpr size_t kMinCellBytes = 256;
  // With fewer, the longest fragment, and so the parity, exceeds the mean by more than an eighth.
  constexpr size_t kMinCellsPerFragment = 8;
  constexpr size_t kFallbackCellBytes = 1024;
  const Shape& shape = spec.chunk_shape;
  const size_t chunk_bytes =
      std::accumulate(shape.begin(), shape.end(), size_t{spec.element_bytes}, std::multiplies());
  size_t cell_bytes =
      round_up(kMinCellBytes, (shape.empty() ? 1 : shape.back()) * spec.element_bytes);
  if (chunk_bytes / cell_bytes < kMinCellsPerFragment * data_count) {
    cell_bytes = round_up(kFallbackCellBytes, spec.element_bytes);
  }
  return {data_count, static_cast<uint32_t>(cell_bytes)};
}

CellGrid make_value_grid(size_t value_bytes, uint32_t data_count) {
  // The codec finds numbers in a value only if they stay aligned.
  constexpr size_t kAlignmentBytes = 8;
  const size_t padded_bytes =
      round_up(std::max<size_t>(value_bytes, 1), kAlignmentBytes * data_count);
  return {data_count, static_cast<uint32_t>(padded_bytes / data_count)};
}

// get_group() seeds the same hash with `object.low`, so the two results are independent.
SlotRotation::SlotRotation(const ObjectId& object, std::string_view key, uint32_t data_count)
    : slot_count_(data_count + kParityCount),
      first_slot_(static_cast<uint32_t>(compute_hash64(key, object.high)) % slot_count_) {}

}  // namespace epochstore
