#include "coordinator/commit/digest_pruner.h"
#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::StartsWith;
using wire::EpochInfo;

// One group on three servers, so that no learner can be added.
class CommitTest : public ClusterTest {
 protected:
  CommitTest() { start_cluster(3, 1); }

  void give_batches(EpochNumber epoch, const std::vector<Batches>& batches_by_server) {
    expect_success(make_join(epoch));
    for (size_t server = 0; server < batches_by_server.size(); ++server) {
      servers_[server]->batches[{epoch, 0}] = batches_by_server[server];
    }
  }

  void expect_undecided(EpochNumber epoch, Duration duration) {
    simulation_.run_for(duration);
    EXPECT_EQ(get_epoch(epoch).state(), EpochInfo::SEALING);
  }
};

TEST_F(CommitTest, HealthyClusterCommitsThreeCopiesAndDropsDigests) {
  for (const EpochNumber epoch : {3, 4, 90}) EXPECT_EQ(commit_epoch(epoch), 3);
  simulation_.run_for(1s);
  expect_success(make_join(91));
  EXPECT_EQ(finish_and_wait(91, {}).state(), EpochInfo::COMMITTED);
  simulation_.run_for(100ms);
  const wire::GroupHistory& history = servers_[0]->container.groups(0);
  EXPECT_EQ(history.digest_floor(), 90);
  EXPECT_EQ(history.digests_size(), 0);
  EXPECT_EQ(sum_metric("repair_orders_total"), 0);
}

TEST_F(CommitTest, TellsALaggingMemberThatTheCommitAwaitsItsGroup) {
  servers_[2]->can_transfer = servers_[2]->can_repair = false;
  give_batches(1, {{1}, {1}});
  EXPECT_EQ(finish_and_wait(1, {1}).min_copy_count(), 2);
  servers_[1]->can_repair = false;
  give_batches(2, {{2}, {}, {2}});
  expect_success(make_finish(2, 0, {2}));
  expect_undecided(2, 2s);
  EXPECT_THAT(servers_[1]->container.seals(0).awaited_groups(), ::testing::IsEmpty());
  EXPECT_THAT(servers_[2]->container.seals(0).awaited_groups(), ::testing::ElementsAre(0));
}

TEST_F(CommitTest, SealsWhileTheLastFinishIsBeingLogged) {
  for (const uint32_t rank : {0, 1}) expect_success(make_join(1, rank, 2));
  expect_success(make_finish(1, 0));
  const uint32_t leader = find_leader();
  const auto channel = connect_coordinator(leader);  // A paused follower relays nothing.
  for (simulation::SimulatedNode* node : nodes_) {
    if (node != nodes_[leader]) node->pause();
  }
  wire::Message forged = make_finish(1, 1);
  forged.mutable_finish_epoch()->mutable_ranks(0)->set_session(999);
  const auto refused = start_call(*channel, forged);
  simulation_.run_for(20ms);
  EXPECT_EQ(servers_[0]->container.seals_size(), 0);
  const auto finish = start_call(*channel, make_finish(1, 1));
  simulation_.run_for(20ms);
  EXPECT_EQ(servers_[0]->container.seals_size(), 1);
  EXPECT_FALSE(finish.await_ready());
}

TEST_F(CommitTest, WaitsForALiveThirdReplica) {
  servers_[2]->reports_seals = false;
  expect_success(make_finish(1, 0, write_epoch(1)));
  expect_undecided(1, 3s);
  EXPECT_THAT(get_epoch(1).detail(), HasSubstr("servers [2]"));
  servers_[2]->reports_seals = true;
  EXPECT_EQ(get_epoch(1, true).min_copy_count(), 3);
}

TEST_F(CommitTest, SkipsAStuckThirdReplicaAndLaterASlowOne) {
  servers_[2]->reports_seals = false;
  Time start_time = get_time();
  EXPECT_EQ(commit_epoch(1), 2);
  EXPECT_LT(get_time() - start_time, cluster_.settings.lag_timeout + 1s);
  servers_[2]->reports_progress = true;
  start_time = get_time();
  EXPECT_EQ(commit_epoch(2), 2);
  EXPECT_GT(get_time() - start_time, 2 * cluster_.settings.lag_timeout);
}

TEST_F(CommitTest, DoesNotWaitForAKilledPausedOrCatchingUpReplica) {
  const Time start_time = get_time();
  servers_[2]->get_node().pause();
  EXPECT_EQ(commit_epoch(1), 2);
  servers_[2]->stop_process();
  EXPECT_EQ(commit_epoch(2), 2);
  servers_[2]->can_transfer = false;
  servers_[2]->start_process();
  simulation_.run_for(200ms);
  EXPECT_EQ(commit_epoch(3), 2);
  EXPECT_LT(get_time() - start_time, 1500ms);
}

TEST_F(CommitTest, NeverCommitsOneCopy) {
  expect_success(parse_text("update_container <container: 1 settings <epoch_timeout_ms: 20000>>"));
  const Batches batches = write_epoch(1);
  servers_[1]->stop_process();
  servers_[2]->stop_process();
  const EpochInfo info = finish_and_wait(1, batches);
  EXPECT_EQ(info.state(), EpochInfo::ABORTED);
  EXPECT_THAT(info.detail(), HasSubstr("epoch_timeout"));
}

TEST_F(CommitTest, IncompleteReplicaDoesNotCertify) {
  servers_[2]->stop_process();
  EXPECT_EQ(commit_epoch(1), 2);
  servers_[2]->can_transfer = false;
  servers_[2]->start_process();
  servers_[1]->stop_process();
  expect_success(make_finish(2, 0, write_epoch(2)));
  expect_undecided(2, 20s);
  servers_[2]->can_transfer = true;
  EXPECT_EQ(get_epoch(2, true).min_copy_count(), 2);
}

TEST_F(CommitTest, RestartWithdrawsTheReportOfTheEarlierIncarnation) {
  servers_[1]->reports_seals = servers_[2]->reports_seals = false;
  expect_success(make_finish(1, 0, write_epoch(1)));
  expect_undecided(1, 1s);
  servers_[0]->stop_process();
  servers_[0]->batches.clear();
  servers_[0]->reports_seals = false;
  servers_[0]->start_process();
  simulation_.run_for(1s);
  servers_[1]->reports_seals = true;
  expect_undecided(1, 20s);
  EXPECT_EQ(sum_metric("refused_decisions_total"), 0);
}

TEST_F(CommitTest, ReportForAnEarlierBaseDoesNotCertify) {
  servers_[2]->is_full = true;
  servers_[2]->can_transfer = false;
  give_batches(1, {{1}, {1}, {}});
  expect_success(make_finish(2, 0, write_epoch(2)));
  expect_undecided(2, 1s);
  EXPECT_EQ(finish_and_wait(1, {1}).min_copy_count(), 2);
  EXPECT_EQ(get_epoch(2, true).min_copy_count(), 2);
}

TEST_F(CommitTest, RepairsReplicasThatEachLackABatch) {
  give_batches(1, {{1, 2}, {2, 3}, {1, 3}});
  EXPECT_EQ(finish_and_wait(1, {1, 2, 3}).min_copy_count(), 3);
  give_batches(2, {{1, 2, 3}, {4}, {}});
  EXPECT_EQ(finish_and_wait(2, {1, 2, 3, 4}).min_copy_count(), 3);
}

TEST_F(CommitTest, AbortsOnlyWhenNoCopyOfABatchCanExist) {
  give_batches(1, {{1}, {1}, {1, 2}});
  servers_[2]->stop_process();
  expect_success(make_finish(1, 0, {1, 2}));
  expect_undecided(1, 20s);
  servers_[2]->start_process();
  EXPECT_EQ(get_epoch(1, true).state(), EpochInfo::COMMITTED);

  give_batches(2, {{1}, {1}, {}});
  const Time start_time = get_time();
  EXPECT_THAT(finish_and_wait(2, {1, 2}).detail(), HasSubstr("wrote 2 batches"));
  EXPECT_LT(get_time() - start_time, 2s);
  give_batches(3, {{1}, {1}, {1}});
  EXPECT_EQ(finish_and_wait(3, {2}).state(), EpochInfo::ABORTED);
}

TEST_F(CommitTest, AwaitsBatchesOnAnUnreachableServerForStallTimeout) {
  expect_success(parse_text("update_container <container: 1 settings <stall_timeout_ms: 10000>>"));
  // The server stops before its report in epoch 1, and after it in epoch 3.
  for (const EpochNumber epoch : {1, 3}) {
    give_batches(epoch, {{1}, {1}, {1, 2}});
    give_batches(epoch + 1, {{1}, {1}, {1}});
    if (epoch == 1) servers_[2]->get_node().pause();
    servers_[0]->reports_seals = servers_[1]->reports_seals = false;
    expect_success(make_finish(epoch, 0, {1, 2}));
    expect_success(make_finish(epoch + 1, 0, {1}));
    simulation_.run_for(200ms);
    servers_[2]->get_node().pause();
    servers_[0]->reports_seals = servers_[1]->reports_seals = true;
    expect_undecided(epoch, 9s);
    simulation_.run_for(3s);
    EXPECT_THAT(get_epoch(epoch).detail(), HasSubstr("without unreachable servers [2]"));
    EXPECT_EQ(get_epoch(epoch + 1).state(), EpochInfo::COMMITTED);
    servers_[2]->get_node().resume();
    wait_until_settled();
  }
}

TEST_F(CommitTest, AwaitsBatchesThroughoutAnOutageOfMostServers) {
  expect_success(parse_text("update_container <container: 1 settings <stall_timeout_ms: 10000>>"));
  give_batches(1, {{1}, {1, 2}, {1, 2}});
  for (const uint32_t server : {1, 2}) servers_[server]->stop_process();
  expect_success(make_finish(1, 0, {1, 2}));
  expect_undecided(1, 60s);
  servers_[1]->start_process();
  EXPECT_EQ(get_epoch(1, true).state(), EpochInfo::COMMITTED);
}

TEST_F(CommitTest, CatalogConflictCountsOnlyWithTheCertifiedDigest) {
  servers_[2]->catalog_conflict = "dtype differs";
  servers_[2]->is_full = true;
  give_batches(1, {{1, 2}, {1, 2}, {1}});
  EXPECT_EQ(finish_and_wait(1, {1, 2}).min_copy_count(), 2);
  for (const auto& server : servers_) server->catalog_conflict = "dtype differs";
  EXPECT_EQ(finish_and_wait(2, write_epoch(2)).detail(), "conflict: dtype differs");
}

TEST_F(CommitTest, AbortsWhenTwoReplicasAreFull) {
  servers_[1]->is_full = servers_[2]->is_full = true;
  give_batches(1, {{1, 2}, {1}, {1}});
  EXPECT_THAT(finish_and_wait(1, {1, 2}).detail(), StartsWith("no_space"));
}

TEST_F(CommitTest, KeepsABoundedDigestListForAnAbsentMember) {
  servers_[2]->stop_process();
  for (EpochNumber epoch = 1; epoch <= 30; ++epoch) {
    EXPECT_EQ(commit_epoch(epoch), 2);
    simulation_.run_for(300ms);
    const wire::GroupHistory& history = servers_[0]->container.groups(0);
    EXPECT_EQ(history.digests_size(), std::min<int>(epoch, DigestPruner::kMaxDigestCount));
  }
}

TEST_F(CommitTest, KeepsTheFirstCommitsThatAnAbsentMemberMissed) {
  for (EpochNumber epoch = 1; epoch <= 30; ++epoch) {
    commit_epoch(epoch);
    simulation_.run_for(300ms);
    if (epoch == 2) servers_[2]->stop_process();
  }
  const wire::GroupHistory missed = servers_[0]->container.groups(0).missed();
  EXPECT_EQ(missed.digest_floor(), 2);
  ASSERT_EQ(missed.digests_size(), 8);
  EXPECT_EQ(missed.digests(0).epoch(), 3);
  EXPECT_EQ(missed.digests(7).epoch(), 10);

  servers_[2]->start_process();
  simulation_.run_for(5s);
  commit_epoch(31);
  simulation_.run_for(1s);
  EXPECT_FALSE(servers_[0]->container.groups(0).has_missed());
}

TEST_F(CommitTest, SilentWritersCauseOneAbortAndTheSuccessorCommits) {
  for (uint32_t rank = 0; rank < 50; ++rank) {
    wire::Message join = make_join(1, rank, 50);
    join.mutable_join_epoch()->set_writer_timeout_ms(5000);
    expect_success(join);
  }
  const Time start_time = get_time();
  expect_success(make_finish(1, 0));
  EXPECT_EQ(commit_epoch(2), 3);
  EXPECT_LT(get_time() - start_time, 5500ms);
  const EpochInfo info = get_epoch(1);
  EXPECT_THAT(info.detail(), HasSubstr("writer_timeout of 5000 ms"));
  EXPECT_EQ(info.rank_count(), 49);
  EXPECT_EQ(info.ranks(0).ShortDebugString(), R"(rank: 1 host: "host" pid: 301)");
  EXPECT_EQ(sum_metric("aborted_epochs_total"), 1);
}

class WriterTimeoutTest : public CommitTest {
 protected:
  WriterTimeoutTest() {
    expect_success(
        parse_text("update_container <container: 1 settings <writer_timeout_ms: 3000 "
                   "stall_timeout_ms: 10000 epoch_timeout_ms: 60000>>"));
  }

  // Returns the state of epoch 1 after rank 1 has sent heartbeats for `second_count`.
  EpochInfo send_heartbeats(int second_count, bool has_progress) {
    for (int second = 0; second < second_count; ++second) {
      expect_success(
          parse_text("heartbeat <client_id: 201 epochs <container: 1 epoch: 1 has_progress: {}>>",
                     has_progress));
      simulation_.run_for(1s);
    }
    return get_epoch(1);
  }
};

TEST_F(WriterTimeoutTest, HungRankAbortsOnlyOnceAnotherRankWaits) {
  expect_success(make_join(1, 1, 3));
  EXPECT_EQ(send_heartbeats(20, false).state(), EpochInfo::OPEN);
  expect_success(make_join(2));
  expect_success(make_finish(2));
  EXPECT_EQ(send_heartbeats(20, true).state(), EpochInfo::OPEN);
  const EpochInfo info = send_heartbeats(11, false);
  EXPECT_THAT(info.detail(), HasSubstr("stall_timeout"));
  EXPECT_THAT(info.detail(), HasSubstr("rank 0 (never joined) and 2 more"));
  EXPECT_EQ(get_epoch(2).state(), EpochInfo::COMMITTED);
}

TEST_F(WriterTimeoutTest, ProgressInALowerEpochIsNoStall) {
  expect_success(make_join(1, 1, 2));
  expect_success(make_join(2, 0, 2));
  expect_success(make_finish(2, 0));
  for (int second = 0; second < 20; ++second) {
    expect_success(parse_text("heartbeat <client_id: 200>"));  // Epoch 1 still waits for rank 0.
    ASSERT_EQ(send_heartbeats(1, true).state(), EpochInfo::OPEN);
  }
  EXPECT_EQ(get_epoch(2).state(), EpochInfo::OPEN);
}

TEST_F(WriterTimeoutTest, ProgressExtendsTheEpochTimeout) {
  expect_success(make_join(1, 1, 2));
  EXPECT_EQ(send_heartbeats(100, true).state(), EpochInfo::OPEN);
  EXPECT_EQ(send_heartbeats(58, false).state(), EpochInfo::OPEN);
  EXPECT_THAT(send_heartbeats(3, false).detail(), HasSubstr("epoch_timeout"));
}

TEST_F(WriterTimeoutTest, ProgressDoesNotExtendTheEpochTimeoutWhileALaterEpochWaits) {
  expect_success(make_join(1, 1, 2));
  expect_success(make_join(2));
  expect_success(make_finish(2));
  EXPECT_EQ(send_heartbeats(58, true).state(), EpochInfo::OPEN);
  EXPECT_THAT(send_heartbeats(3, true).detail(), HasSubstr("while epoch 2 waits"));
  EXPECT_EQ(get_epoch(2, true).state(), EpochInfo::COMMITTED);
}

TEST_F(WriterTimeoutTest, StallOfTheCoordinatorsIsNotSilence) {
  expect_success(make_join(1, 1, 2));
  for (simulation::SimulatedNode* node : nodes_) node->pause();
  simulation_.run_for(100s);
  for (simulation::SimulatedNode* node : nodes_) node->resume();
  EXPECT_EQ(send_heartbeats(2, false).state(), EpochInfo::OPEN);
}

TEST_F(WriterTimeoutTest, LeaderThatHearsNoServerBlamesNoWriter) {
  expect_success(make_join(1, 1, 2));
  for (const auto& server : servers_) server->get_node().pause();
  simulation_.run_for(20s);
  for (const auto& server : servers_) server->get_node().resume();
  EXPECT_EQ(send_heartbeats(2, false).state(), EpochInfo::OPEN);
  simulation_.run_for(4s);
  EXPECT_THAT(get_epoch(1).detail(), HasSubstr("writer_timeout"));
}

TEST_F(CommitTest, NewLeaderFinishesTheCommitWithThreeCopies) {
  for (const auto& server : servers_) server->reports_seals = false;
  expect_success(make_finish(1, 0, write_epoch(1)));
  auto commit = start_call(*client_, parse_text("wait_for_epoch <container: 1 epoch: 1>"));
  stop_coordinator(find_leader());
  for (const auto& server : servers_) server->reports_seals = true;
  EXPECT_EQ(simulation_.run_task(std::move(commit))->message.container_info().next_epoch(), 2);
  EXPECT_EQ(get_epoch(1).min_copy_count(), 3);
}

TEST_F(CommitTest, CongestedLinksEndNoSession) {
  const auto& leader = nodes_[find_leader()]->get_host();
  for (int round = 0; round < 10; ++round) {
    for (const auto& server : servers_) {
      simulation_.get_network().block_link(leader, server->get_node().get_host());
    }
    simulation_.run_for(1500ms);
    simulation_.get_network().unblock_all_links();
    simulation_.run_for(1s);
  }
  EXPECT_GT(sum_metric("leader_probes_total"), 0);
  EXPECT_EQ(sum_metric("server_sessions_total"), 3);
}

TEST_F(CommitTest, PausedLeaderIsLeftOnceAnotherIsElected) {
  nodes_[find_leader()]->pause();
  const Time start_time = get_time();
  EXPECT_EQ(commit_epoch(1), 3);
  EXPECT_LT(get_time() - start_time, 1500ms);
}

TEST_F(CommitTest, FollowersRelayServersThatAreCutOffFromTheLeader) {
  for (const uint32_t partitioned_count : {1, 2, 3}) {
    const uint32_t leader = find_leader();
    for (uint32_t server = 0; server < partitioned_count; ++server) {
      simulation_.get_network().block_link(servers_[server]->get_node().get_host(),
                                           nodes_[leader]->get_host());
    }
    const double election_count = sum_metric("raft_elections_total");
    simulation_.run_for(5s);
    EXPECT_EQ(find_leader(), leader);
    EXPECT_EQ(commit_epoch(partitioned_count), 3);
    simulation_.run_for(60s);
    EXPECT_EQ(sum_metric("raft_elections_total"), election_count);
    simulation_.get_network().unblock_all_links();
    wait_until_settled();
  }
}

TEST_F(CommitTest, ServersThatStopAndStartCauseNoElection) {
  const double election_count = sum_metric("raft_elections_total");
  for (const Duration uptime : {10ms, 200ms, 1000ms, 5000ms}) {
    for (const auto& server : servers_) server->stop_process();
    simulation_.run_for(20s);
    for (const auto& server : servers_) server->start_process();
    simulation_.run_for(uptime);
  }
  EXPECT_EQ(sum_metric("raft_elections_total"), election_count);
}

TEST_F(CommitTest, ServerThatStallsRepeatedlyIsAwaited) {
  for (EpochNumber epoch = 1; epoch <= 5; ++epoch) {
    servers_[2]->get_node().pause();
    expect_success(make_finish(epoch, 0, write_epoch(epoch)));
    simulation_.run_for(1s);
    servers_[2]->get_node().resume();
    EXPECT_EQ(get_epoch(epoch, true).min_copy_count(), epoch == 1 ? 2 : 3);
    simulation_.run_for(1s);
  }
}

TEST_F(CommitTest, IsolatedLeaderAnswersNoRead) {
  const uint32_t leader = find_leader();
  const auto channel = connect_coordinator(leader);
  const auto follower = connect_coordinator((leader + 1) % kCoordinatorCount);
  wire::Message read = parse_text("get_container <container: 1>");
  read.set_requires_leader(true);
  EXPECT_EQ(call_coordinator(*follower, read).status().message(),
            cluster_.coordinator_addresses[leader]);
  Completion<Response> held;
  channel->call(parse_text("wait_for_epoch <container: 1 epoch: 1>"), {}, held.make_callback());
  EXPECT_THAT(call_coordinator(*channel, read), is_ok());
  for (const simulation::SimulatedNode* node : nodes_) {
    if (node == nodes_[leader]) continue;
    simulation_.get_network().block_link(nodes_[leader]->get_host(), node->get_host());
    simulation_.get_network().block_link(node->get_host(), nodes_[leader]->get_host());
  }
  EXPECT_THAT(call_coordinator(*channel, read), has_code(ErrorCode::kNotLeader));
  EXPECT_THAT(simulation_.run_task(std::move(held)), has_code(ErrorCode::kNotLeader));
  EXPECT_EQ(commit_epoch(1), 3);
}

TEST_F(CommitTest, ReadDoesNotShareAnEntryThatIsAlreadyProposed) {
  const auto channel = connect_coordinator(find_leader());
  const wire::Message read = parse_text("get_container <container: 1>");
  const double entry_count = sum_metric("log_entries_total");
  channel->call(read, {}, [](const Response& /*response*/) {});
  ASSERT_TRUE(simulation_.run_until([&] { return sum_metric("log_entries_total") > entry_count; }));
  EXPECT_THAT(call_coordinator(*channel, read), is_ok());
  EXPECT_EQ(sum_metric("log_entries_total"), entry_count + 2);
}

TEST_F(CommitTest, PinsSurvivePowerLossAndExpireOnlyOnRequest) {
  EXPECT_EQ(commit_epoch(1), 3);
  expect_success(make_acquire(11));
  expect_success(make_acquire(12, "time_to_live_ms: 30000"));
  for (EpochNumber epoch = 2; epoch <= 10; ++epoch) EXPECT_EQ(commit_epoch(epoch), 3);
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) stop_coordinator(index);
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) start_coordinator(index);
  const auto list_pins = [&] {
    return call_leader(parse_text("list_pins <container: 1>"))->message.pin_list();
  };
  simulation_.run_for(20s);
  EXPECT_EQ(list_pins().pins_size(), 2);
  simulation_.run_for(100s);
  EXPECT_EQ(list_pins().pins_size(), 1);
  EXPECT_THAT(servers_[0]->container.retained_epochs(), ::testing::ElementsAre(1, 9, 10));
}

TEST_F(CommitTest, RevocationAndDeletionEndHeldRequests) {
  expect_success(parse_text("create_container <name: 'ice'>"));
  expect_success(parse_text("issue_credential <container: 1>"));
  expect_success(make_acquire(11));
  const auto analyst = connect_client({Access::kReadOnly, ContainerId(1), 1});
  const auto call_as_analyst = [&](std::string_view text) {
    return simulation_.run_task(start_call(*analyst, parse_text("{}", text)))->message;
  };
  EXPECT_EQ(call_as_analyst("list_containers <>").container_list().containers_size(), 1);
  EXPECT_EQ(call_as_analyst("get_container <name: 'ocean'>").container_info().id(), 1);
  EXPECT_EQ(call_as_analyst("list_pins <container: 1>").pin_list().pins(0).holder().client_id(), 0);

  auto revoked = start_call(*analyst, parse_text("wait_for_epoch <container: 1 epoch: 1>"));
  auto deleted = start_call(*client_, parse_text("wait_for_epoch <container: 2 epoch: 1>"));
  simulation_.run_for(1s);
  expect_success(parse_text("revoke_credential <credential: 1>"));
  expect_success(parse_text("delete_container <container: 2>"));
  EXPECT_THAT(simulation_.run_task(std::move(revoked)), has_code(ErrorCode::kPermissionDenied));
  EXPECT_THAT(simulation_.run_task(std::move(deleted)), has_code(ErrorCode::kNotFound));
}

}  // namespace
}  // namespace epochstore::coordinator
