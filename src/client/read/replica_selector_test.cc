#include "client/read/replica_selector.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kServerCount = 40;
constexpr uint32_t kGroupCount = 1200;
constexpr Duration kMaxPenalty = 5s;

// Every server is a member of equally many groups.
wire::ClusterMap make_map(uint64_t seed) {
  wire::ClusterMap map;
  map.set_version(seed);
  for (uint32_t server = 0; server < kServerCount; ++server) map.add_servers();
  std::mt19937_64 random(seed);
  std::vector<uint32_t> servers(kServerCount);
  std::iota(servers.begin(), servers.end(), 0);
  for (uint32_t group = 0; group < kGroupCount; ++group) {
    if (group % kServerCount == 0) std::ranges::shuffle(servers, random);
    wire::GroupEntry& entry = *map.add_groups();
    for (uint32_t index = 0; index < 3; ++index) {
      entry.add_members()->set_server(servers[(group * 3 + index) % kServerCount]);
    }
  }
  return map;
}

class ReplicaSelectorTest : public testing::Test {
 protected:
  ReplicaSelectorTest() { selector_.update_map(make_map(1)); }

  ServerId choose_server(uint32_t group = 0, ReplicaPolicy policy = ReplicaPolicy::kAffinity) {
    return selector_
        .choose_server(
            {GroupId(group), policy, {}, now_, random_++},
            [&](ServerId server) { return server == bypassed_server_; },
            [&](ServerId server) { return server == sharing_server_; })
        .value();
  }

  uint32_t count_groups_of_busiest_server() {
    std::vector<uint32_t> counts(kServerCount);
    for (uint32_t group = 0; group < kGroupCount; ++group) ++counts[choose_server(group).value];
    if (bypassed_server_) EXPECT_EQ(counts[bypassed_server_->value], 0U);
    return std::ranges::max(counts);
  }

  void lose_hedge(ServerId server) {
    now_ += 100ms;
    selector_.record_late_request(server, now_ - 100ms, now_);
  }

  ReplicaSelector selector_{kMaxPenalty};
  Time now_ = Time() + 1h;
  uint64_t random_ = 0;
  std::optional<ServerId> bypassed_server_;
  std::optional<ServerId> sharing_server_;
};

TEST_F(ReplicaSelectorTest, BalancesGroupsWithAndWithoutOneServer) {
  for (uint32_t seed = 1; seed <= 20; ++seed) {
    selector_.update_map(make_map(seed));
    bypassed_server_.reset();
    EXPECT_LE(count_groups_of_busiest_server(), kGroupCount / kServerCount + 2) << seed;
    bypassed_server_ = ServerId(seed);
    EXPECT_LE(count_groups_of_busiest_server(), kGroupCount / kServerCount + 4) << seed;
  }
}

TEST_F(ReplicaSelectorTest, OnlySpreadReadsAvoidALoadedServer) {
  const ServerId preferred = choose_server();
  selector_.add_outstanding_bytes(preferred, 16 << 20);
  EXPECT_EQ(choose_server(), preferred);
  for (int count = 0; count < 3; ++count) {
    EXPECT_NE(choose_server(0, ReplicaPolicy::kSpread), preferred);
  }
}

TEST_F(ReplicaSelectorTest, SpreadsOverAllMembersAndHonoursExclusions) {
  std::set<ServerId> servers;
  for (int count = 0; count < 3; ++count) servers.insert(choose_server(0, ReplicaPolicy::kSpread));
  EXPECT_EQ(servers.size(), 3U);
  const ServerId preferred = choose_server();
  for (const ServerId server : servers) {
    sharing_server_ = server;
    EXPECT_EQ(choose_server(0, ReplicaPolicy::kSpread), server);
    EXPECT_EQ(choose_server(), preferred);
  }
  const std::vector excluded_servers(servers.begin(), servers.end());
  EXPECT_FALSE(selector_.choose_server(
      {.excluded_servers = excluded_servers}, [](ServerId) { return false; },
      [](ServerId) { return false; }));
}

TEST_F(ReplicaSelectorTest, AvoidsASlowServerForABoundedTime) {
  const ServerId preferred = choose_server();
  for (int count = 0; count < 20; ++count) lose_hedge(preferred);
  now_ += kMaxPenalty / 2;
  EXPECT_NE(choose_server(), preferred);
  now_ += kMaxPenalty / 2;
  EXPECT_EQ(choose_server(), preferred);
}

TEST_F(ReplicaSelectorTest, TimelyResponsesCancelAPenalty) {
  const ServerId preferred = choose_server();
  lose_hedge(preferred);
  now_ += 10ms;
  EXPECT_NE(choose_server(), preferred);
  for (int count = 0; count < 10; ++count) selector_.record_timely_response(preferred, now_);
  EXPECT_EQ(choose_server(), preferred);
}

TEST_F(ReplicaSelectorTest, DetectsOnlyRepeatedAccesses) {
  for (uint64_t item = 0; item < 10'000; ++item) {
    EXPECT_FALSE(selector_.count_access(item * 0x9e3779b97f4a7c15));
  }
  for (int count = 0; count < 100; ++count) selector_.count_access(42);
  EXPECT_TRUE(selector_.count_access(42));
}

}  // namespace
}  // namespace epochstore::client
