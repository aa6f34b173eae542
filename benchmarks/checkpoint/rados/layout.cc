#include "benchmarks/checkpoint/rados/layout.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

namespace epochstore::bench {

ObjectLayout::ObjectLayout(ArrayDefinition array, uint64_t chunk_bytes)
    : array_(std::move(array)),
      chunk_shape_(choose_chunk_shape(array_, chunk_bytes)),
      dimension_order_(array_.shape.size()) {
  std::iota(dimension_order_.begin(), dimension_order_.end(), 0);
  if (array_.shape.size() == 3 && !array_.is_growing) dimension_order_ = {1, 2, 0};
}

std::string ObjectLayout::get_object_name(const Shape& chunk_position) const {
  return fmt::format("{}.{}", array_.name, fmt::join(chunk_position, "."));
}

ObjectLayout::Pieces ObjectLayout::split_selection(const Selection& selection) const {
  if (array_.shape.size() == 1) return split_runs(selection);
  const auto& box = std::get<Hyperslab>(selection);
  Shape first_chunk;
  Shape chunk_counts;
  for (size_t dimension = 0; dimension < box.start.size(); ++dimension) {
    const uint64_t end = box.start[dimension] + box.count[dimension];
    first_chunk.push_back(box.start[dimension] / chunk_shape_[dimension]);
    chunk_counts.push_back(divide_rounding_up(end, chunk_shape_[dimension]) - first_chunk.back());
  }
  Pieces pieces;
  Shape position(box.start.size(), 0);
  do {
    Shape chunk_position(position.size());
    std::ranges::transform(first_chunk, position, chunk_position.begin(), std::plus());
    pieces[get_object_name(chunk_position)] = intersect_chunk(box, chunk_position);
  } while (advance_position(position, chunk_counts, position.size()));
  return pieces;
}

ObjectLayout::Pieces ObjectLayout::split_runs(const Selection& selection) const {
  const uint64_t chunk_length = chunk_shape_[0];
  std::map<uint64_t, std::vector<Piece>> chunks;
  uint64_t selection_offset = 0;
  visit_runs(selection, array_.shape, [&](uint64_t index, uint64_t run_length) {
    for (const uint64_t end = index + run_length; index < end;) {
      const uint64_t length = std::min(end - index, chunk_length - index % chunk_length);
      chunks[index / chunk_length].push_back({index % chunk_length, selection_offset, 1, length});
      index += length;
      selection_offset += length;
    }
  });
  Pieces pieces;
  for (auto& [chunk, chunk_pieces] : chunks) {
    std::ranges::sort(chunk_pieces, {}, &Piece::object_offset);
    pieces[get_object_name({chunk})] = std::move(chunk_pieces);
  }
  return pieces;
}

std::vector<ObjectLayout::Piece> ObjectLayout::intersect_chunk(const Hyperslab& box,
                                                               const Shape& chunk_position) const {
  // These are indexed like dimension_order_.
  const size_t dimension_count = dimension_order_.size();
  Shape counts(dimension_count);
  Shape object_strides(dimension_count);
  Shape selection_strides(dimension_count);
  Piece first;
  uint64_t object_stride = 1;
  for (size_t index = dimension_count; index-- > 0;) {
    const size_t dimension = dimension_order_[index];
    const uint64_t origin = chunk_position[dimension] * chunk_shape_[dimension];
    const uint64_t begin = std::max(origin, box.start[dimension]);
    counts[index] =
        std::min(origin + chunk_shape_[dimension], box.start[dimension] + box.count[dimension]) -
        begin;
    object_strides[index] = std::exchange(object_stride, object_stride * chunk_shape_[dimension]);
    selection_strides[index] =
        std::accumulate(box.count.begin() + static_cast<ptrdiff_t>(dimension) + 1, box.count.end(),
                        uint64_t{1}, std::multiplies());
    first.object_offset += (begin - origin) * object_strides[index];
    first.selection_offset += (begin - box.start[dimension]) * selection_strides[index];
  }
  std::vector<Piece> pieces;
  Shape position(dimension_count, 0);
  do {
    pieces.push_back({std::inner_product(position.begin(), position.end(), object_strides.begin(),
                                         first.object_offset),
                      std::inner_product(position.begin(), position.end(),
                                         selection_strides.begin(), first.selection_offset),
                      selection_strides.back(), counts.back()});
  } while (advance_position(position, counts, dimension_count - 1));
  return pieces;
}

}  // namespace epochstore::bench
