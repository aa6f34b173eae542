#include "protocol/timeouts.h"
#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

using LeaderSessionTest = ServerFixture;

TEST_F(LeaderSessionTest, ServesNothingBeforeTheFirstDirective) {
  commit_put(1, "key", "value");
  crash_server(0);
  coordinator_node.pause();
  start_server(0);
  EXPECT_EQ(read_value(0, 1, "key"), "<unavailable>");
  EXPECT_EQ(write_batch(0, make_put(2, "key", "other")).code(), ErrorCode::kUnavailable);
  wire::Message status_request;
  status_request.mutable_get_node_status();
  EXPECT_FALSE(call_server(0, status_request)->message.node_status().is_ready());

  const auto channel = connect_client(0);
  auto held_read = start_call(*channel, make_get(1, "key"));
  simulation.run_for(10ms);
  coordinator_node.resume();
  EXPECT_EQ(describe_value(simulation.run_task(std::move(held_read))), "value");
  EXPECT_TRUE(call_server(0, status_request)->message.node_status().is_ready());
}

TEST_F(LeaderSessionTest, ServesReadsWhileTheCoordinatorIsUnreachable) {
  commit_put(1, "key", "value");
  simulation.isolate_node(coordinator_node);
  simulation.run_for(20s);
  EXPECT_GT(get_metric(0, "silent_leaders_total"), 0);
  EXPECT_EQ(read_value(0, 1, "key"), "value");
}

TEST_F(LeaderSessionTest, NewSessionKeepsTheNonceAndRepeatsEveryReport) {
  commit_put(1, "key", "value");
  write_to_servers({0}, make_put(2, "key", "other"));
  seal_epoch(2);
  ASSERT_TRUE(wait_for_certificate(0, 2));
  simulation.get_network().reset_connections(coordinator_node.get_host());
  const auto& registrations = coordinator.records[0].registrations;
  ASSERT_TRUE(simulation.run_until([&] { return registrations.size() == 2; }, kTimeout));
  EXPECT_EQ(registrations[0].previous_incarnation(), 0);
  EXPECT_EQ(registrations[1].previous_incarnation(), coordinator.state.incarnation());
  EXPECT_EQ(registrations[1].start_nonce(), registrations[0].start_nonce());
  EXPECT_TRUE(wait_for_certificate(0, 2));
  EXPECT_TRUE(wait_for_install(0, 1));
}

TEST_F(LeaderSessionTest, RestartUsesANewNonce) {
  const uint64_t first_nonce = coordinator.records[0].registrations.at(0).start_nonce();
  crash_server(0);
  start_server(0);
  simulation.run_for(1s);
  EXPECT_NE(coordinator.records[0].registrations.at(0).start_nonce(), first_nonce);
}

TEST_F(LeaderSessionTest, IgnoresALeaderWithALowerLogIndex) {
  wire::Directive stale_state = coordinator.state;
  commit_put(1, "key", "value");
  // Applying this state would drop the replica.
  stale_state.mutable_map()->mutable_groups(0)->clear_members();
  coordinator.state = stale_state;
  publish_state();
  simulation.run_for(1s);
  EXPECT_GT(get_metric(0, "stale_leader_sessions_total"), 1);
  EXPECT_EQ(read_value(0, 1, "key"), "value");
}

TEST_F(LeaderSessionTest, OwnStallIsNotTheLeadersSilence) {
  get_node(0).pause();
  simulation.run_for(10s);
  get_node(0).resume();
  simulation.run_for(2s);
  EXPECT_EQ(coordinator.records[0].registrations.size(), 1);
}

TEST_F(LeaderSessionTest, HeartbeatsDoNotWaitForTheDisk) {
  auto& disk_options = get_node(0).get_disk().get_options();
  disk_options.min_latency = disk_options.max_latency = 1h;
  write_to_servers({0}, make_put(1, "key", "value"));
  seal_epoch(1);
  coordinator.records[0].heartbeat_count = 0;
  simulation.run_for(10 * Timeouts(settings).idle_report_interval);
  EXPECT_GE(coordinator.records[0].heartbeat_count, 9);
  EXPECT_FALSE(find_seal_report(0, 1));
}

TEST_F(LeaderSessionTest, IdleServerSendsOnlyHeartbeats) {
  commit_put(1, "key", "value");
  simulation.run_for(5s);
  coordinator.records[0] = {};
  simulation.run_for(10s);
  EXPECT_EQ(coordinator.records[0].heartbeat_count, 10);
  EXPECT_EQ(coordinator.records[0].report_count, 10);
}

TEST_F(LeaderSessionTest, BusyServerReportsTwiceASecond) {
  coordinator.records[0] = {};
  for (int index = 0; index < 100; ++index) {
    write_to_servers({0}, make_put(1, fmt::format("key-{}", index), "value"));
    simulation.run_for(100ms);
  }
  EXPECT_NEAR(coordinator.records[0].report_count, 20, 2);
}

// The store measures its file system once a second.
TEST_F(LeaderSessionTest, ReportsAChangeOfCapacityWithoutWaitingForAHeartbeat) {
  for (int round = 0; round < 20; ++round) {
    const uint64_t capacity_bytes = round % 2 == 0 ? 10 << 20 : 100 << 20;
    get_node(0).get_disk().get_options().capacity_bytes = capacity_bytes;
    simulation.run_for(1s + 2 * settings.heartbeat_interval + round * 1ms);
    EXPECT_NEAR(coordinator.records[0].capacity_bytes, capacity_bytes, 0.25 * capacity_bytes)
        << round;
  }
}

TEST_F(LeaderSessionTest, AnswersAProbeAtOnce) {
  const auto& record = coordinator.records[0] = {};
  ASSERT_TRUE(simulation.run_until([&] { return record.heartbeat_count == 1; }, kTimeout));
  const auto report_count = record.report_count;
  coordinator.state.set_requests_report(true);
  publish_state();
  simulation.run_for(10ms);
  EXPECT_EQ(record.report_count, report_count + 1);
}

TEST_F(LeaderSessionTest, StopsWhenAnotherProcessReplacedIt) {
  coordinator.registration_status = {ErrorCode::kConflict, "replaced"};
  simulation.get_network().reset_connections(get_node(0).get_host());
  simulation.run_for(1s);
  EXPECT_EQ(get_node(0).get_stop_error().code(), ErrorCode::kConflict);
}

}  // namespace
}  // namespace epochstore::server
