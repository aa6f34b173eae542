#include "protocol/deferral.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <map>
#include <numeric>
#include <random>
#include <set>

#include "protocol/packed_map.h"

namespace epochstore {
namespace {

// Each group has three random servers.
wire::ClusterMap make_map(uint32_t server_count, uint32_t group_count, uint32_t seed) {
  std::mt19937 random(seed);
  wire::ClusterMap map;
  std::vector<uint32_t> servers(server_count);
  std::iota(servers.begin(), servers.end(), 0);
  while (map.servers_size() < std::ssize(servers)) map.add_servers();
  for (uint32_t group = 0; group < group_count; ++group) {
    std::ranges::shuffle(servers, random);
    wire::GroupEntry& entry = *map.add_groups();
    for (size_t index = 0; index < 3; ++index) entry.add_members()->set_server(servers[index]);
  }
  return map;
}

TEST(DeferralTest, RotationsDeferEachMemberOnceAndAllServersEvenly) {
  EXPECT_TRUE(rc::check([] {
    const auto server_count = *rc::gen::inRange<uint32_t>(3, 100);
    const uint32_t group_count = server_count * *rc::gen::inRange<uint32_t>(1, 30);
    const DeferralTable table(
        pack_map(make_map(server_count, group_count, *rc::gen::arbitrary<uint32_t>())), {});
    std::map<ServerId, std::array<int, 3>> counts;
    for (uint32_t group = 0; group < group_count; ++group) {
      std::set<ServerId> members;
      for (uint32_t rotation = 0; rotation < 3; ++rotation) {
        const ServerId server = table.find_deferred_member(GroupId(group), rotation).value();
        members.insert(server);
        ++counts[server][rotation];
      }
      RC_ASSERT(members.size() == 3U);
    }
    for (const auto& [server, rotations] : counts) {
      RC_ASSERT(std::ranges::max(rotations) - std::ranges::min(rotations) <= 3);
    }
  }));
}

TEST(DeferralTest, DefersTheFirstAvoidedMember) {
  wire::Deferral deferral;
  for (const uint32_t server : {7, 2, 1}) deferral.add_avoided_servers(server);
  const DeferralTable table(pack_map(make_map(3, 5, 1)), deferral);
  for (uint32_t group = 0; group < 5; ++group) {
    EXPECT_EQ(table.find_deferred_member(GroupId(group), group), ServerId(2));
  }
}

TEST(DeferralTest, DefersNoMemberOfAGroupWithALearner) {
  wire::ClusterMap map = make_map(3, 2, 1);
  map.mutable_groups(1)->mutable_members(0)->set_is_learner(true);
  const DeferralTable table(pack_map(map), {});
  EXPECT_TRUE(table.find_deferred_member(GroupId(0), 0));
  EXPECT_FALSE(table.find_deferred_member(GroupId(1), 0));
}

}  // namespace
}  // namespace epochstore
