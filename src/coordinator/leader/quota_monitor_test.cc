#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

// The container has 10 groups, and uses 600 bytes of its quota of 1,000.
class QuotaMonitorTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster(5, 10);
    set_used_bytes(600);
    set_analyzing(true);
    set_quota(1000);
  }

  void set_quota(uint64_t byte_count) {
    expect_success(
        parse_text("update_container <container: 1 settings <quota_bytes: {}>>", byte_count));
  }

  void set_used_bytes(uint64_t byte_count) {
    for (const auto& server : servers_) server->live_bytes_per_group = byte_count / 10;
    simulation_.run_for(1s);
  }

  // A server with a capacity reports the bytes of each retained epoch.
  void set_analyzing(bool is_analyzing) {
    for (const auto& server : servers_) server->capacity_bytes = is_analyzing ? 1 << 30 : 0;
    simulation_.run_for(1s);
  }

  void finish_epoch(EpochNumber epoch, uint64_t added_bytes) {
    wire::Message finish = make_finish(epoch, 0, write_epoch(epoch));
    finish.mutable_finish_epoch()->mutable_ranks(0)->set_added_bytes(added_bytes);
    expect_success(std::move(finish));
  }

  bool try_commit(EpochNumber epoch, uint64_t added_bytes) {
    finish_epoch(epoch, added_bytes);
    return get_epoch(epoch, true).state() == wire::EpochInfo::COMMITTED;
  }

  void set_reporting(bool is_reporting) {
    for (const auto& server : servers_) server->reports_container = is_reporting;
  }

  static wire::Message make_heartbeat(uint32_t rank, uint64_t added_bytes) {
    return parse_text("heartbeat <client_id: {} epochs <container: 1 epoch: 1 added_bytes: {}>>",
                      200 + rank, added_bytes);
  }
};

TEST_F(QuotaMonitorTest, CommitsUpToTheQuota) {
  EXPECT_TRUE(try_commit(1, 400));
  const Time start_time = get_time();
  EXPECT_FALSE(try_commit(2, 401));
  EXPECT_LT(get_time() - start_time, 1s);
  EXPECT_THAT(get_epoch(2).detail(),
              HasSubstr("quota_exceeded: container \"ocean\" has quota_bytes 1000 and used_bytes "
                        "600, and epoch 2 adds 401 bytes"));
  EXPECT_FALSE(try_commit(3, UINT64_MAX));
  EXPECT_EQ(sum_metric("quota_aborts_total"), 2);
  set_quota(0);
  EXPECT_TRUE(try_commit(4, UINT64_MAX));
}

TEST_F(QuotaMonitorTest, CommitCountsUntilTheServersReportIt) {
  set_reporting(false);
  EXPECT_TRUE(try_commit(1, 200));
  EXPECT_TRUE(try_commit(2, 200));
  finish_epoch(3, 200);
  simulation_.run_for(10s);
  EXPECT_THAT(get_epoch(3).detail(), HasSubstr("used_bytes 1000"));
  // The two epochs have only overwritten data.
  set_reporting(true);
  EXPECT_EQ(get_epoch(3, true).state(), wire::EpochInfo::COMMITTED);
}

TEST_F(QuotaMonitorTest, NewLeaderWaitsForTheReportsOfEarlierCommits) {
  EXPECT_TRUE(try_commit(1, 400));
  set_reporting(false);
  stop_coordinator(find_leader());
  finish_epoch(2, 401);
  simulation_.run_for(1s);
  set_reporting(true);
  EXPECT_EQ(get_epoch(2, true).state(), wire::EpochInfo::ABORTED);
}

TEST_F(QuotaMonitorTest, CommitsDeletionsAboveTheQuota) {
  set_quota(1);
  EXPECT_FALSE(try_commit(1, 1));
  EXPECT_TRUE(try_commit(2, 0));
}

TEST_F(QuotaMonitorTest, WaitsForAnAnalysisUntilTheStallTimeout) {
  set_analyzing(false);
  finish_epoch(1, 500);
  simulation_.run_for(100s);
  EXPECT_TRUE(servers_[0]->container.requests_analysis());
  EXPECT_THAT(get_epoch(1).detail(), HasSubstr("quota_exceeded"));
  set_used_bytes(500);
  EXPECT_EQ(get_epoch(1).state(), wire::EpochInfo::COMMITTED);
  EXPECT_FALSE(servers_[0]->container.requests_analysis());
  EXPECT_FALSE(try_commit(2, 501));
}

TEST_F(QuotaMonitorTest, HoldsWithALostServerAndANewLeader) {
  servers_[0]->stop_process();
  finish_epoch(1, 401);
  stop_coordinator(find_leader());
  EXPECT_THAT(get_epoch(1, true).detail(), HasSubstr("used_bytes 600, and epoch 1 adds 401"));
  EXPECT_TRUE(try_commit(2, 400));
}

TEST_F(QuotaMonitorTest, LostServerWithoutDataDoesNotRaiseTheUsage) {
  for (const auto& server : servers_) {
    for (const auto& [group, epoch] : servers_[0]->installed) server->empty_groups.insert(group);
    server->live_bytes_per_group = 480 / (10 - server->empty_groups.size());
  }
  simulation_.run_for(1s);
  servers_[0]->stop_process();
  simulation_.run_for(3s);
  EXPECT_TRUE(try_commit(1, 520));
  EXPECT_FALSE(try_commit(2, 521));
}

TEST_F(QuotaMonitorTest, OutageDoesNotLowerTheUsageBesideAReadOnlyPin) {
  set_quota(0);
  set_used_bytes(30'000);  // Three retained epochs.
  ASSERT_TRUE(try_commit(1, 0));
  const auto reader = connect_client({Access::kReadOnly, ContainerId(1), 1});
  ASSERT_THAT(simulation_.run_task(start_call(*reader, make_acquire(7))), is_ok());
  for (const EpochNumber epoch : {2, 3}) ASSERT_TRUE(try_commit(epoch, 0));
  const auto fetch_used_bytes = [this] {
    simulation_.run_for(3s);
    return call_leader(parse_text("get_container <container: 1 include_usage: true>"))
        ->message.container_info()
        .used_bytes();
  };
  ASSERT_EQ(fetch_used_bytes(), 20'000);
  servers_[0]->stop_process();
  EXPECT_EQ(fetch_used_bytes(), 20'000);
  // A writer's pin on the same epoch changes no retained epoch.
  expect_success(make_acquire(8, "epoch: 1"));
  EXPECT_EQ(fetch_used_bytes(), 30'000);
}

TEST_F(QuotaMonitorTest, CopiesOfMovingGroupsDoNotCount) {
  EXPECT_TRUE(try_commit(1, 400));
  for (const auto& server : servers_) server->can_transfer = false;
  expect_success(parse_text("set_server_state <servers: 0 state: DRAINING>"));
  simulation_.run_for(2s);
  ASSERT_GT(get_cluster_status().moving_group_count(), 0);
  EXPECT_TRUE(try_commit(2, 400));
}

TEST_F(QuotaMonitorTest, HoldsWhileGroupsMove) {
  ASSERT_TRUE(try_commit(1, 400));
  for (const auto& server : servers_) server->can_transfer = false;
  expect_success(parse_text("set_server_state <servers: 0 state: DRAINING>"));
  simulation_.run_for(2s);
  EXPECT_FALSE(try_commit(2, 401));
}

TEST_F(QuotaMonitorTest, AbortsAnEpochWhileItsRanksStillWrite) {
  for (const uint32_t rank : {0, 1}) expect_success(make_join(1, rank, 2));
  for (const uint64_t added_bytes : {100, 200, 200, 150}) {
    for (const uint32_t rank : {0, 1}) expect_success(make_heartbeat(rank, added_bytes));
  }
  // Neither a client that has not joined nor the holder of another credential counts.
  expect_success(make_heartbeat(2, 5000));
  const auto other_client = connect_client({Access::kReadOnly, ContainerId(1), 1});
  EXPECT_THAT(simulation_.run_task(start_call(*other_client, make_heartbeat(0, 5000))), is_ok());
  simulation_.run_for(10s);
  EXPECT_EQ(get_epoch(1).state(), wire::EpochInfo::OPEN);

  expect_success(make_heartbeat(1, 801));
  simulation_.run_for(1s);
  EXPECT_THAT(get_epoch(1).detail(), HasSubstr("epoch 1 adds at least 1001 bytes"));
  EXPECT_EQ(get_epoch(1).state(), wire::EpochInfo::ABORTED);
}

TEST_F(QuotaMonitorTest, ScansTheGroupsOnlyWhenAServerOrTheMapChanges) {
  expect_success(make_join(1));
  expect_success(make_heartbeat(0, 100));
  simulation_.run_for(1s);
  const double scan_count = sum_metric("copy_count_scans_total");
  servers_[0]->stop_process();
  simulation_.run_for(2s);
  EXPECT_EQ(sum_metric("copy_count_scans_total"), scan_count + 1);
}

}  // namespace
}  // namespace epochstore::coordinator
