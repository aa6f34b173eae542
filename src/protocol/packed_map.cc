#include "protocol/packed_map.h"

#include <algorithm>
#include <bit>
#include <functional>

namespace epochstore {
namespace {

constexpr int kRegularMemberCount = 3;

uint64_t get_bit_offset(const wire::PackedGroups& groups, uint64_t group, int member_index) {
  return (group * kRegularMemberCount + member_index) *
         (groups.server_bit_count() + groups.assignment_bit_count());
}

uint64_t get_byte_count(const wire::PackedGroups& groups) {
  return (get_bit_offset(groups, groups.group_count(), 0) + 7) / 8;
}

// The bits at `offset` are zero.
void write_bits(std::string& bytes, uint64_t offset, uint64_t value) {
  for (; value != 0; value >>= 1, ++offset) {
    bytes[offset / 8] = static_cast<char>(bytes[offset / 8] | (value & 1) << offset % 8);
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

}  // namespace

bool are_members_regular(const google::protobuf::RepeatedPtrField<wire::Member>& members) {
  return members.size() == kRegularMemberCount &&
         std::ranges::none_of(members, [](const wire::Member& member) {
           return member.is_learner() || member.has_replaced_server() ||
                  member.departure_version() != 0 || member.slot() != 0;
         });
}

wire::ClusterMap pack_map(wire::ClusterMap map) {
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
  wire::PackedGroups& packed = *map.mutable_packed_groups();
  packed.set_group_count(map.groups_size());
  packed.set_server_bit_count(std::bit_width(max_server));
  packed.set_assignment_bit_count(std::bit_width(max_assignment - min_assignment));
  packed.set_min_assignment(min_assignment);
  std::string& bytes = *packed.mutable_members();
  bytes.resize(get_byte_count(packed));
  for (int id = 0; id < map.groups_size(); ++id) {
    const wire::GroupEntry& group = map.groups(id);
    if (!are_members_regular(group.members())) {
      packed.add_irregular_ids(id);
      *packed.add_irregular_groups() = group;
      continue;
    }
    for (int index = 0; const wire::Member& member : group.members()) {
      const uint64_t offset = get_bit_offset(packed, id, index++);
      write_bits(bytes, offset, member.server());
      write_bits(bytes, offset + packed.server_bit_count(), member.assignment() - min_assignment);
    }
  }
  // clear_groups() would keep the entries allocated.
  map.mutable_groups()->DeleteSubrange(0, map.groups_size());
  return map;
}

wire::ClusterMap unpack_map(wire::ClusterMap map) {
  for (uint32_t group = 0; group < map.packed_groups().group_count(); ++group) {
    *map.add_groups() = unpack_group(map.packed_groups(), group);
  }
  map.clear_packed_groups();
  return map;
}

bool is_valid_packed_map(const wire::ClusterMap& map) {
  const wire::PackedGroups& groups = map.packed_groups();
  const auto& ids = groups.irregular_ids();
  if (!map.groups().empty() || groups.group_count() == 0 || groups.server_bit_count() == 0 ||
      groups.server_bit_count() > 32 || groups.assignment_bit_count() > 64 ||
      groups.members().size() != get_byte_count(groups) ||
      ids.size() != groups.irregular_groups_size() ||
      std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) {
    return false;
  }
  const auto server_count = static_cast<uint32_t>(map.servers_size());
  for (uint64_t offset = 0; offset < get_bit_offset(groups, groups.group_count(), 0);
       offset += get_bit_offset(groups, 0, 1)) {
    if (read_bits(groups.members(), offset, groups.server_bit_count()) >= server_count)
      return false;
  }
  const auto is_known_server = [&](const wire::Member& member) {
    return member.server() < server_count;
  };
  return std::ranges::all_of(groups.irregular_groups(), [&](const wire::GroupEntry& group) {
    return !group.members().empty() && std::ranges::all_of(group.members(), is_known_server);
  });
}

wire::GroupEntry unpack_group(const wire::PackedGroups& groups, uint32_t group) {
  const auto& ids = groups.irregular_ids();
  if (const auto id = std::ranges::lower_bound(ids, group); id != ids.end() && *id == group) {
    return groups.irregular_groups(static_cast<int>(id - ids.begin()));
  }
  wire::GroupEntry entry;
  for (int index = 0; index < kRegularMemberCount; ++index) {
    const uint64_t offset = get_bit_offset(groups, group, index);
    wire::Member& member = *entry.add_members();
    member.set_server(read_bits(groups.members(), offset, groups.server_bit_count()));
    member.set_assignment(groups.min_assignment() + read_bits(groups.members(),
                                                              offset + groups.server_bit_count(),
                                                              groups.assignment_bit_count()));
  }
  return entry;
}

}  // namespace epochstore
