// The witnesses of a cluster that has more servers than witnesses, and changes of their set.
#include "coordinator/state/witness_set.h"
#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"

namespace epochstore::log_loss {
namespace {

using coordinator::parse_text;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

class WitnessTest : public testing::Test, public TestCluster {
 protected:
  static constexpr uint32_t kServerCount = 24;
  static constexpr uint32_t kDomainCount = 3;

  WitnessTest() : TestCluster(kServerCount, /*seed=*/1, /*group_count=*/8, kDomainCount) {
    definition.settings.rebuild_delay = 60s;
    replace_logs(copy_logs());
    start_coordinators();
    EXPECT_EQ(create_container("ocean").to_string(), "ok");
    EXPECT_EQ(commit_epoch(1).to_string(), "ok");
    simulation.run_for(2s);
    first_witnesses_ = list_witnesses();
    EXPECT_EQ(first_witnesses_.size(), coordinator::kMaxWitnessCount);
  }

  wire::WitnessSet get_witness_set() {
    return call_leader(parse_text("get_cluster_map <>"))->message.cluster_map().witnesses();
  }

  std::vector<uint32_t> list_witnesses() {
    const wire::WitnessSet witnesses = get_witness_set();
    EXPECT_EQ(witnesses.next_servers_size(), 0);
    return {witnesses.servers().begin(), witnesses.servers().end()};
  }

  Status set_server_state(uint32_t server, std::string_view state) {
    return call_leader(parse_text("set_server_state <servers: {} state: {}>", server, state))
        .status();
  }

  std::string describe_coordinator_problems() {
    std::string problems;
    for (const auto* node : coordinator_nodes) {
      if (node->is_alive()) problems += describe_problems(*node);
    }
    return problems;
  }

  std::vector<simulation::DiskImage> copy_server_disks() {
    std::vector<simulation::DiskImage> images;
    for (auto* node : server_nodes) images.push_back(node->get_disk().capture_image());
    return images;
  }

  // Stops all servers but `count` of the first witnesses.
  void run_only_witnesses(size_t count) {
    for (uint32_t server = 0; server < kServerCount; ++server) {
      if (std::ranges::count(std::span(first_witnesses_).first(count), server) == 0) {
        stop_server(server);
      }
    }
  }

  std::string query_container() {
    return call_leader(parse_text("get_container <container: 1>")).status().to_string();
  }

  Status commit_empty_epoch(EpochNumber epoch) {
    RETURN_IF_ERROR(call_leader(coordinator::make_join(epoch)));
    RETURN_IF_ERROR(call_leader(coordinator::make_finish(epoch, 0, {})));
    const Response response = call_leader(
        parse_text("get_epoch <container: 1 epoch: {} wait_for_decision: true>", epoch));
    RETURN_IF_ERROR(response);
    const wire::EpochInfo& info = response->message.epoch_info();
    if (info.state() == wire::EpochInfo::COMMITTED) return {};
    return {ErrorCode::kEpochAborted, info.detail()};
  }

  Duration measure_commit(EpochNumber epoch) {
    const Duration start_time = simulation.get_elapsed();
    EXPECT_EQ(commit_empty_epoch(epoch).to_string(), "ok");
    return simulation.get_elapsed() - start_time;
  }

  std::vector<uint32_t> first_witnesses_;
};

// The parameter is a request whose effect a client relies on.
class ConfirmationTest : public WitnessTest, public testing::WithParamInterface<const char*> {
 protected:
  Status send_request() {
    if (std::string_view(GetParam()) == "commit") return commit_empty_epoch(2);
    return call_leader(parse_text("{}", GetParam())).status();
  }
};

INSTANTIATE_TEST_SUITE_P(
    Requests, ConfirmationTest,
    testing::Values("commit", "take_over <container: 1 run_id: 'relaunch' pin: 7>",
                    "update_container <container: 1 settings <retain_count: 5>>",
                    "create_named_snapshot <container: 1 name: 'first'>",
                    "issue_credential <container: 1>", "create_container <name: 'atmosphere'>"));

TEST_P(ConfirmationTest, SurvivesABackupWithOneOldDiskAndTheOtherRecordersDown) {
  const Images backup = copy_logs();
  const std::vector<simulation::DiskImage> old_disks = copy_server_disks();
  run_only_witnesses(7);
  ASSERT_EQ(send_request().to_string(), "ok");
  stop_servers();
  replace_logs(backup);
  server_nodes[first_witnesses_[0]]->get_disk().restore_image(old_disks[first_witnesses_[0]]);
  for (uint32_t server = 0; server < kServerCount; ++server) {
    if (std::ranges::count(std::span(first_witnesses_).subspan(1, 6), server) == 0) {
      start_server(server);
    }
  }
  start_coordinators();
  EXPECT_THAT(query_container(), StartsWith("timeout: only 18 of 24 servers"));
  start_server(first_witnesses_[6]);
  EXPECT_THAT(query_container(), StartsWith("unavailable"));
}

TEST_P(ConfirmationTest, DoesNotReturnWithHalfOfTheWitnesses) {
  for (const uint32_t server : std::span(first_witnesses_).first(6)) stop_server(server);
  EXPECT_THAT(send_request().to_string(), HasSubstr("timeout"));
  EXPECT_THAT(describe_coordinator_problems(), StartsWith("witnesses_unavailable"));
}

TEST_F(WitnessTest, PinsAndDeletionsNeedNoQuorum) {
  ASSERT_TRUE(name_snapshot("first").is_ok());
  ASSERT_TRUE(create_container("scratch").is_ok());
  for (auto* node : server_nodes) {
    node->get_disk().get_options().failure = simulation::DiskFailure::kReadOnly;
  }
  EXPECT_EQ(check_snapshot(), "epoch 1");
  EXPECT_TRUE(
      call_leader(parse_text("delete_named_snapshot <container: 1 name: 'first'>")).is_ok());
  EXPECT_TRUE(call_leader(parse_text("delete_container <container: 2>")).is_ok());
}

TEST_F(WitnessTest, FailureDomainThatIsDownDelaysNoCommitOrElection) {
  const Duration healthy_time = measure_commit(2);
  for (uint32_t server = 0; server < kServerCount; server += kDomainCount) stop_server(server);
  simulation.run_for(3s);
  EXPECT_LT(measure_commit(3), 2 * healthy_time);
  replace_logs(copy_logs());
  start_coordinators();
  simulation.run_for(2min);
  EXPECT_LT(measure_commit(4), 2 * healthy_time);
  EXPECT_EQ(commit_epoch(5).to_string(), "ok");
}

TEST_F(WitnessTest, HungDrivesOfFiveWitnessesDelayNoTakeover) {
  for (const uint32_t server : std::span(first_witnesses_).first(5)) {
    server_nodes[server]->get_disk().get_options().failure = simulation::DiskFailure::kHung;
  }
  const Duration start_time = simulation.get_elapsed();
  EXPECT_TRUE(call_leader(parse_text("take_over <container: 1 run_id: 'run' pin: 7>")).is_ok());
  EXPECT_LT(simulation.get_elapsed() - start_time, 100ms);
}

TEST_F(WitnessTest, ReplacesDeadFullAndRemovedWitnesses) {
  const uint32_t dead_server = first_witnesses_[0];
  const uint32_t full_server = first_witnesses_[1];
  const uint32_t removed_server = first_witnesses_[2];
  stop_server(dead_server);
  simulation.run_for(50s);
  EXPECT_EQ(list_witnesses(), first_witnesses_);
  simulation.run_for(15s);
  EXPECT_THAT(list_witnesses(), Not(Contains(dead_server)));

  ASSERT_TRUE(set_server_state(removed_server, "REMOVED").is_ok());
  simulation.run_for(2s);
  EXPECT_THAT(list_witnesses(), Not(Contains(removed_server)));

  // Its manifest grows until it no longer fits.
  simulation::SimulatedDisk& disk = server_nodes[full_server]->get_disk();
  // The poll can fall between the two entries of the change, which list_witnesses() rejects.
  for (int index = 0;
       index < 100 && std::ranges::count(get_witness_set().servers(), full_server) != 0; ++index) {
    disk.get_options().capacity_bytes = 1;
    ASSERT_TRUE(name_snapshot(fmt::format("{:01000}", index)).is_ok());
    simulation.run_for(2s);
  }
  EXPECT_THAT(list_witnesses(), Not(Contains(full_server)));
  EXPECT_EQ(list_witnesses().size(), coordinator::kMaxWitnessCount);
  EXPECT_EQ(commit_epoch(2).to_string(), "ok");
}

TEST_F(WitnessTest, RemovalOfLostWitnessesRestoresTheQuorum) {
  for (const uint32_t server : std::span(first_witnesses_).first(6)) stop_server(server);
  simulation.run_for(2min);
  EXPECT_EQ(list_witnesses(), first_witnesses_);
  for (const uint32_t server : std::span(first_witnesses_).first(6)) {
    ASSERT_TRUE(set_server_state(server, "REMOVED").is_ok());
  }
  EXPECT_EQ(create_container("scratch").to_string(), "ok");
  simulation.run_for(2s);
  EXPECT_THAT(list_witnesses(), Not(Contains(first_witnesses_[0])));
}

// Five witnesses are replaced while they are down, and five more afterwards.
TEST_F(WitnessTest, BackupThatNamesAnEarlierSetIsNotAccepted) {
  const Images backup = copy_logs();
  const std::vector<simulation::DiskImage> old_disks = copy_server_disks();
  const std::span<const uint32_t> witnesses = first_witnesses_;
  for (const size_t offset : {0, 5}) {
    for (const uint32_t server : witnesses.subspan(offset, 5)) stop_server(server);
    simulation.run_for(70s);
    ASSERT_THAT(list_witnesses(), Not(Contains(witnesses[offset])));
  }
  ASSERT_EQ(create_container("scratch").to_string(), "ok");
  stop_servers();
  replace_logs(backup);
  server_nodes[witnesses[5]]->get_disk().restore_image(old_disks[witnesses[5]]);
  for (const uint32_t server : witnesses.first(6)) start_server(server);
  start_coordinators();
  simulation.run_for(2min);  // The stale leader must not replace the witnesses that it lacks.
  EXPECT_THAT(query_container(), StartsWith("timeout"));
  start_server(witnesses[6]);
  EXPECT_THAT(query_container(), StartsWith("unavailable"));
}

TEST_F(WitnessTest, ChangeWaitsForTheEarlierSetAndSurvivesAPowerCycle) {
  const std::span<const uint32_t> witnesses = first_witnesses_;
  // The new set has a record quorum without these, and the earlier one does not.
  for (const uint32_t server : witnesses.first(6)) {
    server_nodes[server]->get_disk().get_options().failure = simulation::DiskFailure::kHung;
  }
  ASSERT_TRUE(set_server_state(witnesses[0], "DRAINING").is_ok());
  simulation.run_for(4s);
  ASSERT_NE(get_witness_set().next_servers_size(), 0);
  EXPECT_EQ(create_container("scratch").code(), ErrorCode::kTimeout);
  ASSERT_NE(get_witness_set().next_servers_size(), 0);
  stop_servers();
  replace_logs(copy_logs());
  for (auto* node : server_nodes) node->get_disk().get_options().failure = {};
  start_nodes();
  EXPECT_THAT(list_witnesses(), Not(Contains(witnesses[0])));
  EXPECT_EQ(commit_epoch(2).to_string(), "ok");
}

class HoldTest : public WitnessTest {
 protected:
  void commit_epochs(EpochNumber first, EpochNumber last) {
    for (EpochNumber epoch = first; epoch <= last; ++epoch) {
      EXPECT_EQ(commit_epoch(epoch).to_string(), "ok");
    }
    simulation.run_for(20s);  // Aggregation removes the epochs that are not retained.
  }

  void restart_all_coordinators() {
    replace_logs(copy_logs());
    start_coordinators();
  }

  void restart_coordinators_in_turn() {
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) {
      stop_coordinator(index);
      simulation.run_for(3s);
      start_coordinators();
    }
  }

  void start_hold() {
    stop_server(first_witnesses_[0]);
    restart_all_coordinators();
    commit_epochs(2, 4);
    restart_coordinators_in_turn();
    simulation.run_for(1min);
    ASSERT_THAT(list_witnesses(), Not(Contains(first_witnesses_[0])));
    commit_epochs(5, 6);
    EXPECT_EQ(check_snapshot({.epoch = 1}), "epoch 1");
    EXPECT_THAT(check_snapshot({.epoch = 4}), StartsWith("snapshot_released"));
    EXPECT_THAT(describe_coordinator_problems(),
                testing::AllOf(StartsWith("epochs_held: retains all 1 epochs"),
                               HasSubstr(fmt::format("servers {} ", first_witnesses_[0]))));
  }

  void expect_no_hold() {
    simulation.run_for(2s);
    EXPECT_THAT(check_snapshot({.epoch = 1}), StartsWith("snapshot_released"));
    EXPECT_EQ(describe_coordinator_problems(), "");
  }
};

TEST_F(HoldTest, EndsWhenTheWitnessReturns) {
  start_hold();
  start_server(first_witnesses_[0]);
  expect_no_hold();
}

TEST_F(HoldTest, EndsWhenTheWitnessIsRemoved) {
  start_hold();
  ASSERT_TRUE(set_server_state(first_witnesses_[0], "REMOVED").is_ok());
  expect_no_hold();
}

TEST_F(HoldTest, DoesNotCountTowardTheQuota) {
  commit_epochs(2, 3);
  const uint64_t used_bytes =
      call_leader(parse_text("get_container <container: 1 include_usage: true>"))
          ->message.container_info()
          .used_bytes();
  // This fits the two retained epochs and a new one, but no fourth.
  ASSERT_TRUE(call_leader(parse_text("update_container <container: 1 settings <quota_bytes: {}>>",
                                     used_bytes * 7 / 4))
                  .is_ok());
  stop_server(first_witnesses_[0]);
  restart_all_coordinators();
  for (EpochNumber epoch = 4; epoch <= 8; ++epoch) commit_epochs(epoch, epoch);
  EXPECT_EQ(check_snapshot({.epoch = 2}), "epoch 2");
}

TEST_F(HoldTest, ChangeOfTheLeaderStartsNone) {
  stop_server(first_witnesses_[0]);
  restart_coordinators_in_turn();
  commit_epochs(2, 3);
  expect_no_hold();
}

TEST_F(HoldTest, ServerThatIsNoWitnessStartsNone) {
  uint32_t server = 0;
  while (std::ranges::count(first_witnesses_, server) != 0) ++server;
  stop_server(server);
  restart_all_coordinators();
  commit_epochs(2, 3);
  expect_no_hold();
}

}  // namespace
}  // namespace epochstore::log_loss
