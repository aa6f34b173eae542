#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::Each;
using ::testing::ElementsAre;

class MembershipTest : public ClusterTest {
 protected:
  std::vector<uint32_t> list_loads() {
    std::vector<uint32_t> loads;
    const wire::ClusterStatus status = get_cluster_status();
    for (const auto& server : status.servers()) loads.push_back(server.group_count());
    return loads;
  }

  void set_server_state(uint32_t server, std::string_view state) {
    expect_success(parse_text("set_server_state <servers: {} state: {}>", server, state));
  }

  void restart_with_drives(const std::vector<uint64_t>& drive_sizes) {
    for (size_t index = 0; index < drive_sizes.size(); ++index) {
      servers_[index]->stop_process();
      servers_[index]->drive_bytes = drive_sizes[index];
    }
    for (size_t index = 0; index < drive_sizes.size(); ++index) servers_[index]->start_process();
  }

  void allow_transfers(bool can_transfer) {
    for (const auto& server : servers_) server->can_transfer = can_transfer;
  }

  void expect_three_domains_with_epoch(EpochNumber epoch) {
    wait_until_settled();
    const wire::ClusterMap map = get_map();
    for (int group = 0; group < map.groups_size(); ++group) {
      std::multiset<std::string> domains;
      for (const wire::Member& member : map.groups(group).members()) {
        const std::string& domain = map.servers(member.server()).failure_domain();
        EXPECT_FALSE(domains.contains(domain) || member.is_learner());
        domains.insert(domain);
        EXPECT_EQ(servers_[member.server()]->installed[group], epoch);
      }
      EXPECT_EQ(domains.size(), 3);
    }
  }
};

TEST_F(MembershipTest, ReplacesALostServerAfterTheDelayAndUsesItWhenItReturns) {
  start_cluster(6, 40);
  EXPECT_EQ(commit_epoch(1), 3);
  servers_[0]->stop_process();
  simulation_.run_for(cluster_.settings.rebuild_delay - 2s);
  EXPECT_EQ(get_map().version(), 1);
  expect_three_domains_with_epoch(1);
  EXPECT_THAT(list_loads(), ElementsAre(0, 24, 24, 24, 24, 24));
  servers_[0]->start_process();
  expect_three_domains_with_epoch(1);
  EXPECT_THAT(list_loads(), Each(20));
  EXPECT_LE(get_map().version(), 16);
}

// The two states are those that `epochstore node remove` sets.
TEST_F(MembershipTest, RemovalOfAStuckLearnerEndsItsProblem) {
  start_cluster(4, 40);
  EXPECT_EQ(commit_epoch(1), 3);
  expect_success(parse_text("add_server <address: 'server-4' failure_domain: 'new-rack'>"));
  start_server();
  servers_[4]->can_transfer = false;
  simulation_.run_for(40s);
  EXPECT_THAT(get_cluster_status().problems().at(0).remedy(),
              ::testing::HasSubstr("`epochstore node remove 4`"));

  set_server_state(4, "DRAINING");
  simulation_.run_for(10s);
  EXPECT_THAT(list_loads(), ElementsAre(30, 30, 30, 30, 0));
  set_server_state(4, "REMOVED");
  simulation_.run_for(10s);
  EXPECT_THAT(get_cluster_status().problems(), ::testing::IsEmpty());
}

TEST_F(MembershipTest, StuckLearnerIsReportedAndDoesNotBlockARebuild) {
  start_cluster(4, 40);
  EXPECT_EQ(commit_epoch(1), 3);
  expect_success(parse_text("add_server <address: 'server-4' failure_domain: 'new-rack'>"));
  start_server();
  servers_[4]->can_transfer = false;
  simulation_.run_for(40s);
  EXPECT_THAT(get_cluster_status().problems(),
              ElementsAre(::testing::Property(&wire::Problem::kind, "move_stuck")));

  servers_[0]->stop_process();
  set_server_state(0, "REMOVED");
  simulation_.run_for(10s);
  EXPECT_EQ(get_cluster_status().degraded_group_count(), 0);
  EXPECT_EQ(list_loads()[0], 0);

  servers_[4]->can_transfer = true;
  expect_three_domains_with_epoch(1);
  EXPECT_THAT(list_loads(), ElementsAre(0, 30, 30, 30, 30));
  EXPECT_THAT(get_cluster_status().problems(), ::testing::IsEmpty());
}

TEST_F(MembershipTest, WeighsDrivesThroughALossAndALeaderChange) {
  start_cluster(6, 60, 3);
  EXPECT_EQ(commit_epoch(1), 3);
  restart_with_drives({1000, 1000, 1000, 4000, 2000, 1000});
  expect_three_domains_with_epoch(1);
  EXPECT_THAT(list_loads(), ElementsAre(12, 20, 30, 48, 40, 30));

  stop_coordinator(find_leader());
  servers_[0]->stop_process();
  simulation_.run_for(cluster_.settings.rebuild_delay);
  expect_three_domains_with_epoch(1);
  EXPECT_THAT(list_loads(), ElementsAre(0, 20, 30, 60, 40, 30));
  servers_[0]->start_process();
  expect_three_domains_with_epoch(1);
  EXPECT_THAT(list_loads(), ElementsAre(12, 20, 30, 48, 40, 30));

  expect_success(parse_text("set_placement <placement: EQUAL>"));
  expect_three_domains_with_epoch(1);
  EXPECT_THAT(list_loads(), Each(30));
  for (const int value : {0, 3}) {
    EXPECT_THAT(call_leader(parse_text("set_placement <placement: {}>", value)),
                has_code(ErrorCode::kInvalidArgument));
  }
}

TEST_F(MembershipTest, SmallDifferencesInDriveSizeMoveNothing) {
  start_cluster(6, 600);
  for (const auto& drive_sizes : {std::vector<uint64_t>{960, 1000, 1024, 998, 1000, 961},
                                  std::vector<uint64_t>{1024, 960, 960, 1000, 1020, 1000}}) {
    restart_with_drives(drive_sizes);
    wait_until_settled();
    EXPECT_EQ(get_map().version(), 1);
  }
}

TEST_F(MembershipTest, MovesTheReplicasThatASmallerDriveCannotCatchUpOn) {
  start_cluster(5, 40);
  restart_with_drives({4000, 4000, 4000, 4000, 4000});
  wait_until_settled();
  EXPECT_EQ(commit_epoch(1), 3);
  restart_with_drives({1000});
  servers_[0]->installed.clear();
  servers_[0]->batches.clear();
  servers_[0]->can_transfer = false;
  simulation_.run_for(20s);
  EXPECT_EQ(list_loads()[0], 7);
  servers_[0]->can_transfer = true;
  expect_three_domains_with_epoch(1);
}

TEST_F(MembershipTest, FailureDomainsThatDifferInLetterCaseShareNoGroup) {
  start_cluster(3, 12);
  expect_success(parse_text("add_server <address: 'server-3' failure_domain: 'DOMAIN-0'>"));
  start_server();
  wait_until_settled();
  const wire::ClusterStatus status = get_cluster_status();
  EXPECT_EQ(status.servers(0).group_count(), 6);
  EXPECT_EQ(status.servers(3).group_count(), 6);
}

TEST_F(MembershipTest, GroupWithOneLiveMemberGetsALearnerAtOnce) {
  start_cluster(6, 40, 3);
  EXPECT_EQ(commit_epoch(1), 3);
  servers_[0]->stop_process();
  servers_[1]->stop_process();
  simulation_.run_for(5s);
  EXPECT_EQ(get_map().version(), 1);  // No epoch is open.
  const Time start_time = get_time();
  EXPECT_EQ(commit_epoch(2), 2);
  EXPECT_LT(get_time() - start_time, 1s);
  servers_[0]->start_process();
  servers_[1]->start_process();
  expect_three_domains_with_epoch(2);
  EXPECT_THAT(list_loads(), Each(20));
}

TEST_F(MembershipTest, LeaderChangeAndSlowStartMoveNothing) {
  start_cluster(8, 40);
  const Batches batches = write_epoch(1);
  for (const auto& server : servers_) server->stop_process();
  stop_coordinator(find_leader());
  for (const auto& server : servers_) {
    simulation_.run_for(2s);
    server->start_process();
  }
  // A commit does not wait for a server that is still down.
  const Time deadline = get_time() + 2s;
  while (!get_cluster_status().servers(7).is_up()) ASSERT_LT(get_time(), deadline);
  EXPECT_EQ(finish_and_wait(1, batches).min_copy_count(), 3);
  EXPECT_EQ(get_map().version(), 1);
}

TEST_F(MembershipTest, OutageOfMostServersMovesNothing) {
  start_cluster(12, 60);
  const Batches batches = write_epoch(1);
  for (uint32_t server = 0; server < 9; ++server) servers_[server]->stop_process();
  simulation_.run_for(5s);
  expect_success(make_finish(1, 0, batches));
  simulation_.run_for(3 * cluster_.settings.rebuild_delay);
  for (uint32_t server = 1; server < 9; ++server) servers_[server]->start_process();
  simulation_.run_for(cluster_.settings.rebuild_delay - 5s);
  EXPECT_EQ(get_map().version(), 1);
  expect_three_domains_with_epoch(1);
  EXPECT_EQ(list_loads()[0], 0);
}

TEST_F(MembershipTest, WidespreadSuspicionDelaysAndLimitsUrgentLearners) {
  start_cluster(12, 300, 3);
  EXPECT_EQ(commit_epoch(1), 3);
  const Batches batches = write_epoch(2);
  allow_transfers(false);
  for (const uint32_t server : {0, 1, 3, 4}) servers_[server]->get_node().pause();
  expect_success(make_finish(2, 0, batches));
  simulation_.run_for(25s);
  EXPECT_EQ(get_map().version(), 1);
  simulation_.run_for(15s);
  EXPECT_EQ(sum_metric("urgent_learners_total"), 24);
  allow_transfers(true);
  simulation_.run_for(5s);
  EXPECT_EQ(get_epoch(2).min_copy_count(), 2);
  EXPECT_GT(sum_metric("urgent_learners_total"), 48);
}

TEST_F(MembershipTest, AddedServerTakesItsShareWithNoNeedlessMove) {
  start_cluster(5, 40);
  EXPECT_EQ(commit_epoch(1), 3);
  expect_success(parse_text("add_server <address: 'server-5' failure_domain: 'domain-5'>"));
  start_server();
  expect_three_domains_with_epoch(1);
  EXPECT_THAT(list_loads(), Each(20));
  EXPECT_EQ(sum_metric("rebalance_learners_total"), 20);
}

TEST_F(MembershipTest, DrainKeepsTheServerUntilItsReplacementsAreComplete) {
  start_cluster(5, 20);
  EXPECT_EQ(commit_epoch(1), 3);
  allow_transfers(false);
  set_server_state(0, "DRAINING");
  simulation_.run_for(20s);
  EXPECT_EQ(commit_epoch(2), 3);
  EXPECT_EQ(list_loads()[0], 12);
  EXPECT_EQ(get_cluster_status().moving_group_count(), 12);
  stop_coordinator(find_leader());
  allow_transfers(true);
  expect_three_domains_with_epoch(2);
  EXPECT_THAT(list_loads(), ElementsAre(0, 15, 15, 15, 15));
}

TEST_F(MembershipTest, ReplacesALearnerThatIsLostDuringTheRebuild) {
  start_cluster(6, 40);
  EXPECT_EQ(commit_epoch(1), 3);
  allow_transfers(false);
  servers_[0]->stop_process();
  set_server_state(0, "REMOVED");
  simulation_.run_for(2s);
  EXPECT_EQ(get_cluster_status().moving_group_count(), 20);
  servers_[1]->stop_process();
  allow_transfers(true);
  expect_three_domains_with_epoch(1);
  EXPECT_THAT(list_loads(), ElementsAre(0, 0, 30, 30, 30, 30));
}

TEST_F(MembershipTest, RemovalWaitsForEpochsOpenedBeforeTheLearner) {
  start_cluster(4, 8);
  const Batches batches = write_epoch(1);
  set_server_state(0, "DRAINING");
  simulation_.run_for(10s);
  EXPECT_EQ(list_loads()[0], 6);
  EXPECT_EQ(finish_and_wait(1, batches).min_copy_count(), 3);
  expect_three_domains_with_epoch(1);
  EXPECT_EQ(list_loads()[0], 0);
}

TEST_F(MembershipTest, RemovalWaitsForEpochsOpenedBeforeTheDeparture) {
  start_cluster(4, 8);
  EXPECT_EQ(commit_epoch(1), 3);
  allow_transfers(false);
  set_server_state(0, "DRAINING");
  simulation_.run_for(2s);
  const Batches batches = write_epoch(2);
  allow_transfers(true);
  simulation_.run_for(10s);
  EXPECT_EQ(list_loads()[0], 6);
  write_epoch(3);
  EXPECT_EQ(finish_and_wait(2, batches).min_copy_count(), 3);
  simulation_.run_for(2s);
  EXPECT_EQ(list_loads()[0], 0);
}

TEST_F(MembershipTest, DrainEndsWhileAnEpochIsAlwaysOpen) {
  start_cluster(4, 8);
  Batches batches = write_epoch(1);
  set_server_state(0, "DRAINING");
  for (EpochNumber epoch = 1; epoch <= 3; ++epoch) {
    simulation_.run_for(2s);
    const Batches previous_batches = std::exchange(batches, write_epoch(epoch + 1));
    ASSERT_EQ(finish_and_wait(epoch, previous_batches).min_copy_count(), 3);
  }
  EXPECT_EQ(list_loads()[0], 0);
}

TEST_F(MembershipTest, DepartureIsCancelledWhenWritesNeedTheMember) {
  start_cluster(4, 1);
  write_epoch(1);
  const wire::GroupEntry group = get_map().groups(0);
  set_server_state(group.members(0).server(), "DRAINING");
  simulation_.run_for(2s);
  EXPECT_NE(get_map().groups(0).members(0).departure_version(), 0);
  servers_[group.members(1).server()]->stop_process();
  servers_[group.members(2).server()]->stop_process();
  simulation_.run_for(2s);
  EXPECT_EQ(get_map().groups(0).members(0).departure_version(), 0);
}

TEST_F(MembershipTest, GroupThatIsFullOfDrainingMembersMakesRoomForALearner) {
  start_cluster(12, 1);
  EXPECT_EQ(commit_epoch(1), 3);
  const Batches batches = write_epoch(2);  // Delays every removal.
  for (int index = 0; index < layout_.get_max_member_count(); ++index) {
    set_server_state(get_map().groups(0).members(index).server(), "DRAINING");
    simulation_.run_for(1s);
  }
  EXPECT_EQ(get_map().groups(0).members_size(), layout_.get_max_member_count());
  EXPECT_GE(finish_and_wait(2, batches).min_copy_count(), 3);
  expect_three_domains_with_epoch(2);
}

TEST_F(MembershipTest, ServerRejoinsOnlyAfterItHasAppliedItsRemoval) {
  start_cluster(4, 8);
  servers_[0]->max_reported_map_version = 1;
  set_server_state(0, "DRAINING");
  wait_until_settled();
  set_server_state(0, "ACTIVE");
  simulation_.run_for(5s);
  EXPECT_EQ(list_loads()[0], 0);
  servers_[0]->max_reported_map_version = std::numeric_limits<uint64_t>::max();
  wait_until_settled();
  EXPECT_THAT(list_loads(), Each(6));
}

TEST_F(MembershipTest, CommitDoesNotWaitForTheRepairOfAMemberThatJoinedDuringTheEpoch) {
  start_cluster(4, 1);
  const Batches batches = write_epoch(1);
  const uint32_t removed_server = get_map().groups(0).members(0).server();
  servers_[removed_server]->stop_process();
  set_server_state(removed_server, "REMOVED");
  simulation_.run_for(2s);
  servers_[get_map().groups(0).members(3).server()]->can_repair = false;
  const Time start_time = get_time();
  EXPECT_EQ(finish_and_wait(1, batches).min_copy_count(), 2);
  EXPECT_LT(get_time() - start_time, 100ms);
}

TEST_F(MembershipTest, RemovingADeadServerEndsTheWaitForItsBatches) {
  start_cluster(4, 8);
  Batches batches = write_epoch(1);
  batches.insert(77);  // No running server has it.
  servers_[0]->stop_process();
  expect_success(make_finish(1, 0, batches));
  simulation_.run_for(10s);
  EXPECT_EQ(get_epoch(1).state(), wire::EpochInfo::SEALING);
  set_server_state(0, "REMOVED");
  simulation_.run_for(3s);
  EXPECT_EQ(get_epoch(1).state(), wire::EpochInfo::ABORTED);
  EXPECT_EQ(list_loads()[0], 0);
}

TEST_F(MembershipTest, DrainEndsUnderBackToBackCommits) {
  start_cluster(4, 8);
  for (const auto& server : servers_) server->installs_late = true;
  EXPECT_EQ(commit_epoch(1), 3);
  set_server_state(0, "DRAINING");
  const Time deadline = get_time() + 2 * cluster_.settings.lag_timeout;
  for (EpochNumber epoch = 2; list_loads()[0] != 0; ++epoch) {
    ASSERT_EQ(commit_epoch(epoch), 3);
    ASSERT_LT(get_time(), deadline);
  }
}

}  // namespace
}  // namespace epochstore::coordinator
