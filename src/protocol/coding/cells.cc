#include "protocol/coding/cells.h"

#include <functional>
#include <numeric>
#include <utility>

#include "common/buffer.h"
#include "common/hash.h"
#include "epochstore/limits.h"

namespace epochstore {
namespace {

// Smaller cells cost more to gather than to send.
constexpr size_t kMinCellBytes = 256;
constexpr size_t kMaxReservedRunCount = 128;

// A row is the fewest last dimensions that fill a cell, and a plane adds the next dimension above
// length 1. Parity is as long as the longest fragment, so a record should have many cells.
CellGrid make_rotated_grid(const ArraySpec& spec, uint32_t data_count) {
  // Models keep all levels on one rank, and each level gives its record a cell. Larger cells then
  // suffice, which cost less to copy.
  constexpr size_t kManyPlaneCount = 40;
  constexpr size_t kLargeCellBytes = 1024;
  // No cell divides a unit, since fill values and the codec need whole elements.
  size_t unit_bytes = spec.element_bytes;
  size_t row_bytes = spec.element_bytes;
  auto length = spec.chunk_shape.rbegin();
  const auto end = spec.chunk_shape.rend();
  for (; length != end && (row_bytes < kMinCellBytes || *length == 1); ++length) {
    if (*length != 1) unit_bytes = std::exchange(row_bytes, row_bytes * *length);
  }
  row_bytes = std::max(row_bytes, kMinCellBytes);
  const size_t plane_row_count = length != end ? *length++ : 1;
  const bool has_many_planes =
      std::accumulate(length, end, size_t{1}, std::multiplies()) >= kManyPlaneCount;
  const size_t cell_count = has_many_planes ? round_up(row_bytes, kLargeCellBytes) / kLargeCellBytes
                                            : row_bytes / kMinCellBytes;
  const size_t cell_bytes = round_up(round_up(row_bytes, cell_count) / cell_count, unit_bytes);
  return {data_count, static_cast<uint32_t>(std::min(cell_bytes, row_bytes)),
          static_cast<uint32_t>(row_bytes), static_cast<uint32_t>(plane_row_count)};
}

// A cell is one row of the chunk, or enough rows for kMinCellBytes.
CellGrid make_unrotated_grid(const ArraySpec& spec, uint32_t data_count) {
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

}  // namespace

bool CellGrid::has_valid_rotation() const {
  return is_rotated() ? cell_bytes <= row_bytes && plane_row_count != 0 &&
                            uint64_t{row_bytes} * plane_row_count <= kMaxChunkBytes
                      : plane_row_count == 0;
}

uint32_t CellGrid::get_fragment_index(uint32_t offset) const {
  return CellLocator(*this).find_cell(offset).fragment_index;
}

RunList CellGrid::filter_runs(const RunList& runs, uint32_t fragment_index) const {
  const uint64_t period_bytes = uint64_t{cell_bytes} * data_count;
  CellLocator locator(*this);
  RunList result;
  result.reserve(std::min(runs.size(), kMaxReservedRunCount));
  for (const Run& run : runs) {
    for (uint64_t offset = run.offset; offset < run.get_end(); offset = locator.get_row_end()) {
      const CellLocator::Cell first = locator.find_cell(static_cast<uint32_t>(offset));
      const uint64_t end = std::min<uint64_t>(locator.get_row_end(), run.get_end());
      const uint64_t skipped_count = fragment_index - first.fragment_index +
                                     (fragment_index < first.fragment_index ? data_count : 0);
      for (uint64_t cell = first.begin + skipped_count * cell_bytes; cell < end;
           cell += period_bytes) {
        const uint64_t begin = std::max(cell, offset);
        append_run(result, static_cast<uint32_t>(begin),
                   static_cast<uint32_t>(std::min(cell + cell_bytes, end) - begin));
      }
    }
  }
  return result;
}

void CellGrid::count_fragment_bytes(uint32_t begin, uint32_t end,
                                    std::span<uint32_t> byte_counts) const {
  uint64_t offset = begin;
  uint64_t equal_bytes = 0;
  // Any `data_count` planes' worth of bytes gives the fragments equal shares. So do the rows within
  // one plane, and the cells within one row.
  const auto skip_periods = [&](uint64_t unit_bytes, uint64_t limit) {
    if (limit - offset < unit_bytes * data_count) return;
    const uint64_t byte_count = (limit - offset) / (unit_bytes * data_count) * unit_bytes;
    equal_bytes += byte_count;
    offset += byte_count * data_count;
  };
  const uint64_t plane_bytes = uint64_t{row_bytes} * plane_row_count;
  CellLocator locator(*this);
  while (offset < end) {
    if (is_rotated() && end - offset >= uint64_t{row_bytes} * data_count) {
      skip_periods(plane_bytes, end);
      skip_periods(row_bytes, std::min<uint64_t>(offset - offset % plane_bytes + plane_bytes, end));
    }
    auto [fragment_index, cell_begin] = locator.find_cell(static_cast<uint32_t>(offset));
    const uint64_t row_end = std::min<uint64_t>(locator.get_row_end(), end);
    uint64_t max_length = cell_begin + cell_bytes - offset;
    for (skip_periods(cell_bytes, row_end); offset < row_end; max_length = cell_bytes) {
      const uint64_t length = std::min(max_length, row_end - offset);
      byte_counts[fragment_index] += static_cast<uint32_t>(length);
      offset += length;
      if (++fragment_index == data_count) fragment_index = 0;
    }
  }
  if (equal_bytes == 0) return;
  for (uint32_t& count : byte_counts.first(data_count)) count += static_cast<uint32_t>(equal_bytes);
}

CellGrid make_chunk_grid(const ArraySpec& spec, uint32_t data_count, bool has_rotated_cells) {
  return has_rotated_cells ? make_rotated_grid(spec, data_count)
                           : make_unrotated_grid(spec, data_count);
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
