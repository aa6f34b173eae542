#include "coordinator/placement/server_loads.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "coordinator/test_messages.h"

namespace epochstore::coordinator {
namespace {

std::vector<int> count_loads(const wire::ClusterMap& map) {
  std::vector<int> loads(map.servers_size());
  for (const auto& group : map.groups()) {
    for (const auto& member : group.members()) ++loads[member.server()];
  }
  return loads;
}

RC_GTEST_PROP(InitialMapTest, UsesThreeDomainsAndLoadsEachDomainEvenly, ()) {
  const auto server_count = *rc::gen::inRange<uint32_t>(3, 60);
  const auto domain_count = *rc::gen::inRange<uint32_t>(3, server_count + 1);
  const auto group_count = *rc::gen::inRange<uint32_t>(1, 600);
  const wire::ClusterMap map =
      *make_initial_map(make_cluster(server_count, group_count, domain_count));
  for (const auto& group : map.groups()) {
    std::set<uint32_t> domains;
    for (const auto& member : group.members()) domains.insert(member.server() % domain_count);
    RC_ASSERT(domains.size() == 3U);
  }
  const std::vector<int> loads = count_loads(map);
  for (uint32_t server = 0; server < server_count; ++server) {
    const uint32_t other = server_count % domain_count == 0 ? 0 : server % domain_count;
    RC_ASSERT(std::abs(loads[server] - loads[other]) <= 1);
  }
}

RC_GTEST_PROP(WeightTest, KeepsThreeDomainsAndLoadsEachDomainByWeight, ()) {
  const auto server_count = *rc::gen::inRange<uint32_t>(3, 40);
  const auto domain_count = *rc::gen::inRange<uint32_t>(3, server_count + 1);
  wire::ClusterMap map = *make_initial_map(
      make_cluster(server_count, *rc::gen::inRange<uint32_t>(1, 400), domain_count));
  IdVector<ServerId, double> weights;
  while (weights.size() < server_count) weights.push_back(*rc::gen::element(1, 2, 3, 8, 1000));
  balance_map(weights, map);
  for (const auto& group : map.groups()) {
    std::set<uint32_t> domains;
    for (const auto& member : group.members()) domains.insert(member.server() % domain_count);
    RC_ASSERT(domains.size() == 3U);
  }
  const std::vector<int> counts = count_loads(map);
  for (uint32_t source = 0; source < server_count; ++source) {
    for (uint32_t target = source % domain_count; target < server_count; target += domain_count) {
      RC_ASSERT(counts[source] * weights[ServerId(target)] <=
                (counts[target] + 1) * weights[ServerId(source)]);
    }
  }
}

TEST(WeightTest, FillsTwelveHundredDrivesOfTwoSizesEvenly) {
  wire::ClusterMap map = *make_initial_map(make_cluster(1200, 12'000, 40));
  IdVector<ServerId, double> weights;
  // Half of the racks have drives that are four times as large.
  for (int server = 0; server < 1200; ++server) weights.push_back(server % 2 == 0 ? 1 : 4);
  balance_map(weights, map);
  const std::vector<int> counts = count_loads(map);
  for (int server = 0; server < 1200; ++server)
    EXPECT_EQ(counts[server], server % 2 == 0 ? 12 : 48);
}

TEST(InitialMapTest, SpreadsPeersOfAThousandServers) {
  const wire::ClusterMap map = *make_initial_map(make_cluster(1000, 10'000));
  EXPECT_THAT(count_loads(map), ::testing::Each(30));
  std::vector<std::set<uint32_t>> peers(1000);
  for (const auto& group : map.groups()) {
    for (const auto& member : group.members()) {
      for (const auto& peer : group.members()) peers[member.server()].insert(peer.server());
    }
  }
  EXPECT_THAT(peers, ::testing::Each(::testing::SizeIs(::testing::Ge(50))));
}

TEST(InitialMapTest, RefusesTwoFailureDomains) {
  EXPECT_THAT(make_initial_map(make_cluster(6, 8, 2)), has_code(ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace epochstore::coordinator
