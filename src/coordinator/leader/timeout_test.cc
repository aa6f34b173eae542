// Timeouts of ranks that have not joined, and timeouts across leader changes.
#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using wire::EpochInfo;

class TimeoutTest : public ClusterTest {
 protected:
  TimeoutTest() {
    start_cluster(4, 4);
    expect_success(
        parse_text("update_container <container: 1 settings <writer_timeout_ms: 8000 "
                   "stall_timeout_ms: 30000 epoch_timeout_ms: 50000>>"));
  }

  // Rank 0 then finishes epoch 2, which rank 1 has not joined.
  void commit_first_epoch_and_open_second() {
    commit_first_epoch();
    finish_rank(2, /*rank=*/0, /*client_id=*/200);
  }

  void commit_first_epoch() {
    for (const uint32_t rank : {0, 1}) {
      expect_success(make_join(1, rank, 2));
      expect_success(make_finish(1, rank));
    }
    ASSERT_EQ(get_epoch(1, true).state(), EpochInfo::COMMITTED);
    simulation_.run_for(60s);
  }

  void finish_rank(EpochNumber epoch, uint32_t rank, uint64_t client_id,
                   uint32_t writer_count = 2) {
    wire::Message join = make_join(epoch, rank, writer_count);
    join.mutable_join_epoch()->mutable_process()->set_client_id(client_id);
    expect_success(join);
    expect_success(make_finish(epoch, rank));
  }

  // `client_id` keeps sending heartbeats.
  void expect_writer_timeout_of_rank_one(EpochNumber epoch, uint64_t client_id = 200) {
    for (int second = 0; second < 9; ++second) {
      expect_success(parse_text("heartbeat <client_id: {}>", client_id));
      simulation_.run_for(1s);
    }
    EXPECT_THAT(get_epoch(epoch).detail(), HasSubstr("writer_timeout of 8000 ms"));
    EXPECT_THAT(get_epoch(epoch).detail(), HasSubstr("rank 1 (pid 301"));
  }

  void send_heartbeat_of_rank_one() { expect_success(parse_text("heartbeat <client_id: 201>")); }

  // Each new leader has another wall clock and monotonic clock.
  void restart_leader() {
    const uint32_t leader = find_leader();
    nodes_[leader]->crash(simulation::CrashKind::kProcess);
    coordinators_[leader].reset();
    nodes_[leader]->shift_wall_clock(leader % 2 == 0 ? 24h : -24h);
    nodes_[leader]->advance_monotonic_clock(24h);
    start_coordinator(leader);
    get_map();
  }

  // Returns the total duration of the terms that pass until `is_done`, or else `limit`.
  Duration change_leaders_until(absl::FunctionRef<bool()> is_done, Duration limit = 120s) {
    constexpr Duration kTermDuration = 2s;
    Duration elapsed{};
    for (; elapsed < limit && !is_done(); elapsed += kTermDuration) {
      simulation_.run_for(kTermDuration);
      restart_leader();
    }
    return elapsed;
  }

  void expect_abort_despite_leader_changes(std::string_view reason, Duration timeout) {
    const Duration elapsed = change_leaders_until([this] {
      send_heartbeat_of_rank_one();
      return get_epoch(1).state() == EpochInfo::ABORTED;
    });
    EXPECT_THAT(get_epoch(1).detail(), HasSubstr(reason));
    EXPECT_GE(elapsed, timeout);
    EXPECT_LE(elapsed, 3 * timeout / 2 + 6s);
  }
};

TEST_F(TimeoutTest, RankThatDiesBetweenEpochsCostsWriterTimeout) {
  commit_first_epoch_and_open_second();
  simulation_.run_for(7s);
  EXPECT_EQ(get_epoch(2).state(), EpochInfo::OPEN);
  simulation_.run_for(2s);
  EXPECT_THAT(get_epoch(2).detail(), HasSubstr("writer_timeout of 8000 ms"));
  EXPECT_THAT(get_epoch(2).detail(), HasSubstr("rank 1 (pid 301"));
}

TEST_F(TimeoutTest, ProcessesOfARunSurviveAPowerCycle) {
  commit_first_epoch_and_open_second();
  for (int count = 0; count < 20; ++count) get_epoch(2);  // Causes a log snapshot.
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) stop_coordinator(index);
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) start_coordinator(index);
  EXPECT_THAT(get_epoch(2, true).detail(), HasSubstr("writer_timeout"));
}

TEST_F(TimeoutTest, LiveRankMayJoinAfterWriterTimeout) {
  commit_first_epoch_and_open_second();
  for (int second = 0; second < 25; ++second) {
    send_heartbeat_of_rank_one();
    simulation_.run_for(1s);
  }
  expect_success(make_join(2, 1, 2));
}

TEST_F(TimeoutTest, RelaunchedRunIsNotBlamedForItsEarlierProcesses) {
  commit_first_epoch();
  client_ = connect_client({});  // The first launch exits.
  finish_rank(2, /*rank=*/0, /*client_id=*/900);
  simulation_.run_for(25s);
  EXPECT_EQ(get_epoch(2).state(), EpochInfo::OPEN);
}

TEST_F(TimeoutTest, RestartOfOneRankDoesNotHideTheSilenceOfAnother) {
  commit_first_epoch();
  finish_rank(2, /*rank=*/0, /*client_id=*/900);
  expect_writer_timeout_of_rank_one(2, /*client_id=*/900);
}

TEST_F(TimeoutTest, RestartOfOneOfThreeRanksDoesNotHideTheExitOfAnother) {
  for (const uint32_t rank : {0, 1, 2}) finish_rank(1, rank, 200 + rank, /*writer_count=*/3);
  client_ = connect_client({});
  finish_rank(2, /*rank=*/0, /*client_id=*/900, /*writer_count=*/3);
  finish_rank(2, /*rank=*/2, /*client_id=*/202, /*writer_count=*/3);
  expect_writer_timeout_of_rank_one(2, /*client_id=*/900);
}

TEST_F(TimeoutTest, EpochThatARestartedRankHasMissedCostsWriterTimeout) {
  commit_first_epoch_and_open_second();
  for (const EpochNumber epoch : {3, 4}) {
    finish_rank(epoch, /*rank=*/0, /*client_id=*/200);
    finish_rank(epoch, /*rank=*/1, /*client_id=*/900 + epoch);
  }
  for (int count = 0; count < 20; ++count) get_epoch(2);  // Causes a log snapshot.
  restart_leader();
  simulation_.run_for(4s);
  expect_writer_timeout_of_rank_one(2, /*client_id=*/904);
  EXPECT_EQ(get_epoch(4).state(), EpochInfo::COMMITTED);
}

TEST_F(TimeoutTest, RestartedRankIsNotBlamedForItsEarlierProcess) {
  commit_first_epoch_and_open_second();
  finish_rank(2, /*rank=*/1, /*client_id=*/901);
  finish_rank(3, /*rank=*/0, /*client_id=*/200);
  for (int second = 0; second < 25; ++second) {
    expect_success(parse_text("heartbeat <client_id: 901>"));
    simulation_.run_for(1s);
  }
  EXPECT_EQ(get_epoch(3).state(), EpochInfo::OPEN);
}

TEST_F(TimeoutTest, RankThatDiesAfterJoiningOnlyALaterEpochCostsWriterTimeout) {
  finish_rank(1, /*rank=*/0, /*client_id=*/200);
  simulation_.run_for(1s);
  finish_rank(2, /*rank=*/1, /*client_id=*/201);
  expect_writer_timeout_of_rank_one(1);
}

TEST_F(TimeoutTest, RunsOfAnotherContainerDoNotDisableWriterTimeout) {
  commit_first_epoch();
  expect_success(parse_text("create_container <name: 'results'>"));
  for (EpochNumber epoch = 1; epoch <= 7; ++epoch) {
    wire::Message join = make_join(epoch, 0, 22'000);
    join.mutable_join_epoch()->set_container(2);
    join.mutable_join_epoch()->set_run_id(std::to_string(epoch));
    expect_success(join);
  }
  finish_rank(2, /*rank=*/0, /*client_id=*/200);
  expect_writer_timeout_of_rank_one(2);
}

TEST_F(TimeoutTest, LeaderChangesDoNotRenewWriterTimeout) {
  expect_success(make_join(1));
  expect_abort_despite_leader_changes("writer_timeout", 8s);
}

TEST_F(TimeoutTest, LeaderChangesDoNotRenewStallTimeout) {
  for (const uint32_t rank : {0, 1}) expect_success(make_join(1, rank, 2));
  expect_success(make_finish(1, 0));
  expect_abort_despite_leader_changes("stall_timeout", 30s);
}

TEST_F(TimeoutTest, LeaderChangesDoNotRenewEpochTimeout) {
  expect_success(make_join(1, 1, 2));
  expect_abort_despite_leader_changes("epoch_timeout", 50s);
}

TEST_F(TimeoutTest, LeaderChangesDoNotRenewTheTimeoutOfACertification) {
  for (const auto& server : servers_) server->reports_seals = false;
  expect_success(make_finish(1, 0, write_epoch(1)));
  expect_abort_despite_leader_changes("epoch_timeout", 50s);
}

TEST_F(TimeoutTest, LeaderChangesDoNotRenewRebuildDelay) {
  const uint64_t map_version = get_map().version();
  servers_[0]->get_node().crash(simulation::CrashKind::kProcess);
  const Duration elapsed = change_leaders_until([&] { return get_map().version() > map_version; });
  EXPECT_GE(elapsed, cluster_.settings.rebuild_delay);
  EXPECT_LE(elapsed, 3 * cluster_.settings.rebuild_delay / 2);
}

TEST_F(TimeoutTest, WriterGetsTimeToFindANewLeader) {
  expect_success(make_join(1, 1, 2));
  simulation_.run_for(7900ms);
  restart_leader();
  simulation_.run_for(3s);
  send_heartbeat_of_rank_one();
  simulation_.run_for(7s);
  EXPECT_EQ(get_epoch(1).state(), EpochInfo::OPEN);
}

TEST_F(TimeoutTest, AgeRulesPauseDuringAnOutageOfTheServers) {
  expect_success(
      parse_text("update_container <container: 1 settings <retain_count: 1 "
                 "retain_by_age <rules <interval_ms: 1000 duration_ms: 20000>>>>"));
  const auto commit_and_count_retained_epochs = [this](EpochNumber epoch) {
    simulation_.run_for(2s);
    EXPECT_EQ(commit_epoch(epoch), 3);
    const Response response = call_leader(parse_text("get_container <container: 1>"));
    return response->message.container_info().retained_epochs_size();
  };
  for (const int epoch : {1, 2, 3}) ASSERT_EQ(commit_and_count_retained_epochs(epoch), epoch);
  for (const auto& server : servers_) server->stop_process();
  simulation_.run_for(30s);
  restart_leader();  // Its successor cannot confirm the log.
  simulation_.run_for(30s);
  for (const auto& server : servers_) server->start_process();
  EXPECT_EQ(commit_and_count_retained_epochs(4), 4);
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) stop_coordinator(index);
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) start_coordinator(index);
  EXPECT_EQ(commit_and_count_retained_epochs(5), 5);
  simulation_.run_for(21s);
  EXPECT_EQ(commit_and_count_retained_epochs(6), 1);
}

class GroupOutageTest : public ClusterTest {
 protected:
  // The servers of one group are down, and the others still confirm the log.
  GroupOutageTest() {
    start_cluster(12, 12);
    expect_success(
        parse_text("update_container <container: 1 settings <retain_count: 1 "
                   "retain_by_age <rules <interval_ms: 1000 duration_ms: 20000>>>>"));
    for (const int epoch : {1, 2, 3}) {
      simulation_.run_for(2s);
      EXPECT_EQ(commit_epoch(epoch), 3);
    }
    const wire::ClusterStatus status = get_cluster_status();
    const auto count_witnesses = [&](const wire::GroupEntry& group) {
      return std::ranges::count_if(group.members(), [&](const wire::Member& member) {
        return status.servers(member.server()).is_witness();
      });
    };
    const wire::ClusterMap map = get_map();
    group_ = *std::ranges::min_element(map.groups(), {}, count_witnesses);
    for (const wire::Member& member : group_.members()) servers_[member.server()]->stop_process();
  }

  int count_retained_epochs() {
    const Response response = call_leader(parse_text("get_container <container: 1>"));
    return response->message.container_info().retained_epochs_size();
  }

  wire::GroupEntry group_;
};

TEST_F(GroupOutageTest, AgeRulesPauseWhileAGroupHasNoQuorum) {
  simulation_.run_for(30s);
  for (const wire::Member& member : group_.members()) servers_[member.server()]->start_process();
  simulation_.run_for(2s);
  EXPECT_GE(commit_epoch(4), 2);
  EXPECT_EQ(count_retained_epochs(), 4);
  simulation_.run_for(22s);
  EXPECT_GE(commit_epoch(5), 2);
  EXPECT_EQ(count_retained_epochs(), 1);
}

TEST_F(GroupOutageTest, AgeRulesRetainTheEpochsThatCommitWithoutTheGroup) {
  for (const int epoch : {4, 5, 6}) {
    simulation_.run_for(2s);
    expect_success(make_join(epoch));
    wire::Message finish = make_finish(epoch);
    finish.mutable_finish_epoch()->mutable_written_groups();
    expect_success(finish);
    ASSERT_EQ(get_epoch(epoch, true).state(), EpochInfo::COMMITTED);
  }
  EXPECT_GE(count_retained_epochs(), 5);
}

TEST_F(TimeoutTest, AgeRulesResumeWithTheFirstCommitAfterAnOutage) {
  expect_success(
      parse_text("update_container <container: 1 settings <retain_count: 1 "
                 "retain_by_age <rules <interval_ms: 1 duration_ms: 100>>>>"));
  for (const auto& server : servers_) server->stop_process();
  restart_leader();
  simulation_.run_for(5s);
  for (const auto& server : servers_) server->start_process();
  for (const int epoch : {1, 2, 3}) {
    ASSERT_GE(commit_epoch(epoch), 2);
    simulation_.run_for(1ms);
  }
  const Response response = call_leader(parse_text("get_container <container: 1>"));
  EXPECT_EQ(response->message.container_info().retained_epochs_size(), 3);
}

TEST_F(TimeoutTest, IdleClusterLogsNoTimers) {
  const double record_count = sum_metric("timer_records_total");
  simulation_.run_for(60s);
  EXPECT_EQ(sum_metric("timer_records_total"), record_count);
}

TEST_F(TimeoutTest, CommitsOfEarlierEpochsAreProgress) {
  for (EpochNumber epoch = 1; epoch <= 8; ++epoch) {
    expect_success(make_join(epoch, 0, 2));
    expect_success(make_finish(epoch, 0));
  }
  expect_success(parse_text("update_container <container: 1 settings <stall_timeout_ms: 6000>>"));
  for (EpochNumber epoch = 1; epoch <= 8; ++epoch) {
    simulation_.run_for(4s);
    expect_success(make_join(epoch, 1, 2));
    expect_success(make_finish(epoch, 1));
    ASSERT_EQ(get_epoch(epoch, true).state(), EpochInfo::COMMITTED);
  }
}

TEST_F(TimeoutTest, RankThatDiesAfterJoiningAnEarlierEpochCostsWriterTimeout) {
  for (const EpochNumber epoch : {1, 2}) {
    expect_success(make_join(epoch, 0, 2));
    expect_success(make_finish(epoch, 0));
  }
  simulation_.run_for(10s);
  expect_success(make_join(1, 1, 2));
  expect_success(make_finish(1, 1));
  EXPECT_THAT(get_epoch(2, true).detail(), HasSubstr("writer_timeout"));
}

TEST_F(TimeoutTest, TimeoutsPauseWhileTheLeaderHoldsRequests) {
  expect_success(make_join(1, 0, 2));
  expect_success(make_finish(1, 0));
  for (const uint32_t server : {0, 1, 2}) servers_[server]->stop_process();
  restart_leader();
  simulation_.run_for(40s);
  for (const uint32_t server : {0, 1, 2}) servers_[server]->start_process();
  expect_success(make_join(1, 1, 2));
  expect_success(make_finish(1, 1));
  EXPECT_EQ(get_epoch(1, true).state(), EpochInfo::COMMITTED);
}

}  // namespace
}  // namespace epochstore::coordinator
