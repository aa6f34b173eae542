#include "client/array/selection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>

#include "client/array/index_list_splitter.h"
#include "common/coding.h"
#include "common/error.h"
#include "protocol/data/region.h"

namespace epochstore::client {
namespace {

constexpr uint64_t kMaxSelectionBytes = std::numeric_limits<int64_t>::max();

// Returns the product, or the highest value if it overflows.
uint64_t multiply_saturating(uint64_t factor, std::span<const uint64_t> lengths) {
  for (const uint64_t length : lengths) {
    if (__builtin_mul_overflow(factor, length, &factor)) {
      factor = std::numeric_limits<uint64_t>::max();
    }
  }
  return factor;
}

uint64_t get_step(const Hyperslab& slab, size_t dimension) {
  return slab.step.empty() ? 1 : slab.step[dimension];
}

Status validate_hyperslab(const Shape& shape, const Hyperslab& slab) {
  if (slab.start.size() != shape.size() || slab.count.size() != shape.size() ||
      (!slab.step.empty() && slab.step.size() != shape.size())) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "start {}, count {} and step {} must have one value per dimension of shape {}", slab.start,
        slab.count, slab.step, shape);
  }
  for (size_t dimension = 0; dimension < shape.size(); ++dimension) {
    const uint64_t start = slab.start[dimension];
    const uint64_t count = slab.count[dimension];
    const uint64_t step = get_step(slab, dimension);
    const uint64_t length = shape[dimension];
    if (step == 0) {
      return make_error(ErrorCode::kInvalidArgument, "step is 0 in dimension {}", dimension);
    }
    if (count == 0 ? start > length : start >= length || count - 1 > (length - 1 - start) / step) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "selection is out of bounds in dimension {} of shape {}: start {}, count {}, step {}",
          dimension, shape, start, count, step);
    }
  }
  return {};
}

Status validate_index_list(const Shape& shape, const IndexList& list) {
  if (list.indexes.empty()) return {};
  uint64_t max_index = 0;
  for (const uint64_t index : list.indexes) max_index = std::max(max_index, index);
  if (max_index < multiply_saturating(1, shape)) return {};
  return make_error(ErrorCode::kInvalidArgument, "index {} is out of bounds for shape {}",
                    max_index, shape);
}

Status validate_strides(std::span<const uint64_t> counts, std::span<const int64_t> strides) {
  if (strides.size() != counts.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "strides {} must have one value per dimension of a selection of shape {}",
                      strides, counts);
  }
  __int128 extent = 0;
  for (size_t dimension = 0; dimension < counts.size(); ++dimension) {
    const __int128 stride = strides[dimension];
    if (counts[dimension] != 0) extent += (stride < 0 ? -stride : stride) * (counts[dimension] - 1);
    if (extent > kMaxSelectionBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "strides {} overflow the address space for a selection of shape {}",
                        strides, counts);
    }
  }
  return {};
}

// Returns the memory stride of each dimension of a selection of shape `counts`.
Result<std::vector<int64_t>> resolve_strides(std::span<const uint64_t> counts,
                                             uint32_t element_bytes,
                                             const std::optional<MemoryLayout>& memory) {
  const uint64_t byte_count = multiply_saturating(element_bytes, counts);
  if (byte_count > kMaxSelectionBytes) {
    return make_error(ErrorCode::kLimitExceeded, "a selection of shape {} exceeds {} bytes", counts,
                      kMaxSelectionBytes);
  }
  if (memory && memory->byte_count != byte_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "byte_count is {}, but a selection of shape {} has {} bytes",
                      memory->byte_count, counts, byte_count);
  }
  if (memory && !memory->has_data && byte_count != 0) {
    return make_error(ErrorCode::kInvalidArgument, "data is null for {} bytes", byte_count);
  }
  if (memory && !memory->strides.empty()) {
    RETURN_IF_ERROR(validate_strides(counts, memory->strides));
    return std::vector(memory->strides.begin(), memory->strides.end());
  }
  std::vector<int64_t> strides(counts.size());
  uint64_t stride = element_bytes;
  for (size_t dimension = counts.size(); dimension-- > 0; stride *= counts[dimension]) {
    strides[dimension] = static_cast<int64_t>(stride);
  }
  return strides;
}

class HyperslabSplitter : public SelectionSplitter {
 public:
  HyperslabSplitter(const ArraySpec& spec, const Hyperslab& slab, std::vector<int64_t> strides)
      : spec_(spec),
        slab_(slab),
        memory_strides_(std::move(strides)),
        cursors_(slab.count.size()),
        is_at_end_(std::ranges::count(slab.count, 0) != 0) {
    if (is_at_end_) return;
    for (size_t dimension = 0; dimension < cursors_.size(); ++dimension) seek_cursor(dimension, 0);
  }

  bool get_next_piece(ChunkPiece& piece) override {
    if (is_at_end_) return false;
    piece.key.clear();
    for (const Cursor& cursor : cursors_) append_varint(piece.key, cursor.chunk_coordinate);
    describe_region(piece);
    describe_memory(piece);
    advance_cursors();
    return true;
  }

 private:
  // The selected elements of one dimension that lie in the current chunk.
  struct Cursor {
    uint64_t selection_index = 0;
    uint64_t chunk_coordinate = 0;
    uint32_t chunk_offset = 0;
    uint32_t count = 0;
  };

  void seek_cursor(size_t dimension, uint64_t selection_index) {
    const uint64_t step = get_step(slab_, dimension);
    const uint64_t chunk_length = spec_.chunk_shape[dimension];
    const uint64_t coordinate = slab_.start[dimension] + selection_index * step;
    const uint64_t offset = coordinate % chunk_length;
    const uint64_t count =
        std::min(slab_.count[dimension] - selection_index, (chunk_length - 1 - offset) / step + 1);
    cursors_[dimension] = {selection_index, coordinate / chunk_length,
                           static_cast<uint32_t>(offset), static_cast<uint32_t>(count)};
  }

  void advance_cursors() {
    for (size_t dimension = cursors_.size(); dimension-- > 0;) {
      const uint64_t next_index = cursors_[dimension].selection_index + cursors_[dimension].count;
      const bool is_wrapping = next_index == slab_.count[dimension];
      seek_cursor(dimension, is_wrapping ? 0 : next_index);
      if (!is_wrapping) return;
    }
    is_at_end_ = true;
  }

  void describe_region(ChunkPiece& piece) const {
    absl::InlinedVector<Stride, 4> strides(cursors_.size());
    Run first_run{0, spec_.element_bytes};
    uint64_t chunk_stride = spec_.element_bytes;
    piece.byte_count = piece.row_bytes = spec_.element_bytes;
    for (size_t dimension = cursors_.size(); dimension-- > 0;) {
      const Cursor& cursor = cursors_[dimension];
      const uint64_t step = cursor.count == 1 ? 1 : get_step(slab_, dimension);
      first_run.offset += static_cast<uint32_t>(cursor.chunk_offset * chunk_stride);
      strides[dimension] = {cursor.count, static_cast<uint32_t>(step * chunk_stride)};
      piece.byte_count *= cursor.count;
      if (piece.row_bytes == spec_.element_bytes) piece.row_bytes = piece.byte_count;
      chunk_stride *= spec_.chunk_shape[dimension];
    }
    piece.region = encode_box_region(first_run, strides);
  }

  void describe_memory(ChunkPiece& piece) const {
    ChunkPiece::Block block{.length = spec_.element_bytes};
    piece.loops.clear();
    for (size_t dimension = cursors_.size(); dimension-- > 0;) {
      const Cursor& cursor = cursors_[dimension];
      const int64_t stride = memory_strides_[dimension];
      block.memory_offset += static_cast<int64_t>(cursor.selection_index) * stride;
      if (piece.loops.empty() && stride == block.length) {
        block.length *= cursor.count;
      } else if (cursor.count != 1) {
        piece.loops.insert(piece.loops.begin(), {cursor.count, stride});
      }
    }
    piece.blocks.assign(1, block);
  }

  const ArraySpec& spec_;
  const Hyperslab& slab_;
  std::vector<int64_t> memory_strides_;
  absl::InlinedVector<Cursor, 4> cursors_;
  bool is_at_end_;
};

}  // namespace

Result<std::unique_ptr<SelectionSplitter>> split_selection(const ArraySpec& spec,
                                                           const Selection& selection,
                                                           std::optional<MemoryLayout> memory) {
  if (const auto* slab = std::get_if<Hyperslab>(&selection)) {
    RETURN_IF_ERROR(validate_hyperslab(spec.shape, *slab));
    auto strides = resolve_strides(slab->count, spec.element_bytes, memory);
    RETURN_IF_ERROR(strides);
    return {std::make_unique<HyperslabSplitter>(spec, *slab, *std::move(strides))};
  }
  const auto& list = std::get<IndexList>(selection);
  RETURN_IF_ERROR(validate_index_list(spec.shape, list));
  const auto strides = resolve_strides(Shape{list.indexes.size()}, spec.element_bytes, memory);
  RETURN_IF_ERROR(strides);
  return {std::make_unique<IndexListSplitter>(spec, list.indexes, strides->front())};
}

}  // namespace epochstore::client
