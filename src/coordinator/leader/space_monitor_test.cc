#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::AllOf;
using ::testing::HasSubstr;

// Every server has 12 groups, so a checkpoint takes 12,000 bytes on it.
class SpaceMonitorTest : public ClusterTest {
 protected:
  void start_with_capacity(uint32_t server_count, double checkpoint_count) {
    start_cluster(server_count, 4 * server_count);
    set_capacity(checkpoint_count);
    commit_next_epoch();
    commit_next_epoch();
  }

  void set_capacity(double checkpoint_count) {
    for (const auto& server : servers_)
      server->capacity_bytes = static_cast<uint64_t>(12'000 * checkpoint_count);
    simulation_.run_for(1s);
  }

  void commit_next_epoch() { EXPECT_GE(commit_epoch(++epoch_), 2); }

  // Tries to pin each of ten new epochs, with its number as the pin id.
  int count_granted_pins() {
    int granted_count = 0;
    for (int round = 0; round < 10; ++round) {
      commit_next_epoch();
      granted_count += call_leader(make_acquire(epoch_)).is_ok();
    }
    return granted_count;
  }

  std::string describe_problems() {
    std::string text;
    const wire::ClusterStatus status = get_cluster_status();
    for (const wire::Problem& problem : status.problems()) text += problem.ShortDebugString();
    return text;
  }

  EpochNumber epoch_ = 0;
};

TEST_F(SpaceMonitorTest, RefusesHeldEpochsThatLeaveNoRoomForTheNextCheckpoint) {
  start_with_capacity(3, 7);
  EXPECT_EQ(describe_problems(), "");
  // Two retained and three held epochs with 10% of dead space, and the next one, take 6.5.
  EXPECT_EQ(count_granted_pins(), 3);
  const Response refusal = call_leader(make_acquire(100));
  EXPECT_THAT(refusal, has_code(ErrorCode::kNoSpace));
  EXPECT_THAT(refusal.status().message(), HasSubstr("epoch 3 by pin 0000000000000003 of pid"));
  EXPECT_THAT(describe_problems(),
              AllOf(HasSubstr("held_epoch_limit"), HasSubstr("epoch 5 by pin")));
  for (const char* text : {"create_named_snapshot <container: 1 name: 'new'>",
                           "update_container <container: 1 settings <retain_count: 3>>"}) {
    EXPECT_THAT(call_leader(parse_text("{}", text)), has_code(ErrorCode::kNoSpace));
  }
  expect_success(make_acquire(101, "epoch: 4"));
  expect_success(parse_text("create_named_snapshot <container: 1 name: 'held' epoch: 4>"));
  expect_success(parse_text("update_container <container: 1 settings <writer_timeout_ms: 9000>>"));
  expect_success(make_release(3));
  expect_success(make_acquire(100));
}

TEST_F(SpaceMonitorTest, AgeRulesCountWithAllEpochsThatTheyWillRetain) {
  start_with_capacity(3, 7);
  const auto set_duration = [&](int day_count) {
    return call_leader(
        parse_text("update_container <container: 1 settings <retain_by_age <rules <interval_ms: "
                   "86400000 duration_ms: {}>>>>",
                   day_count * 86'400'000));
  };
  EXPECT_THAT(set_duration(2).status().message(),
              AllOf(HasSubstr("up to 5 epochs"), HasSubstr("the limit is 4")));
  EXPECT_THAT(set_duration(1), is_ok());
  EXPECT_EQ(count_granted_pins(), 1);  // Three without the rule.
}

TEST_F(SpaceMonitorTest, NewLeaderKeepsTheLimitUntilServersReport) {
  start_with_capacity(3, 7);
  EXPECT_EQ(count_granted_pins(), 3);
  for (const auto& server : servers_) server->stop_process();
  stop_coordinator(find_leader());
  set_capacity(0);  // The servers confirm the log, but report no space.
  for (const auto& server : servers_) server->start_process();
  EXPECT_THAT(call_leader(make_acquire(100)), has_code(ErrorCode::kNoSpace));
}

TEST_F(SpaceMonitorTest, LimitsHoldWhileAllServersRestart) {
  start_with_capacity(3, 7);
  for (const auto& server : servers_) server->stop_process();
  simulation_.run_for(2s);
  auto update = start_call(
      *client_, parse_text("update_container <container: 1 settings <retain_count: 9>>"));
  simulation_.run_for(1s);
  for (const auto& server : servers_) server->start_process();
  EXPECT_THAT(simulation_.run_task(std::move(update)), has_code(ErrorCode::kNoSpace));
}

TEST_F(SpaceMonitorTest, NewLeaderGrantsNoLargerPolicyWithoutAReportOfEachGroup) {
  creation_fields_ = "group_count: 1";
  start_with_capacity(12, 0.6);
  const wire::GroupEntry group = get_map().groups(0);
  for (const wire::Member& member : group.members()) servers_[member.server()]->stop_process();
  stop_coordinator(find_leader());
  const auto set_retain_count = [this](int count) {
    return start_call(
        *client_, parse_text("update_container <container: 1 settings <retain_count: {}>>", count));
  };
  auto increase = set_retain_count(9);
  EXPECT_THAT(simulation_.run_task(set_retain_count(1)), is_ok());
  simulation_.run_for(20s);
  for (const wire::Member& member : group.members()) servers_[member.server()]->start_process();
  EXPECT_THAT(simulation_.run_task(std::move(increase)), has_code(ErrorCode::kNoSpace));
  EXPECT_THAT(simulation_.run_task(set_retain_count(2)), is_ok());
}

TEST_F(SpaceMonitorTest, GroupOfASmallContainerMovesOnlyToAServerWithRoomForIt) {
  creation_fields_ = "group_count: 1";
  start_with_capacity(4, 1);
  const wire::GroupEntry group = get_map().groups(0);
  ServerId target(0);
  while (find_member(group, target)) ++target.value;
  // The group needs 3,200 bytes, and the mean of the 16 groups is 200.
  servers_[target.value]->capacity_bytes = 3000;
  simulation_.run_for(1s);
  const uint32_t source = group.members(0).server();
  expect_success(parse_text("set_server_state <servers: {} state: DRAINING>", source));
  simulation_.run_for(30s);
  EXPECT_EQ(get_cluster_status().servers(source).group_count(), 1);
  EXPECT_THAT(describe_problems(), HasSubstr("1 groups wait for a new replica"));
  servers_[target.value]->capacity_bytes = 3300;
  wait_until_settled();
  EXPECT_EQ(get_cluster_status().servers(source).group_count(), 0);
}

// Small containers use the lowest groups.
TEST_F(SpaceMonitorTest, AddedServerTakesNoMoreThanItsShareOfTheLowestGroups) {
  start_cluster(9, 200);
  expect_success(parse_text("add_server <address: 'server-9' failure_domain: 'domain-9'>"));
  start_server();
  wait_until_settled();
  const wire::ClusterMap map = get_map();
  int replica_count = 0;
  for (int group = 0; group < 40; ++group)
    replica_count += find_member(map.groups(group), ServerId(9)) != nullptr;
  EXPECT_LE(replica_count, 20);  // The mean is 12.
}

TEST_F(SpaceMonitorTest, FullClusterGrantsOnePinAndReportsTheProblem) {
  start_with_capacity(3, 2);
  EXPECT_THAT(describe_problems(),
              AllOf(HasSubstr("3 servers have no room"), HasSubstr("add servers")));
  EXPECT_EQ(count_granted_pins(), 1);
}

TEST_F(SpaceMonitorTest, OneFullServerRefusesNoReader) {
  start_with_capacity(3, 100);
  servers_[1]->capacity_bytes = 1;
  servers_[1]->has_small_old_epochs = true;
  EXPECT_EQ(count_granted_pins(), 10);
}

TEST_F(SpaceMonitorTest, HeldEpochsLeaveRoomForARebuild) {
  start_with_capacity(4, 8);
  EXPECT_EQ(count_granted_pins(), 2);
  servers_[0]->stop_process();
  wait_until_settled();
  EXPECT_EQ(get_cluster_status().servers(0).group_count(), 0);
}

TEST_F(SpaceMonitorTest, DrainLeavesRoomForTheNextCheckpoint) {
  start_with_capacity(4, 3.8);
  expect_success(parse_text("set_server_state <servers: 0 state: DRAINING>"));
  simulation_.run_for(2 * cluster_.settings.rebuild_delay);
  // A group needs 3,200 bytes, so each server takes two more.
  EXPECT_EQ(get_cluster_status().servers(0).group_count(), 6);
  EXPECT_THAT(describe_problems(), HasSubstr("6 groups wait for a new replica"));
  commit_next_epoch();
  expect_success(parse_text("update_container <container: 1 settings <retain_count: 1>>"));
  wait_until_settled();
  EXPECT_EQ(describe_problems(), "");
}

TEST_F(SpaceMonitorTest, RebuildTakesTheRoomOfTheNextCheckpoint) {
  start_with_capacity(4, 3.8);
  servers_[0]->stop_process();
  wait_until_settled();
  EXPECT_EQ(get_cluster_status().servers(0).group_count(), 0);
  EXPECT_THAT(describe_problems(), HasSubstr("3 servers have no room for the next checkpoint"));
}

TEST_F(SpaceMonitorTest, RebuildWaitsWhileTheRetainedEpochsDoNotFit) {
  start_with_capacity(4, 2.6);
  servers_[0]->stop_process();
  simulation_.run_for(2 * cluster_.settings.rebuild_delay);
  // A group retains 2,200 bytes, so each server takes two more.
  EXPECT_EQ(get_cluster_status().servers(0).group_count(), 6);
  EXPECT_THAT(describe_problems(), HasSubstr("6 groups wait for a new replica"));
  expect_success(parse_text("update_container <container: 1 settings <retain_count: 1>>"));
  wait_until_settled();
  EXPECT_EQ(get_cluster_status().servers(0).group_count(), 0);
}

TEST_F(SpaceMonitorTest, FailedRepairIsAProblemWithItsCause) {
  start_with_capacity(3, 7);
  servers_[1]->repair_error = "no_space: the disk is full";
  simulation_.run_for(1s);
  EXPECT_THAT(describe_problems(), AllOf(HasSubstr("repair_failed"), HasSubstr("free space"),
                                         HasSubstr("server 1: no_space: the disk is full")));
  servers_[1]->repair_error.clear();
  simulation_.run_for(1s);
  EXPECT_EQ(describe_problems(), "");
}

}  // namespace
}  // namespace epochstore::coordinator
