#include "coordinator/commit/deferral_balancer.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <map>
#include <numeric>
#include <random>

#include "coordinator/placement/server_loads.h"

namespace epochstore::coordinator {
namespace {

// The groups of a new cluster, with all members eligible.
std::vector<DeferralChoice> make_choices(uint32_t server_count, uint32_t group_count) {
  ClusterDefinition cluster{.group_count = group_count};
  for (uint32_t index = 0; index < server_count; ++index) {
    cluster.initial_servers.push_back({std::to_string(index), std::to_string(index)});
  }
  const wire::ClusterMap map = *make_initial_map(cluster);
  std::vector<DeferralChoice> choices;
  for (const wire::GroupEntry& group : map.groups()) {
    DeferralChoice& choice = choices.emplace_back();
    choice.eligible_members.set();
    for (int index = 0; index < kReplicaCount; ++index) {
      choice.members[index] = ServerId(group.members(index).server());
    }
  }
  return choices;
}

// The highest weight that a server receives, relative to the mean.
struct PeakLoads {
  double healthy = 0;
  double median_failover = 0;  // Over the failures of each single server.
};

PeakLoads measure_peak_loads(const std::vector<DeferralChoice>& choices, uint32_t server_count) {
  const std::vector<uint8_t> indexes = balance_deferred_members(choices, server_count);
  std::vector<double> loads(server_count);
  std::map<std::pair<ServerId, ServerId>, double> failover_loads;
  for (size_t group = 0; const DeferralChoice& choice : choices) {
    const ServerId deferred = choice.members.at(indexes.at(group++));
    for (const ServerId server : choice.members) {
      if (server == deferred) continue;
      loads[server.value] += choice.weight;
      failover_loads[{server, deferred}] += choice.weight;
    }
  }
  const double mean = std::accumulate(loads.begin(), loads.end(), 0.0) / server_count;
  std::vector<double> peaks(server_count, std::ranges::max(loads));
  for (const auto& [servers, weight] : failover_loads) {
    double& peak = peaks[servers.first.value];
    peak = std::max(peak, loads[servers.second.value] + weight);
  }
  std::ranges::sort(peaks);
  return {std::ranges::max(loads) / mean, peaks[server_count / 2] / mean};
}

TEST(DeferralBalancerTest, EqualGroupsGiveEqualLoadsAndAFailureAddsOneGroup) {
  for (const uint32_t server_count : {100, 400}) {
    const PeakLoads peaks =
        measure_peak_loads(make_choices(server_count, 10 * server_count), server_count);
    EXPECT_DOUBLE_EQ(peaks.healthy, 1);
    EXPECT_DOUBLE_EQ(peaks.median_failover, 21.0 / 20);
  }
}

// If every server received 20 of its 30 groups, the busiest one would be 7% above the mean.
TEST(DeferralBalancerTest, EvensOutUnequalGroups) {
  std::vector<DeferralChoice> choices = make_choices(400, 4000);
  std::mt19937 random(1);
  for (DeferralChoice& choice : choices) choice.weight = static_cast<double>(83 + random() % 35);
  EXPECT_LT(measure_peak_loads(choices, 400).healthy, 1.035);
}

TEST(DeferralBalancerTest, DefersOnlyEligibleMembers) {
  EXPECT_TRUE(rc::check([] {
    const auto server_count = *rc::gen::inRange<uint32_t>(3, 30);
    auto choices = make_choices(server_count, *rc::gen::inRange<uint32_t>(1, 100));
    for (DeferralChoice& choice : choices) {
      choice.eligible_members = *rc::gen::inRange<uint32_t>(1, 8);
      choice.weight = *rc::gen::inRange(1, 5);
    }
    const std::vector<uint8_t> indexes = balance_deferred_members(choices, server_count);
    RC_ASSERT(indexes.size() == choices.size());
    for (size_t group = 0; group < choices.size(); ++group) {
      RC_ASSERT(choices[group].eligible_members.test(indexes[group]));
    }
  }));
}

}  // namespace
}  // namespace epochstore::coordinator
