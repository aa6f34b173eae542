#include "protocol/group_layout.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/coding/erasure_code.h"

namespace epochstore {

static_assert(kParityCount == kReplicaCount - 1, "a healthy coded group counts as three copies");

std::vector<GroupId> GroupLayout::list_groups() const {
  const auto ids = get_group_ids();
  return {ids.begin(), ids.end()};
}

wire::GroupLayout encode_layout(const GroupLayout& layout) {
  wire::GroupLayout encoded;
  encoded.set_first_group(layout.first_group);
  encoded.set_group_count(layout.group_count);
  encoded.set_data_count(layout.data_count);
  return encoded;
}

uint32_t get_default_group_count(size_t server_count, uint32_t data_count) {
  const size_t replica_count = std::max<size_t>(30 * server_count, 768);
  return std::min<size_t>(replica_count / (data_count + kParityCount), kMaxGroupCount);
}

std::string format_code(uint32_t data_count) {
  return fmt::format("{}+{}", data_count, kParityCount);
}

uint32_t count_groups(const wire::ClusterMap& map) {
  return map.has_packed_groups() ? map.packed_groups().group_count() : map.groups_size();
}

GroupLayout get_first_layout(const wire::ClusterMap& map) {
  return {0, map.added_layouts().empty() ? count_groups(map) : map.added_layouts(0).first_group()};
}

std::vector<GroupLayout> list_layouts(const wire::ClusterMap& map) {
  std::vector<GroupLayout> layouts{get_first_layout(map)};
  for (const wire::GroupLayout& layout : map.added_layouts()) {
    layouts.push_back(decode_layout(layout));
  }
  return layouts;
}

GroupLayout get_layout(const wire::ClusterMap& map, GroupId group) {
  for (const wire::GroupLayout& layout : std::views::reverse(map.added_layouts())) {
    if (group.value >= layout.first_group()) return decode_layout(layout);
  }
  return get_first_layout(map);
}

std::optional<GroupLayout> find_newest_layout(const wire::ClusterMap& map, uint32_t data_count) {
  std::optional<GroupLayout> newest;
  for (const GroupLayout& layout : list_layouts(map)) {
    if (layout.data_count == data_count) newest = layout;
  }
  return newest;
}

bool has_valid_layouts(const wire::ClusterMap& map) {
  uint64_t end_group = 0;
  for (const GroupLayout& layout : list_layouts(map)) {
    if (layout.first_group != end_group || layout.group_count == 0 || layout.data_count == 0 ||
        layout.data_count > kMaxDataCount) {
      return false;
    }
    end_group += layout.group_count;
  }
  return end_group == count_groups(map) && std::cmp_less(map.added_layouts_size(), kMaxLayoutCount);
}

bool covers_layout(const wire::ClusterMap& map, const GroupLayout& layout) {
  const GroupLayout whole = get_layout(map, GroupId(layout.first_group));
  return layout.group_count != 0 && layout.data_count == whole.data_count &&
         uint64_t{layout.first_group} + layout.group_count <= whole.get_end_group();
}

}  // namespace epochstore
