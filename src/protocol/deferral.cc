#include "protocol/deferral.h"

#include <algorithm>
#include <climits>

#include "protocol/packed_map.h"

namespace epochstore {
namespace {

// The first pass orders each group for the groups before it; later ones see all other groups.
constexpr int kPassCount = 3;

}  // namespace

DeferralTable::DeferralTable(const wire::ClusterMap& map, const wire::Deferral& deferral)
    : map_version_(map.version()),
      avoided_servers_(deferral.avoided_servers().begin(), deferral.avoided_servers().end()),
      groups_(map.packed_groups().group_count()) {
  const wire::PackedGroups& packed = map.packed_groups();
  std::vector<Members*> rotating_groups;
  for (uint32_t group = 0; group < groups_.size(); ++group) {
    if (std::ranges::binary_search(packed.irregular_ids(), group)) continue;
    Members& members = groups_[group].emplace();
    const wire::GroupEntry entry = unpack_group(packed, group);
    std::ranges::transform(entry.members(), members.begin(), &wire::Member::server);
    const auto avoided = std::ranges::find_first_of(avoided_servers_, members);
    if (avoided != avoided_servers_.end()) {
      members.fill(*avoided);
    } else {
      rotating_groups.push_back(&members);
    }
  }
  balance_positions(rotating_groups, map.servers_size());
}

void DeferralTable::balance_positions(std::span<Members* const> groups, size_t server_count) {
  // How often each server has each position.
  std::vector<std::array<int, kRotationCount>> counts(server_count);
  const auto add_counts = [&](const Members& members, int amount) {
    for (size_t index = 0; index < members.size(); ++index) counts[members[index]][index] += amount;
  };
  for (int pass = 0; pass < kPassCount; ++pass) {
    for (Members* const members : groups) {
      if (pass != 0) add_counts(*members, -1);
      Members candidate = *members;
      std::ranges::sort(candidate);
      int min_cost = INT_MAX;
      do {
        int cost = 0;
        for (size_t index = 0; index < candidate.size(); ++index) {
          cost += counts[candidate[index]][index];
        }
        if (cost < min_cost) *members = candidate;
        min_cost = std::min(cost, min_cost);
      } while (std::ranges::next_permutation(candidate).found);
      add_counts(*members, 1);
    }
  }
}

bool DeferralTable::is_valid_for(uint64_t map_version, const wire::Deferral& deferral) const {
  return map_version == map_version_ &&
         std::ranges::equal(avoided_servers_, deferral.avoided_servers());
}

std::optional<ServerId> DeferralTable::find_deferred_member(GroupId group,
                                                            uint32_t rotation) const {
  const std::optional<Members>& members = groups_.at(group.value);
  if (!members) return std::nullopt;
  return ServerId((*members)[rotation % kRotationCount]);
}

}  // namespace epochstore
