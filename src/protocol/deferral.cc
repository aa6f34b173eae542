#include "protocol/deferral.h"

#include <algorithm>

#include "protocol/packed_map.h"

namespace epochstore {
namespace {

constexpr uint32_t kBitsPerGroup = 2;
constexpr uint32_t kGroupsPerByte = 8 / kBitsPerGroup;

uint32_t get_shift(GroupId group) { return group.value % kGroupsPerByte * kBitsPerGroup; }

}  // namespace

void set_deferred_member(wire::Deferral& deferral, GroupId group, int member_index) {
  std::string& bytes = *deferral.mutable_member_numbers();
  const size_t offset = group.value / kGroupsPerByte;
  bytes.resize(std::max(bytes.size(), offset + 1));
  bytes[offset] = static_cast<char>(bytes[offset] | (member_index + 1) << get_shift(group));
}

std::optional<ServerId> find_deferred_member(
    const wire::Deferral& deferral, GroupId group,
    const google::protobuf::RepeatedPtrField<wire::Member>& members) {
  const std::string& bytes = deferral.member_numbers();
  const size_t offset = group.value / kGroupsPerByte;
  if (offset >= bytes.size() || !are_members_regular({group.value, 1}, members))
    return std::nullopt;
  const int number =
      static_cast<uint8_t>(bytes[offset]) >> get_shift(group) & ((1 << kBitsPerGroup) - 1);
  if (number == 0) return std::nullopt;
  return ServerId(members[number - 1].server());
}

}  // namespace epochstore
