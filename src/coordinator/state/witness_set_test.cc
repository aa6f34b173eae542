#include "coordinator/state/witness_set.h"

#include <gmock/gmock.h>

#include <bit>

#include "coordinator/state/membership.h"

namespace epochstore::coordinator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

wire::ClusterMap make_map(const std::vector<int>& domain_sizes) {
  wire::ClusterMap map;
  map.set_version(1);
  for (size_t domain = 0; domain < domain_sizes.size(); ++domain) {
    for (int count = 0; count < domain_sizes[domain]; ++count) {
      map.add_servers()->set_failure_domain(std::to_string(domain));
    }
  }
  add_initial_witnesses(map);
  return map;
}

auto make_predicate(uint32_t mask) {
  return [mask](ServerId server) { return (mask >> server.value & 1) != 0; };
}

TEST(WitnessSetTest, QuorumsShareOneServerOrFromSixWitnessesTwo) {
  for (int count = 3; count <= kMaxWitnessCount; ++count) {
    const wire::ClusterMap map = make_map(std::vector(count, 1));
    ASSERT_EQ(map.witnesses().servers_size(), count);
    std::vector<uint32_t> record_masks, acceptance_masks;
    for (uint32_t mask = 0; mask < 1U << count; ++mask) {
      if (has_record_quorum(map, make_predicate(mask))) record_masks.push_back(mask);
      if (has_acceptance_quorum(map, make_predicate(mask))) acceptance_masks.push_back(mask);
    }
    int min_common_count = count;
    for (const uint32_t record_mask : record_masks) {
      for (const uint32_t acceptance_mask : acceptance_masks) {
        min_common_count = std::min(min_common_count, std::popcount(record_mask & acceptance_mask));
      }
    }
    EXPECT_EQ(min_common_count, count >= 6 ? 2 : 1) << count << " witnesses";
  }
}

TEST(WitnessSetTest, BothQuorumsSurviveAnyFailureDomainAndSpanTwo) {
  for (const std::vector<int>& sizes : std::vector<std::vector<int>>{{1, 1, 1},
                                                                     {2, 1, 1},
                                                                     {2, 2, 1},
                                                                     {2, 2, 2},
                                                                     {100, 1, 1},
                                                                     {100, 100, 1},
                                                                     {9, 3, 2},
                                                                     {5, 1, 1, 1},
                                                                     {4, 4, 4},
                                                                     {3, 3, 3},
                                                                     {50, 2, 2, 1, 1},
                                                                     std::vector(40, 80)}) {
    const wire::ClusterMap map = make_map(sizes);
    SCOPED_TRACE(map.witnesses().ShortDebugString());
    EXPECT_LE(map.witnesses().servers_size(), kMaxWitnessCount);
    for (size_t domain = 0; domain < sizes.size(); ++domain) {
      const auto is_inside = [&](ServerId server) {
        return map.servers(server.value).failure_domain() == std::to_string(domain);
      };
      const auto is_outside = [&](ServerId server) { return !is_inside(server); };
      EXPECT_TRUE(has_record_quorum(map, is_outside));
      EXPECT_TRUE(has_acceptance_quorum(map, is_outside));
      EXPECT_FALSE(has_record_quorum(map, is_inside));
    }
    EXPECT_THAT(select_witnesses(map, [](ServerId) { return true; }),
                testing::ElementsAreArray(map.witnesses().servers()));
  }
}

TEST(WitnessSetTest, ReplacesOnlyTheUnusableWitnessWhileOneOfThreeDomainsIsDown) {
  const wire::ClusterMap map = make_map({10, 10, 10});
  const uint32_t lost_server = *map.witnesses().servers().rbegin();
  const std::vector<uint32_t> servers = select_witnesses(
      map, [&](ServerId server) { return server.value >= 10 && server.value != lost_server; });
  ASSERT_EQ(servers.size(), 12);
  std::vector<uint32_t> dropped_servers;
  std::ranges::set_difference(map.witnesses().servers(), servers,
                              std::back_inserter(dropped_servers));
  EXPECT_THAT(dropped_servers, ElementsAre(lost_server));
  EXPECT_GE(servers[8], 20);
}

TEST(WitnessSetTest, SelectsNothingWithoutThreeDomains) {
  wire::ClusterMap map = make_map({1, 1, 1});
  map.mutable_servers(0)->set_state(wire::ServerEntry::DRAINING);
  EXPECT_THAT(select_witnesses(map, [](ServerId) { return true; }), IsEmpty());
}

TEST(WitnessSetTest, RemovalLowersNoQuorumThatTheOtherWitnessesCanForm) {
  wire::ClusterMap map = make_map(std::vector(6, 1));
  for (const int server : {0, 1})
    map.mutable_servers(server)->set_state(wire::ServerEntry::REMOVED);
  EXPECT_FALSE(has_record_quorum(map, make_predicate(0b111000)));
  map.mutable_servers(2)->set_state(wire::ServerEntry::REMOVED);
  EXPECT_TRUE(has_record_quorum(map, make_predicate(0b111000)));
  EXPECT_FALSE(has_acceptance_quorum(map, make_predicate(0b110000)));
}

TEST(WitnessSetTest, SetChangesOnlyThroughBothSets) {
  Membership membership;
  ASSERT_TRUE(membership.format_cluster(make_map({1, 1, 3})).is_ok());
  const auto change_witnesses = [&](const auto& servers,
                                    const std::vector<uint32_t>& next_servers) {
    wire::WitnessSet witnesses;
    witnesses.mutable_servers()->Add(servers.begin(), servers.end());
    witnesses.mutable_next_servers()->Add(next_servers.begin(), next_servers.end());
    std::set<ServerId> changed_servers;
    return membership.change_witnesses(witnesses, changed_servers).code();
  };
  const wire::ClusterMap& map = membership.get_map();
  const auto old_servers = map.witnesses().servers();
  const std::vector<uint32_t> new_servers = {2, 3, 4};
  EXPECT_EQ(change_witnesses(new_servers, {}), ErrorCode::kConflict);
  EXPECT_EQ(change_witnesses(old_servers, {2, 3, 5}), ErrorCode::kNotFound);
  EXPECT_EQ(change_witnesses(old_servers, new_servers), ErrorCode::kOk);
  for (const uint32_t mask : {0b00011, 0b11100}) {
    EXPECT_FALSE(has_record_quorum(map, make_predicate(mask)));
    EXPECT_FALSE(has_acceptance_quorum(map, make_predicate(mask)));
  }
  EXPECT_EQ(change_witnesses(old_servers, {}), ErrorCode::kConflict);
  EXPECT_EQ(change_witnesses(old_servers, {0, 1, 2}), ErrorCode::kConflict);
  EXPECT_EQ(change_witnesses(new_servers, {}), ErrorCode::kOk);
  EXPECT_TRUE(has_record_quorum(map, make_predicate(0b11100)));
}

}  // namespace
}  // namespace epochstore::coordinator
