#include "coordinator/commit/seal_tally.h"

#include <gtest/gtest.h>

#include <random>

#include "coordinator/placement/server_loads.h"
#include "coordinator/test_messages.h"
#include "protocol/seal_report.h"

namespace epochstore::coordinator {
namespace {

constexpr uint32_t kServerCount = 12;
constexpr uint32_t kGroupsPerLayout = 8;

// Has a three-way layout and an 8+2 one. Servers 0 and 1 share a failure domain, so the groups that
// contain both are not stable.
Membership make_membership() {
  wire::ClusterMap map = *make_initial_map(make_cluster(kServerCount, kGroupsPerLayout));
  const GroupLayout layout(kGroupsPerLayout, kGroupsPerLayout, /*data_slot_count=*/8);
  const auto groups = place_groups(map, IdVector<ServerId, double>(kServerCount, 1), layout);
  map.mutable_groups()->Add(groups->begin(), groups->end());
  *map.add_added_layouts() = encode_layout(layout);
  map.mutable_servers(1)->set_failure_domain(map.servers(0).failure_domain());
  Membership membership;
  EXPECT_THAT(membership.format_cluster(map), is_ok());
  return membership;
}

// Most entries are complete copies. Every fourth group is empty.
SealReportPointer make_report(const Membership& membership, ServerId server, std::mt19937& random) {
  auto report = std::make_shared<wire::SealReport>();
  for (const GroupId group : membership.get_groups_of(server)) {
    wire::SealReport::Group entry;
    entry.set_group(group.value);
    entry.set_assignment(membership.get_assignment(group, server));
    entry.set_is_complete(random() % 16 != 0);
    const uint64_t batch_count = group.value % 4 - (group.value % 4 != 0 && random() % 16 == 0);
    *entry.mutable_digest() = encode_digest({batch_count, {0, batch_count}});
    add_seal_entry(std::move(entry), *report);
  }
  return report;
}

void expect_recomputed_totals(const SealTally& tally, std::span<const GroupId> groups) {
  Digest sum;
  size_t under_replicated_count = 0;
  std::set<GroupId> differing_groups;
  std::set<ServerId> awaited_servers;
  for (const GroupId id : groups) {
    const SealTally::Group& group = tally.get_group(id);
    if (group.is_empty()) continue;
    sum += group.candidate;
    const CopySet copies = group.collect_candidate_copies();
    under_replicated_count += copies.count_copies() < kMinCopyCount;
    for (const SealTally::Replica& replica : group.replicas) {
      if (replica.has_report && replica.digest != group.candidate) differing_groups.insert(id);
      if (!group.is_copy(replica) && !replica.is_excluded_from_wait &&
          copies.is_improved_by(replica.slot, replica.domain)) {
        awaited_servers.insert(replica.server);
      }
    }
  }
  EXPECT_EQ(tally.get_sum(), sum);
  EXPECT_EQ(tally.get_under_replicated_group_count(), under_replicated_count);
  EXPECT_EQ(tally.get_differing_groups(), differing_groups);
  for (const ServerId server : list_ids<ServerId>(kServerCount)) {
    EXPECT_EQ(tally.is_awaited(server), awaited_servers.contains(server)) << server.value;
  }
}

TEST(SealTallyTest, RunningTotalsEqualRecomputedOnes) {
  const Membership membership = make_membership();
  std::vector<GroupId> groups;
  for (const GroupId group : membership.get_group_ids()) groups.push_back(group);
  SealTally tally(membership, groups);
  std::mt19937 random(1);
  std::set<ServerId> reporters;
  for (int step = 0; step < 5000 && !HasFailure(); ++step) {
    const ServerId server(random() % kServerCount);
    if (reporters.erase(server) != 0) tally.remove_report(server);
    if (random() % 4 != 0) {
      reporters.insert(server);
      tally.add_report(server, make_report(membership, server, random),
                       /*may_certify=*/random() % 16 != 0,
                       [&](GroupId, const SealTally::Replica&) { return random() % 8 == 0; });
    }
    expect_recomputed_totals(tally, groups);
  }
}

}  // namespace
}  // namespace epochstore::coordinator
