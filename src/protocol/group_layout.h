#pragma once

#include <cstdint>
#include <optional>
#include <ranges>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "protocol/quorum.h"
#include "protocol/schema/common.pb.h"

namespace epochstore {

inline constexpr uint32_t kMaxGroupCount = uint32_t{1} << 20;  // Of all layouts together.
inline constexpr size_t kMaxLayoutCount = 64;
inline constexpr int kMaxSurplusMemberCount = 5;

// Consecutive groups that store data in the same way. The cluster map consists of layouts, which
// never change. A container uses all or some of the groups of one of them.
struct GroupLayout {
  constexpr GroupLayout(uint32_t first, uint32_t count, uint32_t data_slot_count = 1)
      : first_group(first), group_count(count), data_count(data_slot_count) {}

  bool operator==(const GroupLayout&) const = default;

  bool is_coded() const { return data_count > 1; }
  // Of a group in which no replica moves.
  int get_member_count() const { return static_cast<int>(data_count) + kReplicaCount - 1; }
  // With learners and departing members.
  int get_max_member_count() const { return get_member_count() + kMaxSurplusMemberCount; }
  // The slot of a regular group's member `member_index`. Full copies are equal, so all have slot 0.
  uint32_t get_slot(int member_index) const { return is_coded() ? member_index : 0; }
  uint32_t get_end_group() const { return first_group + group_count; }
  bool contains_group(GroupId group) const { return group.value - first_group < group_count; }
  auto get_group_ids() const {
    return std::views::iota(first_group, get_end_group()) |
           std::views::transform([](uint32_t value) { return GroupId(value); });
  }
  std::vector<GroupId> list_groups() const;

  uint32_t first_group;
  uint32_t group_count;
  uint32_t data_count;  // How many slots restore a record: k of the code k+2, or 1 for full copies.
};

inline GroupLayout decode_layout(const wire::GroupLayout& layout) {
  return {layout.first_group(), layout.group_count(), layout.data_count()};
}
wire::GroupLayout encode_layout(const GroupLayout& layout);

// Gives each server about 30 replicas, and more in a small cluster.
uint32_t get_default_group_count(size_t server_count, uint32_t data_count = 1);
// Returns a text such as "8+2". Three full copies are the code "1+2".
std::string format_code(uint32_t data_count);

// The following functions take a map in either form; see protocol/packed_map.h.

uint32_t count_groups(const wire::ClusterMap& map);
// The layout with which the cluster was formatted.
GroupLayout get_first_layout(const wire::ClusterMap& map);
// Ascending by group.
std::vector<GroupLayout> list_layouts(const wire::ClusterMap& map);
// The layout that contains `group`, which is in the map.
GroupLayout get_layout(const wire::ClusterMap& map, GroupId group);
// The last layout with `data_count`, which new containers use.
std::optional<GroupLayout> find_newest_layout(const wire::ClusterMap& map, uint32_t data_count);
// Whether the layouts cover the map's groups exactly, and each has a supported `data_count`.
bool has_valid_layouts(const wire::ClusterMap& map);
// Whether `layout` is not empty, and is one of the map's layouts or a part of one.
bool covers_layout(const wire::ClusterMap& map, const GroupLayout& layout);

}  // namespace epochstore
