// Two of three coordinators resume without the third, with the witnesses as their evidence.
#include "coordinator/state/witness_set.h"
#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"
#include "protocol/timeouts.h"

namespace epochstore::log_loss {
namespace {

using coordinator::parse_text;
using testing::HasSubstr;
using testing::StartsWith;

class MajorityRestartTest : public testing::Test, public TestCluster {
 protected:
  // Server N is in rack N % 4. Coordinator 2 is the absent one.
  explicit MajorityRestartTest(uint32_t server_count = 12)
      : TestCluster(server_count, /*seed=*/1, /*group_count=*/8, /*domain_count=*/4) {
    EXPECT_EQ(create_container("ocean").to_string(), "ok");
    EXPECT_EQ(commit_epoch(1).to_string(), "ok");
    simulation.run_for(2s);
  }

  void stop_coordinators() {
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) stop_coordinator(index);
  }

  void start_majority() {
    for (const uint32_t index : {0, 1}) start_coordinator(index);
    simulation.run_for(2 * Timeouts(definition.settings).majority_restart);
  }

  // Only coordinator 2 will have the entries between these two calls.
  void begin_lost_entries() {
    stop_coordinator(1);
    old_log_ = copy_logs()[0];
    simulation.run_for(2s);
  }
  void end_lost_entries() {
    stop_coordinators();
    coordinator_nodes[0]->get_disk().restore_image(old_log_);
  }

  void set_rack_running(uint32_t rack, bool is_running) {
    for (uint32_t server = rack; server < server_nodes.size(); server += 4) {
      is_running ? start_server(server) : stop_server(server);
    }
  }

  double sum_metric(const std::string& name) { return simulation.sum_metrics()[name]; }

  std::string describe_node(uint32_t index) {
    return call_node(*coordinator_nodes[index], parse_text("get_node_status <>"))
        ->message.node_status()
        .detail();
  }

  Result<wire::EpochInfo> get_epoch(EpochNumber epoch) {
    const Response response = call_leader(parse_text("get_epoch <container: 1 epoch: {}>", epoch));
    RETURN_IF_ERROR(response);
    return response->message.epoch_info();
  }

  void set_disk_failures(uint32_t server_count, simulation::DiskFailure failure) {
    for (uint32_t server = 0; server < server_count; ++server) {
      server_nodes[server]->get_disk().get_options().failure = failure;
    }
  }

  simulation::DiskImage old_log_;
};

TEST_F(MajorityRestartTest, ResumesWithoutARackAndAbortsTheUndecidedEpoch) {
  ASSERT_TRUE(call_leader(coordinator::make_join(2)).is_ok());
  stop_coordinators();
  stop_servers();
  for (const uint32_t rack : {0, 1, 2}) set_rack_running(rack, true);
  start_majority();
  EXPECT_EQ(check_snapshot(), "epoch 1");
  EXPECT_EQ(get_epoch(2)->detail(), "a bare majority of the coordinators restarted");
  EXPECT_EQ(commit_epoch(3).to_string(), "ok");
  EXPECT_EQ(sum_metric("epoch_holds_total"), 1);

  start_nodes();
  stop_coordinator(0);
  EXPECT_EQ(commit_epoch(4).to_string(), "ok");
  EXPECT_EQ(check_snapshot(), "epoch 4");
  EXPECT_EQ(sum_metric("majority_restarts_total"), 1);
  EXPECT_EQ(sum_metric("raft_discarded_logs_total"), 0);
}

TEST_F(MajorityRestartTest, OldDiskWithoutACommitWaitsForTheAbsentCoordinator) {
  std::map<uint32_t, simulation::DiskImage> old_disks;
  for (const uint32_t server : {2, 6, 10})
    old_disks[server] = server_nodes[server]->get_disk().capture_image();
  begin_lost_entries();
  for (const uint32_t server : {0, 4, 8, 1, 5}) stop_server(server);
  ASSERT_EQ(create_container("ice").to_string(), "ok");
  end_lost_entries();

  // Eight witnesses lack the container, those of rack 2 because of their old disks.
  stop_servers();
  for (const auto& [server, image] : old_disks)
    server_nodes[server]->get_disk().restore_image(image);
  for (const uint32_t server : {0, 4, 8, 1, 5, 2, 6, 10}) start_server(server);
  start_majority();
  EXPECT_THAT(describe_node(0), HasSubstr("without the witness servers 3, 7, 9, 11"));
  start_server(3);
  start_majority();
  EXPECT_THAT(describe_node(0), HasSubstr("which server 3 has applied"));
  EXPECT_EQ(sum_metric("raft_provisional_recoveries_total"), 0);

  start_nodes();
  EXPECT_EQ(create_container("ice").code(), ErrorCode::kAlreadyExists);
}

TEST_F(MajorityRestartTest, ServesOnlyOnceTheWitnessesHaveRecordedTheRestart) {
  stop_coordinators();
  set_disk_failures(6, simulation::DiskFailure::kHung);
  start_majority();
  EXPECT_THAT(get_epoch(1).status().to_string(),
              HasSubstr("witnesses are servers 0, 1, 2, 3, 4, 5"));
  set_disk_failures(6, simulation::DiskFailure::kNone);
  EXPECT_EQ(check_snapshot(), "epoch 1");
}

// The lost entries have a pin that only rack 0 has recorded.
TEST_F(MajorityRestartTest, LostPinIsHeldAndItsWitnessesStop) {
  begin_lost_entries();
  for (const uint32_t rack : {1, 2, 3}) set_rack_running(rack, false);
  const auto client = make_client();
  const auto container = simulation.run_task(client->open_container("ocean"));
  const auto snapshot = simulation.run_task(container->acquire_snapshot({}));
  ASSERT_TRUE(snapshot.is_ok());
  end_lost_entries();

  set_rack_running(0, false);
  for (const uint32_t rack : {1, 2, 3}) set_rack_running(rack, true);
  start_majority();
  for (const EpochNumber epoch : {2, 3, 4}) ASSERT_EQ(commit_epoch(epoch).to_string(), "ok");
  EXPECT_EQ(check_snapshot({.epoch = 1}), "epoch 1");

  start_nodes();
  EXPECT_THAT(server_nodes[0]->get_stop_error().to_string(), HasSubstr("empty data directory"));
  EXPECT_EQ(commit_epoch(5).to_string(), "ok");
  EXPECT_EQ(check_snapshot({.epoch = 1}), "epoch 1");
}

// The previous leader may have left a commit in the log of one coordinator.
TEST_F(MajorityRestartTest, AbortOfAnInheritedSealedEpochWaitsForTheWitnesses) {
  ASSERT_TRUE(call_leader(coordinator::make_join(2)).is_ok());
  ASSERT_TRUE(call_leader(coordinator::make_join(3)).is_ok());
  ASSERT_TRUE(call_leader(coordinator::make_finish(3, 0, {})).is_ok());
  stop_coordinators();
  start_coordinators();
  set_disk_failures(6, simulation::DiskFailure::kHung);
  EXPECT_THAT(call_leader(parse_text("abort_epoch <container: 1 epoch: 3>")).status().to_string(),
              StartsWith("timeout"));
  set_disk_failures(6, simulation::DiskFailure::kNone);
  EXPECT_EQ(get_epoch(3)->state(), wire::EpochInfo::ABORTED);
}

class ThreeWitnessRestartTest : public MajorityRestartTest {
 protected:
  ThreeWitnessRestartTest() : MajorityRestartTest(/*server_count=*/3) {}
};

// A host with coordinator 0 and server 0 is restored from a snapshot.
TEST_F(ThreeWitnessRestartTest, NeedsAllWitnesses) {
  const simulation::DiskImage old_server_disk = server_nodes[0]->get_disk().capture_image();
  begin_lost_entries();
  stop_server(1);
  ASSERT_EQ(commit_epoch(2).to_string(), "ok");
  end_lost_entries();
  stop_servers();
  server_nodes[0]->get_disk().restore_image(old_server_disk);
  for (const uint32_t server : {0, 1}) start_server(server);
  start_majority();
  EXPECT_THAT(check_snapshot(), StartsWith("timeout"));
  start_nodes();
  EXPECT_EQ(check_snapshot(), "epoch 2");
}

}  // namespace
}  // namespace epochstore::log_loss
