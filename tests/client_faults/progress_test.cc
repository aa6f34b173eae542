// Writes and reads that advance must not time out, and those that cannot advance must end.
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

using testing::HasSubstr;

constexpr Duration kUnreachableTimeout = 6s;

class ProgressTest : public ClientFaultsTest {
 protected:
  // The client's buffer holds the whole array, so that its batches wait from the start.
  void start_buffered_cluster(Duration unreachable_timeout = kUnreachableTimeout) {
    start_cluster(3);
    container_.reset();
    core_.emplace(client_node_, cluster_, CoreOptions{4 * kArrayBytes, unreachable_timeout});
    container_ = *run(core_->open_container("test"));
  }

  static void limit_link(SimulatedNode& node, uint64_t bytes_per_second) {
    node.attach_link(std::make_shared<simulation::SimulatedLink>(
        simulation::LinkOptions{.bytes_per_second = bytes_per_second, .queue_bytes = 100'000}));
  }

  void damage_batches(uint32_t server) {
    simulation_.get_network().damage_large_frames(client_node_.get_host(),
                                                  server_nodes_[server]->get_host(), 8 << 10);
  }

  // Pauses all servers for 2 s in each 10 s.
  Task<> pause_servers_periodically() {
    while (true) {
      co_await client_node_.sleep_for(8s);
      for (SimulatedNode* node : server_nodes_) node->pause();
      co_await client_node_.sleep_for(2s);
      for (SimulatedNode* node : server_nodes_) node->resume();
    }
  }

  // Returns "waiting" if the commit has no outcome after `duration`.
  std::string commit_within(Duration duration, uint64_t chunk_bytes = kSpec.chunk_shape[0]) {
    writer_ = open_epoch(1);
    ArraySpec spec = kSpec;
    spec.chunk_shape = {chunk_bytes};
    const auto array = *run(writer_->require_array("array", spec));
    const std::string bytes(kArrayBytes, 1);
    EXPECT_TRUE(run(writer_->write(*array, kEverything, {bytes.data(), bytes.size()})).is_ok());
    std::optional<std::string> outcome;
    TaskScope tasks;
    tasks.spawn(writer_->commit(),
                [&](const Result<CommitResult>& result) { outcome = result.status().to_string(); });
    const Time deadline = client_node_.get_time() + duration;
    while (!outcome && client_node_.get_time() < deadline) simulation_.run_for(100ms);
    return outcome.value_or("waiting");
  }

  std::unique_ptr<RankWriter> writer_;
  TaskScope tasks_;
};

TEST_F(ProgressTest, ShortOutagesDoNotAbortAWriteThatOutlastsTheTimeout) {
  limit_link(client_node_, 400'000);
  start_buffered_cluster();
  tasks_.spawn(pause_servers_periodically());
  EXPECT_EQ(commit_within(2min), "ok");
}

TEST_F(ProgressTest, ShortOutagesDoNotFailAReadThatOutlastsTheTimeout) {
  limit_link(client_node_, 200'000);
  start_buffered_cluster();
  ASSERT_EQ(commit_within(3min), "ok");
  tasks_.spawn(pause_servers_periodically());
  EXPECT_EQ(verify_array().to_string(), "ok");
}

TEST_F(ProgressTest, RelayedWriteMayOutlastTheTimeout) {
  limit_link(client_node_, 800'000);
  start_buffered_cluster();
  for (const uint32_t server : {0, 1}) disconnect_from_client(*server_nodes_[server]);
  EXPECT_EQ(commit_within(1min), "ok");
}

TEST_F(ProgressTest, MemberBehindAFaultyLinkIsSkipped) {
  start_buffered_cluster();
  damage_batches(0);
  EXPECT_EQ(commit_within(cluster_.settings.lag_timeout), "ok");
}

TEST_F(ProgressTest, MembersBehindFaultyLinksAreReachedThroughARelay) {
  start_buffered_cluster();
  for (const uint32_t server : {0, 1}) damage_batches(server);
  EXPECT_EQ(commit_within(cluster_.settings.lag_timeout), "ok");
}

TEST_F(ProgressTest, WriteOverOnlyFaultyLinksBacksOffAndTimesOut) {
  start_buffered_cluster();
  for (const uint32_t server : {0, 1, 2}) damage_batches(server);
  EXPECT_THAT(commit_within(kUnreachableTimeout + 2s), HasSubstr("only 0 of the 3 replicas"));
  // One attempt in each tick would make 120.
  EXPECT_LT(get_counter("client_sent_bytes_total"), 20 * 3 * kArrayBytes);
}

TEST_F(ProgressTest, EpochTimeoutEndsAWriteOfWhichNoBatchIsAcknowledged) {
  container_options_.epoch_timeout = 10s;
  start_buffered_cluster(5min);
  for (const uint32_t server : {0, 1, 2}) damage_batches(server);
  EXPECT_THAT(commit_within(15s), HasSubstr("epoch_timeout"));
}

TEST_F(ProgressTest, AcknowledgedBatchesExtendTheEpochTimeout) {
  container_options_.epoch_timeout = 3s;
  limit_link(client_node_, 400'000);
  start_buffered_cluster();
  EXPECT_EQ(commit_within(2min), "ok");
}

TEST_F(ProgressTest, ReadOverOnlyFaultyLinksTimesOutAlthoughOtherReadsSucceed) {
  start_buffered_cluster();
  ASSERT_EQ(commit_within(1min), "ok");
  for (const SimulatedNode* node : server_nodes_) {
    simulation_.get_network().damage_large_frames(node->get_host(), client_node_.get_host(),
                                                  8 << 10);
  }
  const auto snapshot = *run(container_->acquire_snapshot({}));
  const auto array = *run(snapshot->open_array("array"));
  std::string bytes(kArrayBytes, '\0');
  std::optional<Status> outcome;
  TaskScope tasks;
  const MutableMemoryView destination{bytes.data(), bytes.size()};
  tasks.spawn(snapshot->read(array, kEverything, destination),
              [&](const Status& status) { outcome = status; });
  const Time deadline = client_node_.get_time() + kUnreachableTimeout + 2s;
  for (uint64_t index = 0; client_node_.get_time() < deadline; ++index) {
    const Selection element = Hyperslab{{index * kSpec.chunk_shape[0] % kArrayBytes}, {1}};
    char value = 0;
    ASSERT_TRUE(run(snapshot->read(array, element, {&value, 1})).is_ok());
    simulation_.run_for(20ms);
  }
  EXPECT_EQ(outcome.value_or(Status()).code(), ErrorCode::kCorruption);
}

TEST_F(ProgressTest, RelayThatTheQuorumNeedsMayOutlastTheLagTimeout) {
  start_buffered_cluster(5min);
  for (const uint32_t server : {0, 1}) disconnect_from_client(*server_nodes_[server]);
  simulation_.get_network().limit_send_rate(server_nodes_[2]->get_host(), 2 << 20);
  EXPECT_EQ(commit_within(20s, /*chunk_bytes=*/kArrayBytes), "ok");
}

TEST_F(ProgressTest, FullMemberDoesNotPreventARelay) {
  start_buffered_cluster();
  disconnect_from_client(*server_nodes_[0]);
  server_nodes_[1]->get_disk().get_options().capacity_bytes = 1 << 20;
  EXPECT_EQ(commit_within(1min), "ok");
}

}  // namespace
}  // namespace epochstore::client
