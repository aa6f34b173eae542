#include "client/array/index_list_splitter.h"

#include <algorithm>

#include "common/radix_sort.h"
#include "protocol/data/record.h"

namespace epochstore::client {
namespace {

// Keeps an encoded region far below the limit of a frame header.
constexpr size_t kMaxPieceBlockCount = size_t{1} << 20;

}  // namespace

IndexListSplitter::IndexListSplitter(const ArraySpec& spec, std::span<const uint64_t> indexes,
                                     int64_t memory_stride)
    : spec_(spec), memory_stride_(memory_stride), grid_shape_(spec.shape.size()) {
  for (size_t dimension = 0; dimension < grid_shape_.size(); ++dimension) {
    const uint64_t chunk_length = spec.chunk_shape[dimension];
    grid_shape_[dimension] = (spec.shape[dimension] + chunk_length - 1) / chunk_length;
  }
  const bool is_contiguous = memory_stride == spec.element_bytes;
  size_t run_count = indexes.size();
  for (size_t position = 1; is_contiguous && position < indexes.size(); ++position) {
    run_count -= indexes[position] == indexes[position - 1] + 1;
  }
  // The border of a chunk divides a few runs.
  segments_.reserve(run_count + run_count / 8);
  for (size_t position = 0; position < indexes.size();) {
    size_t end = position + 1;
    while (is_contiguous && end < indexes.size() && indexes[end] == indexes[end - 1] + 1) ++end;
    while (position < end) position += add_segment(indexes[position], end - position, position);
  }
  sort_by_integer_key(segments_, [](const Segment& segment) { return segment.chunk_index; });
}

// Sorting by offset takes three passes, which for one chunk stay in the CPU's cache.
bool IndexListSplitter::load_next_chunk() {
  const std::span rest = std::span(segments_).subspan(loaded_count_);
  if (rest.empty()) return false;
  const auto end =
      std::ranges::upper_bound(rest, rest.front().chunk_index, {}, &Segment::chunk_index);
  chunk_segments_.assign(rest.begin(), end);
  sort_by_integer_key(chunk_segments_, [](const Segment& segment) { return segment.run.offset; });
  loaded_count_ += chunk_segments_.size();
  next_segment_ = 0;
  return true;
}

uint64_t IndexListSplitter::add_segment(uint64_t index, uint64_t count, uint64_t list_position) {
  Segment& segment = segments_.emplace_back();
  segment.list_position = list_position;
  // `grid_stride` can wrap around, but only once the remaining coordinates are all 0.
  uint64_t grid_stride = 1;
  uint64_t chunk_stride = spec_.element_bytes;
  for (size_t dimension = grid_shape_.size(); dimension-- > 0;) {
    const uint64_t length = spec_.shape[dimension];
    const uint64_t chunk_length = spec_.chunk_shape[dimension];
    uint64_t coordinate = index;
    if (dimension != 0) {
      coordinate = index % length;
      index /= length;
    }
    const uint64_t offset = coordinate % chunk_length;
    if (dimension + 1 == grid_shape_.size()) {
      count = std::min({count, length - coordinate, chunk_length - offset});
    }
    segment.chunk_index += coordinate / chunk_length * grid_stride;
    segment.run.offset += static_cast<uint32_t>(offset * chunk_stride);
    grid_stride *= grid_shape_[dimension];
    chunk_stride *= chunk_length;
  }
  segment.run.length = static_cast<uint32_t>(count * spec_.element_bytes);
  return count;
}

std::string IndexListSplitter::encode_key(uint64_t chunk_index) const {
  absl::InlinedVector<uint64_t, 4> coordinates(grid_shape_.size());
  for (size_t dimension = coordinates.size(); dimension-- > 0;) {
    coordinates[dimension] = chunk_index % grid_shape_[dimension];
    chunk_index /= grid_shape_[dimension];
  }
  return encode_chunk_key(coordinates);
}

bool IndexListSplitter::get_next_piece(ChunkPiece& piece) {
  if (next_segment_ == chunk_segments_.size() && !load_next_chunk()) return false;
  piece.key = encode_key(chunk_segments_.front().chunk_index);
  piece.byte_count = 0;
  piece.loops.clear();
  piece.blocks.resize(0);
  piece.blocks.reserve(std::min(chunk_segments_.size() - next_segment_, kMaxPieceBlockCount));
  runs_.clear();

  bool has_overlap = false;
  for (; next_segment_ < chunk_segments_.size(); ++next_segment_) {
    const Segment& segment = chunk_segments_[next_segment_];
    if (piece.blocks.size() >= kMaxPieceBlockCount &&
        segment.run.offset >= runs_.back().get_end()) {
      break;
    }
    const uint32_t begin = std::max(segment.run.offset, runs_.empty() ? 0 : runs_.back().get_end());
    const uint32_t overlap_bytes = begin - segment.run.offset;
    has_overlap |= overlap_bytes != 0;
    piece.blocks.emplace_back(static_cast<int64_t>(segment.list_position) * memory_stride_,
                              piece.byte_count - overlap_bytes, segment.run.length);
    if (overlap_bytes < segment.run.length) {
      append_run(runs_, begin, segment.run.length - overlap_bytes);
      piece.byte_count += segment.run.length - overlap_bytes;
    }
  }
  if (has_overlap) {
    // Memory offsets are monotonic in the list position. With a stride of 0 all values are equal.
    std::ranges::sort(piece.blocks, {}, [this](const ChunkPiece::Block& block) {
      return memory_stride_ < 0 ? -block.memory_offset : block.memory_offset;
    });
  }
  piece.region = encode_region(runs_);
  return true;
}

}  // namespace epochstore::client
