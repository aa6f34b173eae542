// Scripted faults between the client core and production nodes. All durations are simulated.
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

using testing::HasSubstr;

TEST_F(ClientFaultsTest, SilentServerCostsLessThanOneSecondOnce) {
  start_cluster(4);
  const auto write_epoch = [&](EpochNumber epoch) {
    const auto writer = open_epoch(epoch);
    const Duration duration = measure_duration([&] { EXPECT_TRUE(write_array(*writer).is_ok()); });
    EXPECT_TRUE(run(writer->commit()).is_ok());
    return duration;
  };
  const Duration healthy_duration = write_epoch(1);
  disconnect_from_client(*server_nodes_[1]);
  EXPECT_LT(write_epoch(2), healthy_duration + 1s);
  EXPECT_LT(write_epoch(3), healthy_duration + 200ms);
  simulation_.run_for(1min);
  EXPECT_LT(write_epoch(4), healthy_duration + 200ms);
  EXPECT_LT(measure_duration([&] { EXPECT_TRUE(verify_array().is_ok()); }), 2s);
  EXPECT_GT(get_counter("client_read_hedges_total"), 0);
}

TEST_F(ClientFaultsTest, StalledServerIsNotSkippedWhileAnotherIsBusy) {
  cluster_.settings.server_memory_bytes = 1 << 20;
  start_cluster(4);
  const auto writer = open_epoch(1);
  const auto array = run(writer->require_array("array", {.data_type = DataType::kUint8,
                                                         .shape = {kArrayBytes},
                                                         .chunk_shape = {10 << 10},
                                                         .compression = false}));
  ASSERT_TRUE(array.is_ok());
  const std::string bytes(kArrayBytes, 1);
  const auto write_prefix = [&](size_t byte_count) {
    return run(writer->write(**array, Hyperslab{{0}, {byte_count}}, {bytes.data(), byte_count}));
  };
  auto& busy_disk = server_nodes_[0]->get_disk().get_options();
  const auto fast_disk = busy_disk;
  busy_disk.min_latency = busy_disk.max_latency = 3s;
  // Exhausts the credit of server 0, so that it is busy throughout the stall.
  ASSERT_TRUE(write_prefix(kWriteBufferBytes / 2).is_ok());
  simulation_.run_for(100ms);
  disconnect_from_client(*server_nodes_[1]);
  const auto timer = client_node_.start_timer(1500ms, [&] {
    simulation_.get_network().unblock_link(server_nodes_[1]->get_host(), client_node_.get_host());
    busy_disk = fast_disk;
  });
  EXPECT_TRUE(write_prefix(kArrayBytes).is_ok());
  EXPECT_TRUE(run(writer->commit()).is_ok());
  EXPECT_EQ(get_counter("client_skipped_replicas_total"), 0);
}

TEST_F(ClientFaultsTest, SilentRelayIsAbandonedWhileAnotherServerIsBusy) {
  cluster_.settings.server_memory_bytes = 1 << 20;
  cluster_.settings.should_relay_writes = true;
  start_cluster(3);
  auto& busy_disk = server_nodes_[0]->get_disk().get_options();
  busy_disk.min_latency = busy_disk.max_latency = 3s;
  disconnect_from_client(*server_nodes_[1]);
  const auto writer = open_epoch(1);
  const auto array = *run(writer->require_array("array", {.data_type = DataType::kUint8,
                                                          .shape = {kArrayBytes},
                                                          .chunk_shape = {10 << 10},
                                                          .compression = false}));
  const std::string bytes(kArrayBytes, 1);
  const MemoryView source{bytes.data(), bytes.size()};
  TaskScope tasks;
  tasks.spawn(writer->write(*array, kEverything, source), [](const Status&) {});
  simulation_.run_for(1s);
  EXPECT_GT(get_counter("client_relay_fallbacks_total"), 0);
  EXPECT_EQ(get_counter("client_skipped_replicas_total"), 0);
}

TEST_F(ClientFaultsTest, CreditForSkippedBatchesIsReturned) {
  start_cluster(3);
  ASSERT_TRUE(commit_array(1).is_ok());
  disconnect_from_client(*server_nodes_[1]);
  ASSERT_TRUE(commit_array(2).is_ok());
  simulation_.get_network().unblock_link(server_nodes_[1]->get_host(), client_node_.get_host());
  simulation_.run_for(3s);
  EXPECT_EQ(get_counter("client_credit_returns_total"), 1);
}

TEST_F(ClientFaultsTest, BusyServerIsNotSkipped) {
  cluster_.settings.server_memory_bytes = 8 << 20;
  start_cluster(3);
  server_nodes_[0]->get_disk().get_options().min_latency = 1s;
  server_nodes_[0]->get_disk().get_options().max_latency = 1s;
  const auto writer = open_epoch(1);
  EXPECT_GT(measure_duration([&] { EXPECT_TRUE(write_array(*writer).is_ok()); }), 1s);
  EXPECT_TRUE(run(writer->commit()).is_ok());
  EXPECT_EQ(get_counter("client_skipped_replicas_total"), 0);
}

TEST_F(ClientFaultsTest, LaggingServerIsSkippedAfterLagTimeout) {
  cluster_.settings.server_memory_bytes = 8 << 20;
  start_cluster(3);
  server_nodes_[0]->get_disk().get_options().min_latency = 1min;
  server_nodes_[0]->get_disk().get_options().max_latency = 1min;
  const auto writer = open_epoch(1);
  EXPECT_LT(measure_duration([&] { EXPECT_TRUE(write_array(*writer).is_ok()); }),
            cluster_.settings.lag_timeout + 1s);
  EXPECT_EQ(get_counter("client_lagging_servers_total"), 1);
}

TEST_F(ClientFaultsTest, FullReplicasAbortWithNoSpace) {
  cluster_.settings.server_capacity_bytes = 4 << 20;
  start_cluster(3);
  const Status status = commit_array(1).status();
  EXPECT_EQ(status.code(), ErrorCode::kEpochAborted);
  EXPECT_THAT(status.message(), HasSubstr("no_space"));
}

TEST_F(ClientFaultsTest, RefusedBatchIsRetriedWhileTheThirdReplicaIsUnreachable) {
  start_cluster(3);
  disconnect_from_client(*server_nodes_[0]);
  // Otherwise server 2 would relay the batches.
  simulation_.get_network().block_link(server_nodes_[0]->get_host(), server_nodes_[2]->get_host());
  uint64_t& capacity_bytes = server_nodes_[1]->get_disk().get_options().capacity_bytes;
  const uint64_t original_bytes = std::exchange(capacity_bytes, 1 << 20);
  const auto timer = client_node_.start_timer(10s, [&] { capacity_bytes = original_bytes; });
  EXPECT_EQ(commit_array(1).status().to_string(), "ok");
  EXPECT_GT(get_counter("client_batch_refusals_total"), 0);
}

TEST_F(ClientFaultsTest, UnreachableQuorumAbortsWritesAndFailsReads) {
  start_cluster(3, /*unreachable_timeout=*/20s);
  ASSERT_TRUE(commit_array(1).is_ok());
  disconnect_from_client(*server_nodes_[0]);
  disconnect_from_client(*server_nodes_[1]);
  for (const uint32_t index : {0, 1}) {  // Otherwise server 2 would relay the batches.
    simulation_.get_network().block_link(server_nodes_[index]->get_host(),
                                         server_nodes_[2]->get_host());
  }
  const Status status = commit_array(2).status();
  EXPECT_EQ(status.code(), ErrorCode::kEpochAborted);
  EXPECT_THAT(status.message(), HasSubstr("only 1 of the 3 replicas"));
  EXPECT_TRUE(verify_array().is_ok());
  disconnect_from_client(*server_nodes_[2]);
  EXPECT_EQ(verify_array().code(), ErrorCode::kTimeout);
}

TEST_F(ClientFaultsTest, WaitForBufferSpaceOfAnotherEpochIsNotAStall) {
  start_cluster(3);
  auto container =
      *run(core_->create_container("other", {.writer_timeout = 3s, .stall_timeout = 4s}));
  const auto finished_rank = *run(container.open_epoch(1, {"run", 0, 2}));
  const auto waiting_rank = *run(container.open_epoch(1, {"run", 1, 2}));
  const auto filling_rank = open_epoch(1);
  for (const SimulatedNode* node : server_nodes_) disconnect_from_client(*node);
  const std::string bytes(kArrayBytes, 1);
  const MemoryView source{bytes.data(), bytes.size()};
  const auto filling_array = *run(filling_rank->require_array("array", kSpec));
  const auto waiting_array = *run(waiting_rank->require_array("array", kSpec));
  TaskScope tasks;
  tasks.spawn(finished_rank->commit(), [](const Result<CommitResult>&) {});
  tasks.spawn(filling_rank->write(*filling_array, kEverything, source), [](const Status&) {});
  const auto heal_timer =
      client_node_.start_timer(20s, [this] { simulation_.get_network().unblock_all_links(); });
  const Status status = run(waiting_rank->write(*waiting_array, kEverything, source));
  ASSERT_TRUE(status.is_ok()) << status.to_string();
  EXPECT_TRUE(run(waiting_rank->commit()).is_ok());
}

using MembershipFaultsTest = ClientFaultsTest;

TEST_F(MembershipFaultsTest, BatchIsRelayedAfterADepartureEndsItsQuorum) {
  cluster_.settings.suspect_timeout = 4s;  // The departure precedes the skip of a silent server.
  start_cluster(4, /*unreachable_timeout=*/30s, /*group_count=*/1);
  const uint32_t drained_server = get_group().members(0).server();
  const uint32_t kept_server = get_group().members(1).server();
  ASSERT_TRUE(commit_array(1).is_ok());
  const auto writer = open_epoch(2);
  ASSERT_TRUE(run(writer->require_key_value("values")).is_ok());
  for (uint32_t server = 0; server < 4; ++server) {
    if (server == drained_server || server == kept_server) continue;
    disconnect_from_client(*server_nodes_[server]);
  }
  writer->finish();
  call_leader(fmt::format("set_server_state <servers: {} state: DRAINING>", drained_server));
  EXPECT_EQ(run(writer->commit()).status().to_string(), "ok");
  EXPECT_GT(get_counter("client_quorum_relays_total"), 0);
}

TEST_F(MembershipFaultsTest, MemberThatFirstDeclinedABatchRelaysIt) {
  start_cluster(3, /*unreachable_timeout=*/30s, /*group_count=*/1);
  const auto writer = open_epoch(1);
  ASSERT_TRUE(run(writer->require_key_value("values")).is_ok());
  disconnect_from_client(*server_nodes_[0]);
  disconnect_from_client(*server_nodes_[1]);
  // Until it has registered, server 2 answers with kUnavailable.
  simulation_.get_network().block_link(server_nodes_[2]->get_host(), coordinator_node_.get_host());
  restart_server_on_empty_disk(2);
  writer->finish();
  simulation_.run_for(2s);
  simulation_.get_network().unblock_link(server_nodes_[2]->get_host(),
                                         coordinator_node_.get_host());
  EXPECT_EQ(run(writer->commit()).status().to_string(), "ok");
}

TEST_F(MembershipFaultsTest, BatchIsRelayedToMembersThatFirstDeclinedIt) {
  start_cluster(3, /*unreachable_timeout=*/30s, /*group_count=*/1);
  const auto writer = open_epoch(1);
  ASSERT_TRUE(run(writer->require_key_value("values")).is_ok());
  for (const uint32_t server : {0, 1}) {
    simulation_.get_network().block_link(server_nodes_[server]->get_host(),
                                         coordinator_node_.get_host());
    restart_server_on_empty_disk(server);
  }
  writer->finish();
  simulation_.run_for(2s);
  simulation_.get_network().unblock_all_links();
  for (const uint32_t server : {0, 1}) disconnect_from_client(*server_nodes_[server]);
  EXPECT_EQ(run(writer->commit()).status().to_string(), "ok");
}

TEST_F(MembershipFaultsTest, AcknowledgedBatchesSurviveTheLossOfADomainWithTwoMembers) {
  start_cluster(3, /*unreachable_timeout=*/30s, /*group_count=*/1);
  const auto writer = open_epoch(1);
  server_nodes_[1]->pause();  // Server 0 then does not depart.
  simulation_.run_for(3s);
  call_leader("add_server <address: 'server-3:1' failure_domain: 'server-0'>");
  server_nodes_.push_back(&simulation_.add_node("server-3"));
  servers_.emplace_back();
  start_server(3);
  call_leader("set_server_state <servers: 0 state: DRAINING>");
  simulation_.run_for(5s);
  ASSERT_EQ(get_group().members_size(), 4);
  disconnect_from_client(*server_nodes_[2]);
  ASSERT_TRUE(write_array(*writer).is_ok());
  for (const uint32_t server : {0, 3}) restart_server_on_empty_disk(server);
  server_nodes_[1]->resume();
  simulation_.get_network().unblock_all_links();
  ASSERT_EQ(run(writer->commit()).status().to_string(), "ok");
  EXPECT_TRUE(verify_array().is_ok());
}

// The parameter is whether the client's map predates the move.
class GroupMoveTest : public MembershipFaultsTest, public testing::WithParamInterface<bool> {};

TEST_P(GroupMoveTest, RemovalAndOneServerLossKeepAnAcknowledgedBatch) {
  start_cluster(4, 5min, /*group_count=*/1);
  const uint32_t drained_server = get_group().members(0).server();
  const uint32_t lost_server = get_group().members(1).server();
  // Epoch 1 delays the removal until epoch 2 has written.
  call_leader(
      "join_epoch <container: 1 epoch: 1 run_id: 'other' writer_count: 1 "
      "process <client_id: 1> ranks <session: 1>>");
  call_leader(fmt::format("set_server_state <servers: {} state: DRAINING>", drained_server));
  simulation_.run_for(2s);
  ASSERT_EQ(get_group().members_size(), 4);

  for (uint32_t server = 0; server < 4; ++server) {
    if (server == drained_server || server == lost_server) continue;
    disconnect_from_client(*server_nodes_[server]);
  }
  const auto writer = open_epoch(2);
  if (GetParam()) disconnect_from_client(coordinator_node_);
  const auto array = *run(writer->require_array("array", kSpec));
  const std::string bytes(kArrayBytes, 2);
  const MemoryView source{bytes.data(), bytes.size()};
  Completion<Status> write;
  TaskScope tasks;
  tasks.spawn(writer->write(*array, kEverything, source), write.make_callback());
  simulation_.run_for(2s);
  call_leader("abort_epoch <container: 1 epoch: 1>");
  simulation_.run_for(2s);
  ASSERT_EQ(get_group().members_size(), 3);

  restart_server_on_empty_disk(lost_server);
  for (const auto& node : simulation_.get_nodes()) {
    simulation_.get_network().unblock_link(node->get_host(), client_node_.get_host());
  }
  EXPECT_TRUE(simulation_.run_task(std::move(write)).is_ok());
  EXPECT_EQ(run(writer->commit()).status().to_string(), "ok");
  EXPECT_TRUE(verify_array().is_ok());
}

INSTANTIATE_TEST_SUITE_P(HasOutdatedMap, GroupMoveTest, testing::Bool());

TEST_F(ClientFaultsTest, CommitWhoseReplyWasLostReportsItsOutcomeLater) {
  start_cluster(3, /*unreachable_timeout=*/5s);
  const auto writer = open_epoch(1);
  ASSERT_TRUE(write_array(*writer).is_ok());
  disconnect_from_client(coordinator_node_);
  EXPECT_EQ(run(writer->commit()).status().code(), ErrorCode::kTimeout);
  simulation_.get_network().unblock_link(coordinator_node_.get_host(), client_node_.get_host());
  EXPECT_TRUE(run(writer->commit()).is_ok());
  EXPECT_TRUE(verify_array().is_ok());
}

TEST_F(ClientFaultsTest, ManyRanksShareTheBufferAndCoordinatorRequests) {
  constexpr uint32_t kRankCount = 2000;
  start_cluster(3);
  std::vector<EpochOptions> options;
  for (uint32_t rank = 0; rank < kRankCount; ++rank) options.push_back({"run", rank, kRankCount});
  const auto writers = *run(container_->open_epochs(1, options));
  const std::string value(1000, 'v');
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    const auto object = *run(writers[rank]->require_key_value("values"));
    ASSERT_TRUE(run(writers[rank]->put(*object, std::to_string(rank), value)).is_ok());
    // No rank has finished, yet all but one buffer's worth has reached two servers.
    ASSERT_GE(get_counter("client_sent_bytes_total") / 2 + kWriteBufferBytes, rank * value.size());
  }
  for (const auto& writer : writers) writer->finish();
  EXPECT_TRUE(run(writers.back()->commit()).is_ok());
  EXPECT_LE(get_counter("client_finish_requests_total"), 3);
  EXPECT_LT(get_counter("client_write_frames_total"), kRankCount / 10);
}

TEST_F(ClientFaultsTest, ListingsAndSmallReadsAreCoalesced) {
  constexpr int kKeyCount = 20'000;
  start_cluster(16);
  const auto writer = open_epoch(1);
  std::vector<KeyValuePair> pairs;
  for (int index = 0; index < kKeyCount; ++index) pairs.push_back({fmt::format("{:05}", index)});
  ASSERT_TRUE(run(writer->put_many(**run(writer->require_key_value("values")), pairs)).is_ok());
  ASSERT_TRUE(run(writer->commit()).is_ok());

  const auto snapshot = *run(container_->acquire_snapshot({}));
  const ReadableObject object = *run(snapshot->open_key_value("values"));
  std::vector<KeyValuePair> listed;
  for (std::optional<std::string> start_key = ""; start_key;) {
    const auto page = *run(snapshot->list_keys(object, {.start_key = *start_key}));
    listed.insert(listed.end(), page.entries.begin(), page.entries.end());
    start_key = page.next_start_key;
  }
  EXPECT_TRUE(listed == pairs);
  EXPECT_GE(get_counter("client_listed_entries_total"), kKeyCount);
  EXPECT_LT(get_counter("client_listed_entries_total"), 2 * kKeyCount);

  // Choosing each key's replica by load alone takes more than twice as many requests.
  const double previous_count = get_counter("client_read_requests_total");
  for (int first = 0; first < 1600; first += 16) {
    std::vector<std::string> keys;
    for (int index = first; index < first + 16; ++index) keys.push_back(pairs[index].key);
    EXPECT_EQ(*run(snapshot->get_many(object, keys)), SnapshotReader::Values(keys.size(), ""));
  }
  EXPECT_LT(get_counter("client_read_requests_total") - previous_count, 800);
}

}  // namespace
}  // namespace epochstore::client
