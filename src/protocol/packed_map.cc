#include "protocol/packed_map.h"

#include <google/protobuf/util/field_mask_util.h>

#include <algorithm>
#include <bit>
#include <functional>

namespace epochstore {
namespace {

uint32_t get_member_bit_count(const wire::PackedGroups& groups) {
  return groups.server_bit_count() + groups.assignment_bit_count();
}

// Of the first member of `group`, which may be the map's group count.
uint64_t get_bit_offset(const wire::ClusterMap& map, uint32_t group) {
  const auto count_members_below = [group](const GroupLayout& layout) -> uint64_t {
    return uint64_t{std::clamp(group, layout.first_group, layout.get_end_group()) -
                    layout.first_group} *
           layout.get_member_count();
  };
  uint64_t member_count = count_members_below(get_first_layout(map));
  for (const wire::GroupLayout& layout : map.added_layouts()) {
    member_count += count_members_below(decode_layout(layout));
  }
  return member_count * get_member_bit_count(map.packed_groups());
}

uint64_t get_byte_count(const wire::ClusterMap& map) {
  return (get_bit_offset(map, count_groups(map)) + 7) / 8;
}

// The bits at `offset` are zero.
void write_bits(std::string& bytes, uint64_t offset, uint64_t value) {
  while (value != 0) {
    bytes[offset / 8] = static_cast<char>(bytes[offset / 8] | value << offset % 8);
    const uint64_t length = 8 - offset % 8;
    value >>= length;
    offset += length;
  }
}

uint64_t read_bits(std::string_view bytes, uint64_t offset, uint32_t bit_count) {
  uint64_t value = 0;
  for (uint32_t shift = 0; shift < bit_count;) {
    const uint64_t position = offset + shift;
    const uint32_t length = std::min<uint32_t>(8 - position % 8, bit_count - shift);
    const uint64_t byte = static_cast<uint8_t>(bytes[position / 8]);
    value |= (byte >> position % 8 & ((1U << length) - 1)) << shift;
    shift += length;
  }
  return value;
}

// Copying the groups of a large cluster takes several times as long as packing them.
wire::ClusterMap copy_without_groups(const wire::ClusterMap& map) {
  using google::protobuf::util::FieldMaskUtil;
  google::protobuf::FieldMask mask = FieldMaskUtil::GetFieldMaskForAllFields<wire::ClusterMap>();
  mask.mutable_paths()->erase(std::ranges::find(mask.paths(), "groups"));
  wire::ClusterMap copy;
  FieldMaskUtil::MergeMessageTo(map, mask, {}, &copy);
  return copy;
}

}  // namespace

bool are_members_regular(const GroupLayout& layout,
                         const google::protobuf::RepeatedPtrField<wire::Member>& members) {
  for (int index = 0; const wire::Member& member : members) {
    if (member.slot() != layout.get_slot(index++) || member.is_learner() ||
        member.has_replaced_server() || member.departure_version() != 0) {
      return false;
    }
  }
  return members.size() == layout.get_member_count();
}

wire::ClusterMap pack_map(const wire::ClusterMap& map) {
  if (map.has_packed_groups()) return map;
  uint32_t max_server = 1;
  uint64_t min_assignment = UINT64_MAX;
  uint64_t max_assignment = 0;
  for (const wire::GroupEntry& group : map.groups()) {
    for (const wire::Member& member : group.members()) {
      max_server = std::max(max_server, member.server());
      min_assignment = std::min(min_assignment, member.assignment());
      max_assignment = std::max(max_assignment, member.assignment());
    }
  }
  wire::ClusterMap result = copy_without_groups(map);
  wire::PackedGroups& packed = *result.mutable_packed_groups();
  packed.set_group_count(map.groups_size());
  packed.set_server_bit_count(std::bit_width(max_server));
  packed.set_assignment_bit_count(std::bit_width(max_assignment - min_assignment));
  packed.set_min_assignment(min_assignment);
  std::string& bytes = *packed.mutable_members();
  bytes.resize(get_byte_count(result));
  for (int id = 0; id < map.groups_size(); ++id) {
    const wire::GroupEntry& group = map.groups(id);
    if (!are_members_regular(get_layout(map, GroupId(id)), group.members())) {
      packed.add_irregular_ids(id);
      *packed.add_irregular_groups() = group;
      continue;
    }
    for (uint64_t offset = get_bit_offset(result, id);
         const wire::Member& member : group.members()) {
      write_bits(bytes, offset, member.server());
      write_bits(bytes, offset + packed.server_bit_count(), member.assignment() - min_assignment);
      offset += get_member_bit_count(packed);
    }
  }
  return result;
}

wire::ClusterMap unpack_map(wire::ClusterMap map) {
  for (uint32_t group = 0; group < map.packed_groups().group_count(); ++group) {
    *map.add_groups() = unpack_group(map, group);
  }
  map.clear_packed_groups();
  return map;
}

bool is_valid_packed_map(const wire::ClusterMap& map) {
  const wire::PackedGroups& groups = map.packed_groups();
  const auto& ids = groups.irregular_ids();
  if (!map.groups().empty() || !has_valid_layouts(map) || groups.server_bit_count() == 0 ||
      groups.server_bit_count() > 32 || groups.assignment_bit_count() > 64 ||
      groups.members().size() != get_byte_count(map) ||
      ids.size() != groups.irregular_groups_size() ||
      std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) {
    return false;
  }
  const auto server_count = static_cast<uint32_t>(map.servers_size());
  const uint64_t bit_count = get_bit_offset(map, groups.group_count());
  for (uint64_t offset = 0; offset < bit_count; offset += get_member_bit_count(groups)) {
    if (read_bits(groups.members(), offset, groups.server_bit_count()) >= server_count)
      return false;
  }
  for (int index = 0; const wire::GroupEntry& group : groups.irregular_groups()) {
    const GroupLayout layout = get_layout(map, GroupId(ids[index++]));
    const auto is_valid_member = [&](const wire::Member& member) {
      return member.server() < server_count &&
             member.slot() <= layout.get_slot(layout.get_member_count() - 1);
    };
    if (group.members().empty() || group.members_size() > layout.get_max_member_count() ||
        !std::ranges::all_of(group.members(), is_valid_member)) {
      return false;
    }
  }
  return true;
}

wire::GroupEntry unpack_group(const wire::ClusterMap& map, uint32_t group) {
  const wire::PackedGroups& groups = map.packed_groups();
  const auto& ids = groups.irregular_ids();
  if (const auto id = std::ranges::lower_bound(ids, group); id != ids.end() && *id == group) {
    return groups.irregular_groups(static_cast<int>(id - ids.begin()));
  }
  wire::GroupEntry entry;
  const GroupLayout layout = get_layout(map, GroupId(group));
  uint64_t offset = get_bit_offset(map, group);
  for (int index = 0; index < layout.get_member_count();
       ++index, offset += get_member_bit_count(groups)) {
    wire::Member& member = *entry.add_members();
    member.set_slot(layout.get_slot(index));
    member.set_server(read_bits(groups.members(), offset, groups.server_bit_count()));
    member.set_assignment(groups.min_assignment() + read_bits(groups.members(),
                                                              offset + groups.server_bit_count(),
                                                              groups.assignment_bit_count()));
  }
  return entry;
}

}  // namespace epochstore
