// Rebuilds, drains and catch-ups beside checkpoints, and the repairs that a commit waits for.
#include "tests/flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

class BackgroundTrafficTest : public LinkFixture {
 protected:
  // Each server is a rack. A healthy checkpoint takes `link_seconds`.
  void start_racks(const std::string& code, uint32_t server_count, double link_seconds,
                   LinkShape shape = {}) {
    container_options_.code = code;
    shape.server_count = server_count;
    shape.writer_count = 12;
    shape.server_mbit = kServerMbit;
    shape.chunk_bytes = 100'000;
    shape.epoch_bytes = static_cast<uint64_t>(
        link_seconds * convert_to_rate(kServerMbit * server_count) / (code == "8+2" ? 1.28 : 3));
    start_cluster(shape);
  }

  CheckpointResult run_and_print_checkpoint() {
    const CheckpointResult result = run_checkpoint();
    fmt::print("{:.2f} s, commit {:.2f} s\n", result.seconds, result.commit_seconds);
    return result;
  }

  static constexpr uint64_t kServerMbit = 32;
};

TEST_F(BackgroundTrafficTest, RebuildOfLargeRecordsLeavesTheLinksToACheckpoint) {
  cluster_.settings.rebuild_delay = 2s;
  start_cluster({.server_count = 8,
                 .writer_count = 8,
                 .server_mbit = 20,
                 .epoch_bytes = 96'000'000,
                 .chunk_bytes = 1'000'000,
                 .rack_count = 4});
  run_checkpoint();
  const double healthy_seconds = run_and_print_checkpoint().seconds;
  cut_server_power(0);
  cut_server_power(4);
  simulation_.run_for(4s);
  // The six remaining servers receive all three copies.
  EXPECT_LT(run_and_print_checkpoint().seconds / (healthy_seconds * 8 / 6), 1.2);
}

// All learners read from the drained server, which is the only one in their slot.
TEST_F(BackgroundTrafficTest, DrainedServerStillReceivesWritesAtItsRate) {
  start_racks("8+2", 24, /*link_seconds=*/5);
  const double healthy_seconds = run_and_print_checkpoint().seconds;
  ASSERT_TRUE(call_leader("set_server_state <servers: [4, 7] state: DRAINING>").is_ok());
  simulation_.run_for(1s);
  EXPECT_LT(run_and_print_checkpoint().seconds / healthy_seconds, 1.35);
  EXPECT_EQ(sum_metric("slow_servers_total"), 0);
}

// Every part of the rebuild needs a fragment of the slow server, and no group can skip it.
TEST_F(BackgroundTrafficTest, RebuildLeavesTheProcessorOfASlowServerToACheckpoint) {
  cluster_.settings.rebuild_delay = 30s;
  start_racks("8+2", 11, /*link_seconds=*/6, {.processor_rate_percents = {50}});
  run_checkpoint();
  simulation_.run_for(30s);
  cut_server_power(3);
  const double degraded_seconds = run_and_print_checkpoint().seconds;
  ASSERT_TRUE(simulation_.run_until([&] { return sum_metric("transferred_bytes_total") > 0; }));
  EXPECT_LT(run_and_print_checkpoint().seconds / degraded_seconds, 1.25);
}

// Server 1 misses the first half of the epoch, and server 3 the rest. One source alone needs 14 s.
TEST_F(BackgroundTrafficTest, CodedRepairThatACommitNeedsUsesAllSources) {
  container_options_.group_count = 1;
  start_racks("8+2", 10, /*link_seconds=*/6, {.write_buffer_bytes = 1 << 20});
  simulation_.isolate_node(*server_nodes_[1]);
  const auto return_timer = client_nodes_[0]->start_timer(
      3s, [this] { simulation_.get_network().reconnect_host(server_nodes_[1]->get_host()); });
  const auto failure_timer = client_nodes_[0]->start_timer(5s, [this] { cut_server_power(3); });
  EXPECT_LT(run_and_print_checkpoint().commit_seconds, 5);
  EXPECT_GT(sum_metric("repaired_bytes_total"), convert_to_rate(kServerMbit));
}

class EarlyReturnTest : public BackgroundTrafficTest,
                        public testing::WithParamInterface<const char*> {};

// The server learns of the commit without delay, although it lacks nearly all of it.
TEST_P(EarlyReturnTest, ServerThatReturnsBeforeTheCommitCatchesUpInTheBackground) {
  start_racks(GetParam(), 20, /*link_seconds=*/7);
  const double healthy_seconds = run_and_print_checkpoint().seconds;
  simulation_.isolate_node(*server_nodes_[0]);
  const auto timer = client_nodes_[0]->start_timer(
      6500ms, [this] { simulation_.get_network().reconnect_host(server_nodes_[0]->get_host()); });
  run_and_print_checkpoint();
  EXPECT_LT(run_and_print_checkpoint().seconds / healthy_seconds, 1.3);
  simulation_.run_for(10s);
  EXPECT_EQ(run_checkpoint().min_copy_count, 3);
}

INSTANTIATE_TEST_SUITE_P(Codes, EarlyReturnTest, testing::Values("1+2", "8+2"));

// The source needs 47 s for the fragments of the one record, and a peer call has 30 s.
TEST_F(BackgroundTrafficTest, CodedRebuildOfALargeRecordOutlastsThePeerCallTimeout) {
  constexpr uint64_t kChunkBytes = 64 << 20;
  container_options_.code = "8+2";
  start_cluster({.server_count = 10,
                 .writer_count = 1,
                 .writer_host_count = 1,
                 .server_mbit = 10,
                 .queue_bytes = 250'000,
                 .epoch_bytes = kChunkBytes,
                 .chunk_bytes = kChunkBytes});
  run_checkpoint();
  cut_server_power(0);
  server_nodes_[0]->get_disk().restore_image({});
  start_server(0);
  simulation_.run_for(70s);
  EXPECT_GE(sum_metric("transferred_bytes_total") + sum_metric("repaired_bytes_total"),
            kChunkBytes / 8);
  EXPECT_LT(sum_metric("fetched_fragment_bytes_total"), 1.1 * kChunkBytes);
}

}  // namespace
}  // namespace epochstore::client
