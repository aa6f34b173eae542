#include "coordinator/test_cluster.h"
#include "protocol/deferral.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// One group, whose container retains one epoch. No server catches up until a test lets it.
class ReplicationTrackerTest : public ClusterTest {
 protected:
  explicit ReplicationTrackerTest(uint32_t group_count = 1) {
    start_cluster(3, group_count);
    set_deferred(true);
    for (const auto& server : servers_) server->can_transfer = false;
    commit_epoch(1);
    simulation_.run_for(1s);
  }

  void set_deferred(bool is_deferred) {
    expect_success(parse_text(
        "update_container <container: 1 settings <retain_count: 1 is_replication_deferred: {}>>",
        is_deferred));
  }

  wire::JoinEpochResponse join_epoch(EpochNumber epoch) {
    return call_leader(make_join(epoch))->message.join_epoch_response();
  }

  ServerId get_deferred_member(EpochNumber epoch) {
    const wire::Deferral deferral = join_epoch(epoch).deferral();
    return find_deferred_member(deferral, GroupId(0), get_map().groups(0).members()).value();
  }

  wire::EpochInfo commit_without_server(EpochNumber epoch, uint32_t server) {
    const Batches batches = write_epoch(epoch);
    servers_[server]->batches.erase({epoch, 0});
    return finish_and_wait(epoch, batches);
  }

  wire::ContainerInfo get_container() {
    return call_leader(parse_text("get_container <container: 1>"))->message.container_info();
  }
};

TEST_F(ReplicationTrackerTest, CommitsTwoCopiesWithoutARepairAndRetainsTheReplicatedEpoch) {
  EXPECT_THAT(get_container().retained_epochs(), ElementsAre(1));
  EXPECT_EQ(commit_without_server(2, 2).min_copy_count(), 2);
  simulation_.run_for(1s);
  EXPECT_EQ(sum_metric("repair_orders_total"), 0);
  EXPECT_THAT(get_container().retained_epochs(), ElementsAre(1, 2));
  EXPECT_EQ(get_epoch(2).unreplicated_group_count(), 1);
  EXPECT_EQ(get_epoch(1).unreplicated_group_count(), 0);
  EXPECT_TRUE(get_epoch(2).is_replication_under_way());
  EXPECT_EQ(get_cluster_status().replicating_group_count(), 1);
  EXPECT_EQ(get_cluster_status().degraded_group_count(), 0);

  servers_[2]->can_transfer = true;
  simulation_.run_for(1s);
  EXPECT_THAT(get_container().retained_epochs(), ElementsAre(2));
  EXPECT_FALSE(get_container().has_replicated_epoch());
  EXPECT_EQ(get_epoch(2).unreplicated_group_count(), 0);
  EXPECT_FALSE(get_epoch(2).is_replication_under_way());
  EXPECT_EQ(get_cluster_status().replicating_group_count(), 0);
}

TEST_F(ReplicationTrackerTest, FirstJoinFixesTheModeAndSuccessiveEpochsRotate) {
  const ServerId server = get_deferred_member(2);
  EXPECT_NE(get_deferred_member(5), server);
  set_deferred(false);
  stop_coordinator(find_leader());
  EXPECT_TRUE(join_epoch(2).has_deferral());
  EXPECT_EQ(get_deferred_member(2), server);
  EXPECT_FALSE(join_epoch(6).has_deferral());
}

TEST_F(ReplicationTrackerTest, DoesNotDeferAMemberThatLacksThePreviousCommit) {
  const ServerId server = get_deferred_member(2);
  commit_without_server(2, server.value);
  EXPECT_NE(get_deferred_member(3), server);
}

TEST_F(ReplicationTrackerTest, LateCopyIsDegradedAndMakesTheNextEpochImmediate) {
  commit_without_server(2, 2);
  simulation_.run_for(2 * cluster_.settings.lag_timeout);
  EXPECT_EQ(get_cluster_status().degraded_group_count(), 1);
  EXPECT_EQ(get_cluster_status().replicating_group_count(), 0);
  EXPECT_FALSE(get_epoch(2).is_replication_under_way());
  EXPECT_FALSE(join_epoch(3).has_deferral());
}

TEST_F(ReplicationTrackerTest, CopyIsLateAlthoughTheClockWasSetBackAfterTheCommit) {
  commit_without_server(2, 2);
  nodes_[find_leader()]->shift_wall_clock(-1h);
  simulation_.run_for(2 * cluster_.settings.lag_timeout);
  EXPECT_EQ(get_cluster_status().degraded_group_count(), 1);
  EXPECT_FALSE(get_epoch(2).is_replication_under_way());
}

TEST_F(ReplicationTrackerTest, CopyIsLateAlthoughTheClockWasSetForwardDuringTheEpoch) {
  join_epoch(2);
  nodes_[find_leader()]->shift_wall_clock(1h);
  commit_without_server(2, 2);
  simulation_.run_for(2 * cluster_.settings.lag_timeout);
  EXPECT_EQ(get_cluster_status().degraded_group_count(), 1);
}

TEST_F(ReplicationTrackerTest, GroupWithOneCopyIsDegradedAtOnce) {
  commit_without_server(2, 2);
  servers_[1]->stop_process();
  servers_[1]->batches.erase({2, 0});
  servers_[1]->installed[0] = 1;
  servers_[1]->start_process();
  simulation_.run_for(1s);
  EXPECT_EQ(get_cluster_status().degraded_group_count(), 1);
}

TEST_F(ReplicationTrackerTest, DefersAServerThatIsDownAndKeepsTheEpochFromBefore) {
  servers_[1]->stop_process();
  simulation_.run_for(1s);
  EXPECT_EQ(get_deferred_member(2), ServerId(1));
  for (EpochNumber epoch = 2; epoch <= 20; ++epoch) EXPECT_EQ(commit_epoch(epoch), 2);
  EXPECT_FALSE(get_epoch(20).is_replication_under_way());
  const uint32_t leader = find_leader();
  stop_coordinator(leader);
  start_coordinator(leader);
  EXPECT_THAT(get_container().retained_epochs(), ElementsAre(1, 20));
}

TEST_F(ReplicationTrackerTest, ChangeToImmediateKeepsTheReplicatedEpochUntilTheCopiesExist) {
  servers_[1]->stop_process();
  for (const EpochNumber epoch : {2, 3}) EXPECT_EQ(commit_epoch(epoch), 2);
  set_deferred(false);
  EXPECT_EQ(commit_epoch(4), 2);
  EXPECT_EQ(get_container().replicated_epoch(), 1);
  EXPECT_THAT(get_container().retained_epochs(), ElementsAre(1, 4));

  servers_[1]->can_transfer = true;
  servers_[1]->start_process();
  simulation_.run_for(2s);
  EXPECT_FALSE(get_container().has_replicated_epoch());
  EXPECT_THAT(get_container().retained_epochs(), ElementsAre(4));
}

TEST_F(ReplicationTrackerTest, NextCommitWaitsForTheThirdCopyAndReleasesTheEpochBefore) {
  commit_without_server(2, 2);
  const Batches batches = write_epoch(3);
  servers_[0]->batches.erase({3, 0});
  servers_[0]->can_repair = false;
  expect_success(make_finish(3, 0, batches));
  simulation_.run_for(2s);
  EXPECT_EQ(get_epoch(3).state(), wire::EpochInfo::SEALING);
  servers_[2]->installs_late = servers_[2]->can_transfer = true;
  EXPECT_EQ(get_epoch(3, /*wait_for_decision=*/true).min_copy_count(), 2);
  EXPECT_THAT(get_container().retained_epochs(), ElementsAre(2, 3));
}

TEST_F(ReplicationTrackerTest, RepairsTheDeferredMemberIfAnotherFailsBeforeTheSeal) {
  const Batches batches = write_epoch(2);
  servers_[2]->batches.erase({2, 0});
  servers_[0]->stop_process();
  const Time start_time = get_time();
  EXPECT_EQ(finish_and_wait(2, batches).min_copy_count(), 2);
  EXPECT_LT(get_time() - start_time, cluster_.settings.third_copy_timeout);
}

TEST_F(ReplicationTrackerTest, FindsABatchThatOnlyTheDeferredMemberHas) {
  join_epoch(2);
  servers_[0]->batches[{2, 0}] = servers_[1]->batches[{2, 0}] = {1, 2};
  servers_[2]->batches[{2, 0}] = {3};
  EXPECT_EQ(finish_and_wait(2, {1, 2, 3}).state(), wire::EpochInfo::COMMITTED);
}

class TwoGroupReplicationTest : public ReplicationTrackerTest {
 protected:
  TwoGroupReplicationTest() : ReplicationTrackerTest(2) {}
};

// No member of group 0 has all its batches, so the sums differ until its slow repair ends.
TEST_F(TwoGroupReplicationTest, SlowRepairDoesNotStartTheThirdCopyOfOtherGroups) {
  join_epoch(2);
  servers_[0]->batches[{2, 0}] = {1, 2};
  servers_[1]->batches[{2, 0}] = {1, 3};
  servers_[2]->batches[{2, 0}] = {2, 3};
  servers_[0]->batches[{2, 1}] = servers_[1]->batches[{2, 1}] = {4};
  for (const auto& server : servers_) server->can_repair = false;
  expect_success(make_finish(2, 0, {1, 2, 3, 4}));
  simulation_.run_for(3 * cluster_.settings.third_copy_timeout);
  for (const auto& server : servers_) server->can_repair = true;
  EXPECT_EQ(get_epoch(2, /*wait_for_decision=*/true).state(), wire::EpochInfo::COMMITTED);
  EXPECT_THAT((servers_[2]->batches[{2, 1}]), testing::IsEmpty());
}

TEST_F(ReplicationTrackerTest, WallClockJumpDoesNotPostponeARepair) {
  join_epoch(2);
  nodes_[find_leader()]->shift_wall_clock(24h);
  servers_[0]->batches[{2, 0}] = servers_[1]->batches[{2, 0}] = {1, 2};
  servers_[2]->batches[{2, 0}] = {3};
  expect_success(make_finish(2, 0, {1, 2, 3}));
  simulation_.run_for(Timeouts(cluster_.settings).max_third_copy_wait + 1s);
  EXPECT_EQ(get_epoch(2).state(), wire::EpochInfo::COMMITTED);
}

TEST_F(ReplicationTrackerTest, ForecastReservesOneMoreCheckpoint) {
  const auto has_space_problem = [&] {
    simulation_.run_for(1s);
    return !get_cluster_status().problems().empty();
  };
  // Enough for the retained epoch and the next one.
  for (const auto& server : servers_) server->capacity_bytes = 2500;
  EXPECT_TRUE(has_space_problem());
  set_deferred(false);
  EXPECT_FALSE(has_space_problem());
}

TEST_F(ReplicationTrackerTest, ForecastReservesThatCheckpointBesidesAPinnedOne) {
  const auto has_space_problem = [&] {
    simulation_.run_for(1s);
    return std::ranges::count(get_cluster_status().problems(), "no_space", &wire::Problem::kind) !=
           0;
  };
  expect_success(make_acquire(1));
  commit_without_server(2, get_deferred_member(2).value);
  // Enough for the last epoch with three copies, the newest one and the next one.
  for (const auto& server : servers_) server->capacity_bytes = 3500;
  EXPECT_TRUE(has_space_problem());
  expect_success(make_release(1));
  EXPECT_FALSE(has_space_problem());
}

// Two groups on three servers, whose container retains two epochs.
class ImmediateReplicationTest : public ReplicationTrackerTest {
 protected:
  ImmediateReplicationTest() : ReplicationTrackerTest(2) {
    expect_success(
        parse_text("update_container <container: 1 settings <retain_count: 2 "
                   "is_replication_deferred: false>>"));
    servers_[2]->can_repair = false;
  }

  // Returns min_copy_count.
  uint32_t commit_to_second_group(EpochNumber epoch) {
    join_epoch(epoch);
    for (const auto& server : servers_) server->batches[{epoch, 1}] = {epoch};
    return finish_and_wait(epoch, {epoch}).min_copy_count();
  }
};

TEST_F(ImmediateReplicationTest, CopyCountCoversTheGroupsOfEarlierEpochs) {
  EXPECT_EQ(commit_to_second_group(2), 3);
  EXPECT_EQ(commit_without_server(3, 2).min_copy_count(), 2);
  EXPECT_EQ(commit_to_second_group(4), 2);
  EXPECT_EQ(get_epoch(4).unreplicated_group_count(), 1);
  join_epoch(5);
  EXPECT_EQ(finish_and_wait(5, {}).min_copy_count(), 2);
  ASSERT_TRUE(get_container().has_replicated_epoch());
  EXPECT_EQ(get_container().replicated_epoch(), 0);

  servers_[2]->can_transfer = true;
  simulation_.run_for(2s);
  EXPECT_FALSE(get_container().has_replicated_epoch());
  EXPECT_EQ(commit_to_second_group(6), 3);
}

TEST_F(ImmediateReplicationTest, CopyCountCoversAReplicaThatWasLostAfterItsCommit) {
  servers_[2]->stop_process();
  servers_[2]->batches.erase({1, 0});
  servers_[2]->installed.erase(0);
  servers_[2]->start_process();
  simulation_.run_for(1s);
  EXPECT_EQ(commit_to_second_group(2), 2);
}

// Epoch 2 commits with two copies, and gets its third before the server stops.
TEST_F(ImmediateReplicationTest, ChangeToDeferredRetainsTheLastEpochWithAllCopies) {
  EXPECT_EQ(commit_without_server(2, 2).min_copy_count(), 2);
  servers_[2]->can_transfer = true;
  simulation_.run_for(2s);
  servers_[2]->stop_process();
  EXPECT_EQ(commit_epoch(3), 2);
  set_deferred(true);
  for (const EpochNumber epoch : {4, 5}) EXPECT_EQ(commit_epoch(epoch), 2);
  EXPECT_EQ(get_container().replicated_epoch(), 2);
  EXPECT_THAT(get_container().retained_epochs(), ElementsAre(2, 5));
}

TEST_F(ImmediateReplicationTest, CatchUpOfASkippedServerIsRoutineUntilItIsOverdue) {
  commit_without_server(2, 2);
  EXPECT_EQ(get_cluster_status().degraded_group_count(), 1);
  EXPECT_EQ(get_cluster_status().catching_up_group_count(), 1);
  simulation_.run_for(10min);
  EXPECT_EQ(get_cluster_status().degraded_group_count(), 1);
  EXPECT_EQ(get_cluster_status().catching_up_group_count(), 0);
}

TEST_F(ImmediateReplicationTest, CatchUpOfARestartedServerIsNotRoutine) {
  servers_[2]->stop_process();
  commit_epoch(2);
  servers_[2]->start_process();
  simulation_.run_for(1s);
  EXPECT_EQ(get_cluster_status().degraded_group_count(), 2);
  EXPECT_EQ(get_cluster_status().catching_up_group_count(), 0);
}

}  // namespace
}  // namespace epochstore::coordinator
