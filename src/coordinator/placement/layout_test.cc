// Layouts in the map, and the commits, moves and rebuilds of coded groups.
#include "coordinator/placement/server_loads.h"
#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class LayoutTest : public ClusterTest {
 protected:
  // Container 1 gets a layout of 4+2.
  void start_coded_cluster(uint32_t server_count, uint32_t domain_count = 1000) {
    creation_fields_ = "data_count: 4";
    start_cluster(server_count, /*group_count=*/8, domain_count);
  }

  Result<GroupLayout> create_container(std::string_view name, std::string_view fields = "") {
    const Response response =
        call_leader(parse_text("create_container <name: '{}' {}>", name, fields));
    RETURN_IF_ERROR(response);
    return decode_layout(response->message.container_info().layout());
  }

  std::vector<int> count_replicas(const GroupLayout& layout) {
    const wire::ClusterMap map = get_map();
    std::vector<int> counts(map.servers_size());
    for (const GroupId group : layout.get_group_ids()) {
      for (const wire::Member& member : map.groups(group.value).members())
        ++counts[member.server()];
    }
    return counts;
  }

  void allow_transfers(bool can_transfer) {
    for (const auto& server : servers_) server->can_transfer = can_transfer;
  }

  void expect_all_slots_with_epoch(EpochNumber epoch) {
    wait_until_settled();
    const wire::ClusterMap map = get_map();
    for (const GroupId group : layout_.get_group_ids()) {
      const wire::GroupEntry& entry = map.groups(group.value);
      ASSERT_TRUE(are_members_regular(layout_, entry.members())) << entry.ShortDebugString();
      std::set<std::string> domains;
      for (const wire::Member& member : entry.members()) {
        domains.insert(map.servers(member.server()).failure_domain());
        EXPECT_EQ(servers_[member.server()]->installed[group.value], epoch);
      }
      EXPECT_EQ(domains.size(), layout_.get_member_count());
    }
  }
};

TEST_F(LayoutTest, FirstCodedContainerAddsALayoutThatLaterOnesShare) {
  start_coded_cluster(/*server_count=*/12, /*domain_count=*/6);
  EXPECT_EQ(layout_, GroupLayout(8, 128, 4));
  EXPECT_THAT(count_replicas(layout_), Each(64));
  expect_all_slots_with_epoch(0);
  EXPECT_EQ(*create_container("coded", "data_count: 4"), layout_);
  EXPECT_EQ(*create_container("plain"), GroupLayout(0, 8));
  const wire::ClusterStatus status = get_cluster_status();
  ASSERT_EQ(status.layouts_size(), 2);
  EXPECT_EQ(status.layouts(1).container_count(), 2);
}

TEST_F(LayoutTest, ServersGetOnlyTheirOwnGroupsOfANewLayout) {
  start_cluster(12, /*group_count=*/8);
  const GroupLayout layout = *create_container("coded", "data_count: 2");
  wait_until_settled();
  const wire::ClusterMap map = get_map();
  for (uint32_t id = 0; const auto& server : servers_) {
    for (const GroupId group : layout.get_group_ids()) {
      const bool is_member = find_member(map.groups(group.value), ServerId(id)) != nullptr;
      EXPECT_EQ(server->map.groups(group.value).members_size(), is_member ? 4 : 0);
    }
    ++id;
  }
}

TEST_F(LayoutTest, ConcurrentCreationsAddOneLayout) {
  start_cluster(6, 8);
  std::vector<Completion<Response>> calls;
  for (int index = 0; index < 20; ++index) {
    calls.push_back(
        start_call(*client_, parse_text("create_container <name: 'job-{}' data_count: 2>", index)));
  }
  for (auto& call : calls) EXPECT_THAT(simulation_.run_task(std::move(call)), is_ok());
  EXPECT_EQ(get_map().added_layouts_size(), 1);
}

// Each of these layouts has more replicas than one step places.
TEST_F(LayoutTest, LargeLayoutsArePlacedInTurn) {
  start_cluster(12, 8);
  auto addition = start_call(*client_, parse_text("add_layout <data_count: 1 group_count: 1000>"));
  EXPECT_EQ(*create_container("coded", "data_count: 4 group_count: 500"),
            GroupLayout(1008, 500, 4));
  EXPECT_THAT(simulation_.run_task(std::move(addition)), is_ok());
  EXPECT_THAT(count_replicas({8, 1000}), Each(250));
  EXPECT_THAT(count_replicas({1008, 500, 4}), Each(250));
}

TEST(GroupPlacerTest, DetectsAChangedServer) {
  wire::ClusterMap map = *make_initial_map(make_cluster(6, 8));
  const GroupPlacer placer(map, IdVector<ServerId, double>(6, 1), {8, 10});
  map.mutable_servers(0)->set_address("moved");
  EXPECT_TRUE(placer.has_same_servers(map));
  map.mutable_servers(0)->set_state(wire::ServerEntry::DRAINING);
  EXPECT_FALSE(placer.has_same_servers(map));
}

TEST_F(LayoutTest, RefusedCreationLeavesNoLayout) {
  start_cluster(18, 8, /*domain_count=*/9);
  EXPECT_EQ(create_container("wide", "data_count: 8").status().message(),
            "the code 8+2 needs 10 failure domains, and the active servers are in 9");
  EXPECT_THAT(create_container("deferred", "data_count: 4 settings <is_replication_deferred: true>")
                  .status()
                  .message(),
              HasSubstr("replication cannot be deferred in a container with the code 4+2"));
  EXPECT_THAT(create_container("ocean", "data_count: 4"), has_code(ErrorCode::kAlreadyExists));
  for (const std::string_view fields : {"data_count: 13", "data_count: 4294967294"}) {
    EXPECT_THAT(create_container("unknown", fields), has_code(ErrorCode::kInvalidArgument));
  }
  EXPECT_THAT(call_leader(parse_text("add_layout <data_count: 1 group_count: 4294967295>")),
              has_code(ErrorCode::kLimitExceeded));
  EXPECT_EQ(create_container("large", "data_count: 4 group_count: 513").status().message(),
            "group_count is 513, and the limit for code 4+2 on the active servers is 512");
  EXPECT_THAT(call_leader(parse_text("add_layout <>")), has_code(ErrorCode::kInvalidArgument));
  EXPECT_EQ(get_map().added_layouts_size(), 0);
}

TEST_F(LayoutTest, NewLayoutOmitsServersThatAreRebuiltOrNotStarted) {
  start_cluster(6, 8);
  servers_[0]->stop_process();
  wait_until_settled();
  simulation_.run_for(5s);
  stop_coordinator(find_leader());
  expect_success(parse_text("add_server <address: 'absent' failure_domain: 'new'>"));
  const std::vector<int> counts = count_replicas(*create_container("coded", "data_count: 2"));
  EXPECT_EQ(counts[0], 0);
  EXPECT_EQ(counts[6], 0);
}

TEST_F(LayoutTest, LostFailureDomainPermitsNoCodeAndNoDrain) {
  start_cluster(4, 8);
  servers_[3]->stop_process();
  wait_until_settled();
  EXPECT_THAT(create_container("coded", "data_count: 2").status().message(),
              HasSubstr("needs 4 failure domains, and only 3"));
  EXPECT_THAT(call_leader(parse_text("set_server_state <servers: 2 state: DRAINING>")),
              has_code(ErrorCode::kConflict));
  expect_success(parse_text("set_server_state <servers: 3 state: REMOVED>"));
}

TEST_F(LayoutTest, CodedContainerKeepsItsDomainsAndImmediateReplication) {
  start_coded_cluster(/*server_count=*/6);
  EXPECT_THAT(call_leader(parse_text(
                  "update_container <container: 1 settings <is_replication_deferred: true>>")),
              has_code(ErrorCode::kInvalidArgument));
  EXPECT_THAT(
      call_leader(parse_text("set_server_state <servers: 0 state: DRAINING>")).status().message(),
      HasSubstr("5 failure domains would remain, and 6 are required for the code 4+2"));
}

TEST_F(LayoutTest, GrownClusterGivesNewContainersMoreGroups) {
  start_cluster(6, 8);
  for (int attempt = 0; attempt < 2; ++attempt) {
    expect_success(parse_text("add_layout <data_count: 1 group_count: 20>"));
  }
  EXPECT_EQ(get_map().added_layouts_size(), 1);
  EXPECT_EQ(*create_container("later"), GroupLayout(8, 20));
  EXPECT_THAT(count_replicas({8, 20}), Each(10));
  EXPECT_EQ(*create_container("upgraded", "original_id: 1"), layout_);
  EXPECT_EQ(commit_epoch(1), 3);
}

TEST_F(LayoutTest, SmallContainersSpreadOverTheGroups) {
  start_cluster(6, 14);
  std::vector<uint32_t> first_groups;
  for (int index = 0; index < 4; ++index) {
    first_groups.push_back(create_container(std::to_string(index), "group_count: 4")->first_group);
  }
  EXPECT_THAT(first_groups, ElementsAre(0, 4, 8, 0));
  EXPECT_EQ(*create_container("single", "group_count: 1"), GroupLayout(12, 1));
  EXPECT_THAT(create_container("large", "group_count: 15").status().message(),
              HasSubstr("group_count is 15, but the newest layout with code 1+2 has 14 groups"));
}

TEST_F(LayoutTest, CommitHasAllSlotsWhenHealthyAndNeverFewerThanOneSpare) {
  start_coded_cluster(/*server_count=*/6);
  EXPECT_EQ(commit_epoch(1), 3);
  servers_[0]->stop_process();
  EXPECT_EQ(commit_epoch(2), 2);
  servers_[1]->stop_process();
  expect_success(make_finish(3, 0, write_epoch(3)));
  simulation_.run_for(20s);
  EXPECT_NE(get_epoch(3).state(), wire::EpochInfo::COMMITTED);
  EXPECT_EQ(get_cluster_status().unavailable_group_count(), 0);
  servers_[2]->stop_process();
  simulation_.run_for(5s);
  EXPECT_GE(get_cluster_status().unavailable_group_count(), layout_.group_count);
  for (const uint32_t server : {1, 2}) servers_[server]->start_process();
  EXPECT_EQ(get_epoch(3, /*wait_for_decision=*/true).min_copy_count(), 2);
}

TEST_F(LayoutTest, UrgentLearnersTakeAMissingSlot) {
  start_coded_cluster(/*server_count=*/8);
  EXPECT_EQ(commit_epoch(1), 3);
  for (const uint32_t server : {0, 1}) servers_[server]->stop_process();
  EXPECT_EQ(commit_epoch(2), 2);
  EXPECT_GT(sum_metric("urgent_learners_total"), 0);
  const wire::ClusterMap map = get_map();
  for (const GroupId group : layout_.get_group_ids()) {
    std::set<uint32_t> slots;
    for (const wire::Member& member : map.groups(group.value).members()) {
      if (servers_[member.server()]->installed[group.value] == 2) slots.insert(member.slot());
    }
    EXPECT_GE(slots.size(), 5) << group.value;
  }
  for (const uint32_t server : {0, 1}) servers_[server]->start_process();
  expect_all_slots_with_epoch(2);
}

// With any other slot, the learner's copy would be useless once the other member returns.
TEST_F(LayoutTest, LearnerTakesTheSlotOfTheMemberInItsDomain) {
  start_coded_cluster(/*server_count=*/12, /*domain_count=*/6);
  for (const uint32_t server : {0, 1}) servers_[server]->stop_process();
  EXPECT_EQ(commit_epoch(1), 2);
  const wire::ClusterMap map = get_map();
  int added_count = 0;
  for (const GroupId group : layout_.get_group_ids()) {
    std::set<std::pair<uint32_t /*slot*/, uint32_t /*domain*/>> positions;
    for (const wire::Member& member : map.groups(group.value).members()) {
      positions.emplace(member.slot(), member.server() % 6);
    }
    EXPECT_EQ(positions.size(), 6) << group.value;
    added_count += map.groups(group.value).members_size() - 6;
  }
  EXPECT_GT(added_count, 10);
}

TEST_F(LayoutTest, SecondHolderOfASlotRejoinsInTheLostOne) {
  start_coded_cluster(/*server_count=*/7);
  for (const uint32_t server : {0, 1}) servers_[server]->stop_process();
  EXPECT_EQ(commit_epoch(1), 2);
  // The learners hold the slot of server 0 in some groups, where no other server is free.
  servers_[0]->start_process();
  simulation_.run_for(cluster_.settings.rebuild_delay);
  expect_all_slots_with_epoch(1);
  EXPECT_EQ(count_replicas(layout_)[1], 0);
}

TEST_F(LayoutTest, DrainingMemberWitnessesTheRemovalOfASecondHolder) {
  start_coded_cluster(/*server_count=*/7);
  for (const uint32_t server : {0, 1}) servers_[server]->stop_process();
  EXPECT_EQ(commit_epoch(1), 2);
  expect_success(parse_text("set_server_state <servers: 2 state: DRAINING>"));
  servers_[0]->start_process();
  simulation_.run_for(cluster_.settings.rebuild_delay + 10s);
  const wire::ClusterMap map = get_map();
  for (const GroupId group : layout_.get_group_ids()) {
    std::set<uint32_t> slots;
    for (const wire::Member& member : map.groups(group.value).members()) {
      if (member.server() != 1 && member.server() != 2) slots.insert(member.slot());
    }
    EXPECT_EQ(slots.size(), 5) << map.groups(group.value).ShortDebugString();
  }
}

TEST_F(LayoutTest, LostDomainIsRebuiltAndEachLayoutIsRebalanced) {
  start_coded_cluster(/*server_count=*/16, /*domain_count=*/8);
  EXPECT_EQ(commit_epoch(1), 3);
  for (const uint32_t server : {3, 11}) servers_[server]->stop_process();
  simulation_.run_for(cluster_.settings.rebuild_delay + 2s);
  expect_all_slots_with_epoch(1);
  EXPECT_EQ(commit_epoch(2), 3);
  for (const uint32_t server : {3, 11}) servers_[server]->start_process();
  expect_all_slots_with_epoch(2);
  EXPECT_THAT(count_replicas(layout_), Each(48));
  EXPECT_THAT(count_replicas({0, 8}), Each(::testing::AnyOf(1, 2)));
}

TEST_F(LayoutTest, DrainedMemberStaysUntilItsSlotIsCopied) {
  start_coded_cluster(/*server_count=*/7);
  EXPECT_EQ(commit_epoch(1), 3);
  const int replica_count = count_replicas(layout_)[0];
  allow_transfers(false);
  expect_success(parse_text("set_server_state <servers: 0 state: DRAINING>"));
  simulation_.run_for(10s);
  EXPECT_EQ(count_replicas(layout_)[0], replica_count);
  allow_transfers(true);
  expect_all_slots_with_epoch(1);
  EXPECT_EQ(count_replicas(layout_)[0], 0);
}

class LayoutFaultTest : public LayoutTest, public ::testing::WithParamInterface<uint64_t> {};

// Outages leave learners in any slot and domain. Few spare servers make each choice matter.
TEST_P(LayoutFaultTest, GroupsRegainAllSlotsAfterRandomOutages) {
  simulation::Random random(GetParam());
  const auto domain_count = static_cast<uint32_t>(6 + random.generate() % 2);
  const auto server_count = static_cast<uint32_t>(domain_count + 1 + random.generate() % 4);
  start_coded_cluster(server_count, domain_count);
  EpochNumber epoch = 1;
  ASSERT_EQ(commit_epoch(epoch), 3);
  for (int round = 0; round < 4; ++round) {
    expect_success(make_join(++epoch));
    std::set<TestServer*> stopped_servers;
    while (stopped_servers.size() < 2) stopped_servers.insert(random.pick_element(servers_).get());
    for (const auto& server : servers_) {
      if (stopped_servers.contains(server.get())) server->stop_process();
    }
    simulation_.run_for(random.generate_duration(1s, 6s));
    for (const auto& server : servers_) {
      if (stopped_servers.contains(server.get())) server->start_process();
    }
    ASSERT_GE(commit_epoch(epoch), 2);
  }
  servers_[0]->stop_process();  // Its failure domain has a second server.
  simulation_.run_for(cluster_.settings.rebuild_delay);
  expect_all_slots_with_epoch(epoch);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LayoutFaultTest, ::testing::Range<uint64_t>(0, 12));

// An empty layout does not make the replicas of a full one look smaller.
TEST_F(LayoutTest, RebuildWaitsForSpaceByTheReplicaSizeOfItsLayout) {
  start_cluster(4, 40);
  EXPECT_EQ(commit_epoch(1), 3);
  expect_success(parse_text("add_layout <data_count: 1 group_count: 1000>"));
  // A server's 30 replicas retain 33,000 bytes, and 10 further ones would need 11,000.
  for (const auto& server : servers_) server->capacity_bytes = 39'000;
  simulation_.run_for(2s);
  servers_[0]->stop_process();
  simulation_.run_for(cluster_.settings.rebuild_delay + 30s);
  EXPECT_THAT(count_replicas(layout_), ElementsAre(15, 35, 35, 35));
  EXPECT_THAT(count_replicas({40, 1000}), ElementsAre(0, 1000, 1000, 1000));
}

}  // namespace
}  // namespace epochstore::coordinator
