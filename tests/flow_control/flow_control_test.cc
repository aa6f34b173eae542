#include <gmock/gmock.h>

#include "flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

class HealthyLinksTest : public LinkFixture, public testing::WithParamInterface<LinkShape> {};

TEST_P(HealthyLinksTest, CheckpointFillsTheLinksAndKeepsThreeCopies) {
  start_cluster(GetParam());
  const CheckpointResult first = run_checkpoint();
  start_reader();
  const CheckpointResult second = run_checkpoint();
  EXPECT_GT(first.link_share, 0.8);
  EXPECT_GT(second.link_share, 0.9);
  EXPECT_EQ(std::min(first.min_copy_count, second.min_copy_count), 3);
  EXPECT_EQ(sum_metric("repaired_batches_total"), 0);
  EXPECT_EQ(sum_metric("slow_servers_total"), 0);
  EXPECT_LT(get_read_seconds(0.99), 0.1);
}

INSTANTIATE_TEST_SUITE_P(
    Shapes, HealthyLinksTest,
    testing::Values(
        LinkShape{.name = "OneWriter", .writer_count = 1},
        LinkShape{.name = "FullWriteBuffers", .write_buffer_bytes = 1 << 20},
        LinkShape{.name = "LargeChunks", .server_mbit = 200, .chunk_bytes = 1'000'000},
        // The wait for credit exceeds lag_timeout.
        LinkShape{.name = "ManyWriters",
                  .server_count = 4,
                  .writer_count = 800,
                  .epoch_bytes = 120'000'000},
        LinkShape{.name = "ShallowQueues", .writer_count = 300, .queue_bytes = kShallowQueueBytes},
        LinkShape{.name = "FastLinks",
                  .server_count = 3,
                  .server_mbit = 10'000,
                  .epoch_bytes = 120'000'000},
        LinkShape{.name = "SlowWriterLinks",
                  .server_count = 24,
                  .writer_count = 3,
                  .writer_host_mbit = 200}),
    [](const auto& test) { return test.param.name; });

class SlowServerTest : public LinkFixture, public testing::WithParamInterface<LinkShape> {};

TEST_P(SlowServerTest, AddsLittleToACheckpoint) {
  const LinkShape& shape = GetParam();
  start_cluster(shape);
  const double link_seconds = 3.0 * static_cast<double>(get_array_bytes()) /
                              convert_to_rate(shape.server_count * shape.server_mbit);
  for (int index = 0; index < 2; ++index) {
    const CheckpointResult result = run_checkpoint();
    // Writers with full buffers wait for the verdict.
    const bool awaits_verdict =
        index == 0 && shape.write_buffer_bytes < LinkShape().write_buffer_bytes;
    EXPECT_LT(result.seconds, 1.15 * link_seconds + (awaits_verdict ? 4 : 0));
    EXPECT_EQ(result.min_copy_count, 2);
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, SlowServerTest,
                         testing::Values(LinkShape{.name = "OneWriter",
                                                   .writer_count = 1,
                                                   .slow_server_count = 1,
                                                   .epoch_bytes = 175'000'000},
                                         LinkShape{.name = "LargeWriteBuffers",
                                                   .slow_server_count = 1,
                                                   .epoch_bytes = 175'000'000},
                                         LinkShape{.name = "FullWriteBuffers",
                                                   .slow_server_count = 1,
                                                   .epoch_bytes = 175'000'000,
                                                   .write_buffer_bytes = 1 << 20}),
                         [](const auto& test) { return test.param.name; });

class PausedServerTest : public LinkFixture, public testing::WithParamInterface<int> {};

TEST_P(PausedServerTest, AddsAtMostASecond) {
  start_cluster({});
  const double healthy_seconds = run_checkpoint().seconds;
  const auto timer =
      client_nodes_[0]->start_timer(GetParam() * 1ms, [this] { server_nodes_[0]->pause(); });
  const double seconds = run_checkpoint().seconds;
  EXPECT_LT(seconds, healthy_seconds + 1);
}

INSTANTIATE_TEST_SUITE_P(StartMilliseconds, PausedServerTest, testing::Values(500, 2800));

using FlowControlTest = LinkFixture;

TEST_F(FlowControlTest, CommitDoesNotWaitForARepairThatTakesLong) {
  start_cluster({});
  const double healthy_seconds = run_checkpoint().seconds;
  server_nodes_[0]->pause();
  const auto timer = client_nodes_[0]->start_timer(2500ms, [this] { server_nodes_[0]->resume(); });
  EXPECT_LT(run_checkpoint().seconds, healthy_seconds + 0.5);
}

TEST_F(FlowControlTest, WritersAgreeOnOneOfTwoSlowMembers) {
  start_cluster(
      {.server_count = 8, .server_mbit = 60, .slow_server_count = 2, .epoch_bytes = 140'000'000});
  EXPECT_LT(run_checkpoint().seconds, 14);  // All three copies would take 28 s.
  EXPECT_EQ(sum_metric("slow_servers_total"), 2);
}

TEST_F(FlowControlTest, ClientsOfProtocolVersion8LearnBothSlowMembersWithTheirOrders) {
  start_cluster(
      {.server_count = 8, .server_mbit = 60, .slow_server_count = 2, .epoch_bytes = 140'000'000});
  LeaderChannel channel(*coordinator_nodes_[0], cluster_);
  std::string heartbeat;
  const auto timer = coordinator_nodes_[0]->start_timer(7s, [&] {
    wire::Message request;
    request.mutable_heartbeat();
    channel.call(std::move(request), {}, [&](Response response) {
      heartbeat = response->message.heartbeat_response().ShortDebugString();
    });
  });
  run_checkpoint();
  EXPECT_THAT(heartbeat, testing::ContainsRegex(
                             "(slow_servers: [01] ){2}skipped_servers: 0 "
                             "skipped_servers: 1 (skip_orders: [1-9] ){2}.*awaited_groups"));
}

TEST_F(FlowControlTest, SlowWriterHostMakesNoServerSlow) {
  start_cluster({.server_count = 24, .writer_count = 3, .first_host_mbit = 40});
  const CheckpointResult result = run_checkpoint();
  EXPECT_LT(result.seconds, 15 / 0.9);  // Its link needs 15 s.
  EXPECT_EQ(result.min_copy_count, 3);
  EXPECT_EQ(sum_metric("slow_servers_total"), 0);
}

TEST_F(FlowControlTest, WritersRarelyPingAServerAtWhichTheyAwaitTheirTurn) {
  start_cluster({.server_count = 3,
                 .writer_count = 100,
                 .writer_host_count = 100,
                 .server_mbit = 200,
                 .epoch_bytes = 200'000'000});
  run_checkpoint();
  const double frame_count = sum_metric("client_write_frames_total") / 3;
  EXPECT_LT(first_server_ping_count_, 0.75 * frame_count);
}

TEST_F(FlowControlTest, OverflowOfAHostsOwnQueueDoesNotSlowTheOtherHosts) {
  start_cluster({.server_count = 12,
                 .writer_count = 3,
                 .server_mbit = 200,
                 .writer_host_mbit = 10'000,
                 .first_host_mbit = 300,
                 .writer_copy_count = 1,
                 .writer_queue_bytes = 2'000'000,
                 .epoch_bytes = 400'000'000,
                 .chunk_bytes = 64'000});
  EXPECT_GT(run_checkpoint().link_share, 0.8);
}

// The host's link carries 57% of what the servers take. Their windows keep its queue so short that
// its latencies look like those of full servers.
TEST_F(FlowControlTest, HostWithAShortQueueSendsOneCopyFromTheFirstEpochOn) {
  start_cluster({.server_count = 12,
                 .writer_count = 1,
                 .writer_host_count = 1,
                 .server_mbit = 200,
                 .writer_host_mbit = 1360,
                 .writer_copy_count = 1,
                 .epoch_bytes = 400'000'000,
                 .chunk_bytes = 64'000});
  for (int index = 0; index < 2; ++index) {
    const CheckpointResult result = run_checkpoint();
    EXPECT_GT(result.link_share, 0.9);
    EXPECT_EQ(result.min_copy_count, 3);
    simulation_.run_for(1min);
  }
}

TEST_F(FlowControlTest, HostWithSpareCapacitySendsThreeCopies) {
  start_cluster({.server_count = 12,
                 .writer_count = 1,
                 .writer_host_count = 1,
                 .server_mbit = 200,
                 .writer_host_mbit = 5000,
                 .epoch_bytes = 400'000'000,
                 .chunk_bytes = 64'000});
  EXPECT_GT(run_checkpoint().link_share, 0.9);
  EXPECT_EQ(sum_metric("relayed_bytes_total"), 0);
}

TEST_F(FlowControlTest, JitterMakesNoHostRelay) {
  start_cluster({.writer_count = 100,
                 .writer_host_count = 100,
                 .server_mbit = 200,
                 .max_frame_delay = 80ms,
                 .epoch_bytes = 200'000'000});
  for (int index = 0; index < 2; ++index) EXPECT_EQ(run_checkpoint().min_copy_count, 3);
  EXPECT_LT(sum_metric("relayed_bytes_total"), 0.01 * sum_metric("client_write_bytes_total"));
}

TEST_F(FlowControlTest, RestartFillsTheLinksWithOneServerDown) {
  const LinkShape shape{.writer_count = 100};
  start_cluster(shape);
  run_checkpoint();
  server_nodes_[0]->crash(simulation::CrashKind::kProcess);
  simulation_.run_for(1s);
  const double session_count = sum_metric("server_sessions_total");
  const double link_seconds = static_cast<double>(get_array_bytes()) /
                              convert_to_rate((shape.server_count - 1) * shape.server_mbit);
  const double share = link_seconds / run_restart();
  EXPECT_GT(share, 0.85);
  EXPECT_EQ(sum_metric("server_sessions_total"), session_count);
}

}  // namespace
}  // namespace epochstore::client
