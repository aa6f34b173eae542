#include "protocol/data/placement.h"

#include <algorithm>

namespace epochstore {

std::vector<GroupId> list_data_groups(const ObjectId& object, const std::optional<ArraySpec>& array,
                                      const GroupLayout& layout) {
  // With this many chunks per group, few groups are empty.
  constexpr double kMaxChunksPerGroup = 4;
  Shape grid_shape;
  double chunk_count = 1;
  for (size_t dimension = 0; array && dimension < array->shape.size(); ++dimension) {
    const uint64_t chunk_length = array->chunk_shape[dimension];
    grid_shape.push_back((array->shape[dimension] + chunk_length - 1) / chunk_length);
    if (grid_shape.back() == 0) return {};
    chunk_count *= static_cast<double>(grid_shape.back());
  }
  if (!array || chunk_count > kMaxChunksPerGroup * layout.group_count) return layout.list_groups();
  std::vector<GroupId> groups;
  Shape coordinates(grid_shape.size());
  for (auto remaining = static_cast<uint64_t>(chunk_count); remaining != 0; --remaining) {
    groups.push_back(get_group(object, encode_chunk_key(coordinates), layout));
    for (size_t dimension = 0; dimension < coordinates.size(); ++dimension) {
      if (++coordinates[dimension] < grid_shape[dimension]) break;
      coordinates[dimension] = 0;
    }
  }
  std::ranges::sort(groups);
  groups.erase(std::ranges::unique(groups).begin(), groups.end());
  return groups;
}

}  // namespace epochstore
