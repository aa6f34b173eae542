#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;

class FailureDomainTest : public ClusterTest {
 protected:
  // Makes server 3 a complete member of every group, in the domain of server 0. The open epoch 2,
  // whose batches are returned, keeps server 0 in the groups.
  Batches start_move_within_domain(std::string_view settings = "") {
    start_cluster(3, 4);
    expect_success(parse_text("update_container <container: 1 settings <{}>>", settings));
    EXPECT_GE(commit_epoch(1), 2);
    expect_success(make_join(2));
    expect_success(parse_text("add_server <address: 'server-3' failure_domain: 'domain-0'>"));
    start_server();
    expect_success(parse_text("set_server_state <servers: 0 state: DRAINING>"));
    simulation_.run_for(5s);
    EXPECT_EQ(get_cluster_status().servers(3).group_count(), 4);
    return write_epoch(2);
  }

  void restart_in_domain(uint32_t server, const std::string& failure_domain) {
    servers_[server]->stop_process();
    servers_[server]->location = {cluster_.initial_servers[server].address, failure_domain};
    servers_[server]->start_process();
  }
};

TEST_F(FailureDomainTest, CommitWaitsForACopyInASecondDomain) {
  const Batches batches = start_move_within_domain();
  for (const uint32_t server : {1, 2}) servers_[server]->stop_process();
  expect_success(make_finish(2, 0, batches));
  simulation_.run_for(20s);
  EXPECT_EQ(get_epoch(2).state(), wire::EpochInfo::SEALING);
  servers_[1]->start_process();
  EXPECT_EQ(get_epoch(2, true).min_copy_count(), 2);
}

TEST_F(FailureDomainTest, ThreeCopiesInTwoDomainsCountAsTwo) {
  const Batches batches = start_move_within_domain();
  servers_[1]->stop_process();
  EXPECT_EQ(finish_and_wait(2, batches).min_copy_count(), 2);
  EXPECT_EQ(get_cluster_status().degraded_group_count(), 4);
}

TEST_F(FailureDomainTest, DeferredEpochIsReplicatedOnlyInThreeDomains) {
  const Batches batches = start_move_within_domain("is_replication_deferred: true");
  servers_[1]->stop_process();
  finish_and_wait(2, batches);
  simulation_.run_for(5s);
  EXPECT_EQ(get_epoch(2).unreplicated_group_count(), 4);
  servers_[1]->start_process();
  simulation_.run_for(5s);
  EXPECT_EQ(get_epoch(2).unreplicated_group_count(), 0);
}

TEST_F(FailureDomainTest, GroupWithOneLiveDomainGetsALearnerInAnother) {
  const Batches batches = start_move_within_domain();
  expect_success(parse_text("add_server <address: 'server-4' failure_domain: 'domain-4'>"));
  start_server();
  // Two of the three earlier witnesses must record that the set has grown.
  while (get_map().witnesses().servers_size() == 3) simulation_.run_for(10ms);
  ASSERT_LT(get_cluster_status().servers(4).group_count(), 4);
  for (const uint32_t server : {1, 2}) servers_[server]->stop_process();
  const Time start_time = get_time();
  EXPECT_EQ(finish_and_wait(2, batches).min_copy_count(), 2);
  EXPECT_LT(get_time() - start_time, 5s);
  EXPECT_EQ(get_cluster_status().servers(4).group_count(), 4);
}

TEST_F(FailureDomainTest, ServerChangesItsDomainWithoutItsAddress) {
  start_cluster(5, 20);
  EXPECT_EQ(commit_epoch(1), 3);
  for (const uint32_t server : {3, 4}) restart_in_domain(server, "domain-0");
  wait_until_settled();
  EXPECT_EQ(get_map().servers(3).failure_domain(), "domain-0");
  for (const int server : {1, 2}) EXPECT_EQ(get_cluster_status().servers(server).group_count(), 20);
  EXPECT_EQ(commit_epoch(2), 3);
}

TEST_F(FailureDomainTest, NewLeaderConfirmsItsLogWithoutTheDomainOfAMove) {
  const Batches batches = start_move_within_domain();
  for (const uint32_t server : {0, 3}) servers_[server]->stop_process();
  stop_coordinator(find_leader());
  const Completion<Response> finish = start_call(*client_, make_finish(2, 0, batches));
  simulation_.run_for(20s);
  ASSERT_TRUE(finish.await_ready());
  EXPECT_EQ(get_epoch(2, true).min_copy_count(), 2);
}

}  // namespace
}  // namespace epochstore::coordinator
