#include "benchmarks/checkpoint/backend.h"

#include <algorithm>
#include <cmath>

#include "common/error.h"

namespace epochstore::bench {

Shape choose_chunk_shape(const ArrayDefinition& array, uint64_t chunk_bytes) {
  const Shape& shape = array.shape;
  const uint64_t element_count = std::max<uint64_t>(chunk_bytes / kElementBytes, 1);
  if (shape.size() == 1) return {std::min(element_count, shape[0])};
  const bool has_levels = shape.size() == 3 && !array.is_growing;
  const uint64_t level_count = has_levels ? std::min(shape[0], element_count) : 1;
  const uint64_t area = element_count / level_count;
  const uint64_t width = std::min(static_cast<uint64_t>(std::sqrt(area)), shape.back());
  const uint64_t height = std::min(area / width, shape[shape.size() - 2]);
  if (shape.size() == 2) return {height, width};
  return {level_count, height, width};
}

Status SnapshotReader::read_arrays(std::span<const ArrayAccess> reads,
                                   std::span<const std::span<uint64_t>> elements) {
  for (size_t index = 0; index < reads.size(); ++index) {
    RETURN_IF_ERROR(read_array(reads[index], elements[index]));
  }
  return {};
}

}  // namespace epochstore::bench
