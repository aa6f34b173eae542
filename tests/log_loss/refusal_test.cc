// Coordinators that start on empty, restored or foreign data directories.
#include <gtest/gtest-spi.h>

#include "client/array/object_metadata.h"
#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"
#include "migration/containers/epoch_copy.h"
#include "migration/containers/epoch_view.h"
#include "migration/containers/object_ids.h"
#include "protocol/data/placement.h"
#include "storage/store.h"

namespace epochstore::log_loss {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class RefusalTest : public testing::Test, public TestCluster {
 protected:
  RefusalTest() : TestCluster(/*server_count=*/4) {
    EXPECT_EQ(create_container("ocean").to_string(), "ok");
    commit_epochs(1, 3);
  }

  void commit_epochs(EpochNumber first, EpochNumber last) {
    for (EpochNumber epoch = first; epoch <= last; ++epoch) {
      EXPECT_EQ(commit_epoch(epoch).to_string(), "ok");
    }
    simulation.run_for(20s);  // Aggregation removes the epochs that are not retained.
  }

  // Runs the cluster on `logs` until their index has passed the current one, then switches back.
  void expect_refusal(const Images& logs, const std::string& server_problem) {
    const Images current_logs = replace_logs(logs);
    stop_servers();
    start_nodes();
    simulation.run_for(30s);
    for (const simulation::SimulatedNode* server : server_nodes) {
      EXPECT_THAT(describe_problems(*server), HasSubstr(server_problem));
    }
    EXPECT_THAT(check_snapshot(), HasSubstr("log lacks the state that 4 servers hold"));
    EXPECT_EQ(create_container("scratch").code(), ErrorCode::kUnavailable);
    replace_logs(current_logs);
    start_nodes();
    EXPECT_EQ(check_snapshot(), fmt::format("epoch {}", expected_contents.rbegin()->first));
    EXPECT_EQ(describe_problems(*server_nodes[0]), "");
  }
};

TEST_F(RefusalTest, EmptyCoordinatorsCreateNoLog) {
  const Images logs = replace_logs({});
  stop_servers();
  server_nodes[0]->get_disk().restore_image({});
  start_server(0);
  start_coordinators();
  start_nodes();
  EXPECT_EQ(create_container("scratch").code(), ErrorCode::kTimeout);
  EXPECT_THAT(describe_problems(*coordinator_nodes[1]), StartsWith("log_missing"));
  replace_logs(logs);
  start_nodes();
  EXPECT_EQ(check_snapshot(), "epoch 3");
}

// The first start after 0.2.0, on a backup of the log that has the snapshot "old".
class LegacyBackupTest : public RefusalTest {
 protected:
  void upgrade_on_backup(bool deletes_snapshot) {
    ASSERT_TRUE(name_snapshot("old").is_ok());
    commit_epochs(5, 7);
    coordinator::RebuiltLog backup = *rebuild_log();
    backup.snapshot.mutable_containers(0)->mutable_info()->set_last_legacy_epoch(7);
    info_ = backup.snapshot.containers(0).info();
    old_epoch_ = backup.snapshot.containers(0).retention().named_snapshots(0).epoch();
    if (deletes_snapshot) {
      const auto client = make_client();
      const auto container = *simulation.run_task(client->open_container("ocean"));
      ASSERT_TRUE(simulation.run_task(container.delete_named_snapshot("old")).is_ok());
    }
    simulation.run_for(20s);
    stop_servers();
    for (simulation::SimulatedNode* node : server_nodes) {  // Version 0.2.0 stored no metadata.
      node->restart();
      const auto store = *simulation.run_task(storage::Store::open(*node, node->get_disk(), {}));
      for (const auto& [key, value] : storage::Metadata(store->get_metadata())) {
        store->set_metadata(key, {});
      }
      ASSERT_TRUE(simulation.run_task(store->flush_all()).is_ok());
      node->crash(simulation::CrashKind::kProcess);
    }
    replace_logs({});
    start_nodes();
    ASSERT_TRUE(install_log(backup).is_ok());
  }

  // Returns the names that `epochstore upgrade` finds, and "lost" if there may be others.
  std::string list_objects(EpochNumber epoch) {
    const auto client = make_client();
    EXPECT_TRUE(simulation.run_task(client->connect(10s)).is_ok());
    migration::EpochView view(client->get_context(), info_, epoch);
    EXPECT_EQ(simulation.run_task(view.load_catalog()).to_string(), "ok");
    std::string names;
    for (const auto& [name, definition] : view.get_catalog().objects) names += name + ";";
    return view.get_catalog().incomplete_groups.empty() ? names : names + "lost";
  }

  wire::ContainerInfo info_;
  EpochNumber old_epoch_ = 0;
};

TEST_F(LegacyBackupTest, EpochWhoseObjectsWereAllOverwrittenCountsAsLost) {
  upgrade_on_backup(/*deletes_snapshot=*/true);
  EXPECT_EQ(list_objects(old_epoch_), "lost");
  EXPECT_EQ(list_objects(6), "temperature;");
}

TEST_F(LegacyBackupTest, EpochWithOnlyAContainerAttributeIsReadable) {
  {
    const auto client = make_client();
    const auto container = *simulation.run_task(client->open_container("ocean"));
    const auto writer = *simulation.run_task(container.open_epoch(4, {.run_id = "run"}));
    ASSERT_TRUE(simulation.run_task(writer->delete_object("temperature")).is_ok());
    // A key under the legacy id, in the group in which 0.2.0 stored the container's attributes.
    client::WritableObject attributes{.id = migration::get_legacy_attribute_id(""),
                                      .is_declared = true};
    std::string name = "title";
    while (get_group(attributes.id, name, {0, definition.group_count}) !=
           get_catalog_group("", {0, definition.group_count})) {
      name += '_';
    }
    const std::string value = *client::encode_attribute({.bytes = "spin-up"});
    ASSERT_TRUE(simulation.run_task(writer->put(attributes, name, value)).is_ok());
    ASSERT_TRUE(simulation.run_task(writer->commit()).is_ok());
  }
  upgrade_on_backup(/*deletes_snapshot=*/false);
  EXPECT_EQ(list_objects(old_epoch_), "");
}

// See journal/bugs/upgrades/upgrade-accepts-log-with-released-snapshot.md.
TEST_F(LegacyBackupTest, KnownIssueEpochWithAnUnchangedObjectCountsAsLost) {
  {
    const auto client = make_client();
    const auto container = *simulation.run_task(client->open_container("ocean"));
    const auto writer = *simulation.run_task(container.open_epoch(4, {.run_id = "run"}));
    ASSERT_TRUE(simulation.run_task(writer->require_key_value("grid")).is_ok());
    ASSERT_TRUE(simulation.run_task(writer->commit()).is_ok());
  }
  upgrade_on_backup(/*deletes_snapshot=*/true);
  const std::string names = list_objects(old_epoch_);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(names, "grid;lost"), "\"grid;\"");
}

TEST_F(LegacyBackupTest, UpgradeVisitsOnlyStoredBlocks) {
  const auto client = make_client();
  const auto container = *simulation.run_task(client->open_container("ocean"));
  const ArraySpec spec{.data_type = DataType::kUint8,
                       .shape = {uint64_t{1} << 50},
                       .chunk_shape = {1024},
                       .fill_value = "."};
  for (const EpochNumber epoch : {4, 5}) {
    const auto writer = *simulation.run_task(container.open_epoch(epoch, {.run_id = "run"}));
    auto array = *simulation.run_task(writer->require_array("sparse", spec));
    const Selection element = Hyperslab{{epoch << 40}, {1}};
    ASSERT_TRUE(simulation.run_task(writer->write(*array, element, {"x", 1})).is_ok());
    ASSERT_TRUE(simulation.run_task(writer->commit()).is_ok());
  }
  simulation.run_for(5s);
  const wire::ContainerInfo info = rebuild_log()->snapshot.containers(0).info();
  migration::EpochView view(client->get_context(), info, 5);
  ASSERT_TRUE(simulation.run_task(view.load_catalog()).is_ok());
  std::set<uint64_t> indexes;
  ASSERT_TRUE(*simulation.run_task(view.find_stored_blocks("sparse", spec, {1 << 20}, indexes)));
  EXPECT_EQ(indexes, (std::set<uint64_t>{4 << 20, 5 << 20}));
  EXPECT_EQ(simulation.run_task(migration::verify_epoch(view, view)).to_string(), "ok");
}

TEST_F(RefusalTest, OneIntactLogRestoresTwoEmptyCoordinators) {
  const Images logs = replace_logs({});
  start_nodes();
  stop_coordinator(2);
  coordinator_nodes[2]->get_disk().restore_image(logs[2]);
  start_nodes();
  EXPECT_EQ(check_snapshot(), "epoch 3");
}

TEST_F(RefusalTest, BackupThatLacksCommits) {
  const Images backup = copy_logs();
  commit_epochs(4, 8);
  expect_refusal(backup, "log is stale");
}

TEST_F(RefusalTest, BackupAnswersNoClientBeforeMostServersHaveCheckedIt) {
  const Images backup = copy_logs();
  stop_server(0);
  commit_epochs(4, 5);
  stop_servers();
  replace_logs(backup);
  start_coordinators();
  start_server(0);  // It is as old as the backup.
  for (const bool should_pin : {false, true}) {
    wire::Message request;
    request.mutable_get_container()->set_container(1);
    if (should_pin) {
      request.mutable_acquire_pin()->set_container(1);
      request.mutable_acquire_pin()->set_pin(7);
    }
    EXPECT_THAT(call_leader(request).status().to_string(),
                StartsWith("timeout: only 1 of 4 servers"));
  }
  std::string problems;
  for (const auto* coordinator : coordinator_nodes) problems += describe_problems(*coordinator);
  EXPECT_THAT(problems, StartsWith("log_unconfirmed"));
  start_nodes();
  EXPECT_THAT(check_snapshot(), HasSubstr("log lacks the state that 3 servers hold"));
}

// As at the first start after the upgrade, when servers have data but no revision.
TEST_F(RefusalTest, ServersWhoseDataContradictsTheLogStopTheLeader) {
  std::vector<wire::Message> requests(2);
  for (uint32_t server = 0; server < requests.size(); ++server) {
    stop_server(server);
    wire::RegisterServerRequest& registration = *requests[server].mutable_register_server();
    registration.set_server(server);
    registration.set_start_nonce(1);
    registration.set_refused_log_id(
        call_leader(requests[server])->message.directive().revision().log_id());
    ASSERT_TRUE(call_leader(requests[server]).is_ok());
  }
  EXPECT_THAT(check_snapshot(), HasSubstr("log lacks the state that 2 servers hold"));
}

TEST_F(RefusalTest, CallWaitsForServersThatStartLate) {
  stop_servers();
  replace_logs(copy_logs());
  start_coordinators();
  LeaderChannel channel(simulation.add_node("caller"), definition);
  wire::Message request;
  request.mutable_get_container()->set_container(1);
  Completion<Response> completion;
  channel.call(request, 5min, completion.make_callback());
  simulation.run_for(4min);
  start_nodes();
  const Response response = simulation.run_task(std::move(completion));
  ASSERT_EQ(response.status().to_string(), "ok");
  EXPECT_EQ(response->message.container_info().highest_committed_epoch(), 3);
}

TEST_F(RefusalTest, StaleLeaderChangesNothingOnAServerThatAcceptsIt) {
  ASSERT_TRUE(call_leader(coordinator::make_acquire(7, "time_to_live_ms: 60000")).is_ok());
  ASSERT_TRUE(call_leader(coordinator::make_join(4)).is_ok());
  simulation.run_for(2s);
  const Images backup = copy_logs();
  stop_server(0);
  ASSERT_TRUE(call_leader(coordinator::make_abort(4)).is_ok());
  commit_epochs(5, 5);
  const Images current_logs = replace_logs(backup);
  stop_servers();
  start_coordinators();
  start_server(0);
  simulation.run_for(3s);
  ASSERT_TRUE(call_leader(coordinator::parse_text("renew_pin <container: 1 pin: 7>")).is_ok());
  simulation.run_for(3s);
  start_nodes();
  simulation.run_for(3min);  // Beyond the epoch's timeouts and the pin's time to live.
  replace_logs(current_logs);
  start_nodes();
  EXPECT_EQ(check_snapshot(), "epoch 5");
  EXPECT_EQ(describe_problems(*server_nodes[0]), "");
}

// Servers 0 and 1 miss a named snapshot, and then run alone with a backup that lacks it.
class UnconfirmedBackupTest : public RefusalTest {
 protected:
  UnconfirmedBackupTest() {
    EXPECT_TRUE(call_leader(coordinator::make_join(4)).is_ok());  // An open epoch hastens a move.
    const Images backup = copy_logs();
    for (const uint32_t server : {0, 1}) stop_server(server);
    EXPECT_EQ(name_snapshot("spin-up").to_string(), "ok");
    current_logs_ = replace_logs(backup);
    stop_servers();
    for (const uint32_t server : {0, 1}) start_server(server);
    start_coordinators();
    simulation.run_for(20s);
  }

  void restart_on_logs(const Images& logs) {
    replace_logs(logs);
    stop_servers();
    start_nodes();
  }

  Images current_logs_;
};

TEST_F(UnconfirmedBackupTest, MovesNoReplicaSoTheCurrentLogServesAfterwards) {
  restart_on_logs(current_logs_);
  EXPECT_EQ(check_snapshot({.name = "spin-up"}), "epoch 3");
}

TEST_F(UnconfirmedBackupTest, ChangesOfServersDoNotOutrankAConfirmedNameInARebuild) {
  for (const char* state : {"DRAINING", "ACTIVE", "DRAINING", "ACTIVE"}) {
    ASSERT_TRUE(
        call_leader(coordinator::parse_text("set_server_state <servers: 3 state: {}>", state))
            .is_ok());
  }
  simulation.run_for(2s);
  restart_on_logs({});
  ASSERT_EQ(install_log(*rebuild_log()).to_string(), "ok");
  EXPECT_EQ(check_snapshot({.name = "spin-up"}), "epoch 3");
}

TEST_F(RefusalTest, BackupThatLacksOnlyANamedSnapshot) {
  const Images backup = copy_logs();
  ASSERT_TRUE(name_snapshot("spin-up").is_ok());
  simulation.run_for(2s);
  expect_refusal(backup, "log is stale");
}

TEST_F(RefusalTest, BackupThatLacksOnlyAPin) {
  const Images backup = copy_logs();
  wire::Message request;
  request.mutable_acquire_pin()->set_container(1);
  request.mutable_acquire_pin()->set_pin(7);
  ASSERT_TRUE(call_leader(request).is_ok());
  simulation.run_for(2s);
  expect_refusal(backup, "log is stale");
}

// The parameter is whether the servers restart too.
class PinRefusalTest : public RefusalTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(ServerRestart, PinRefusalTest, testing::Bool());

TEST_P(PinRefusalTest, BackupThatLacksOnlyAPinOfTheLastSecondIsRefused) {
  ASSERT_TRUE(call_leader(coordinator::make_acquire(7)).is_ok());  // It is published at once.
  simulation.run_for(100ms);
  const Images backup = copy_logs();
  ASSERT_TRUE(call_leader(coordinator::make_acquire(8)).is_ok());
  replace_logs(backup);
  if (GetParam()) stop_servers();
  start_nodes();
  EXPECT_THAT(check_snapshot(), StartsWith("unavailable"));
}

TEST_F(RefusalTest, BackupThatLacksOnlyATakeover) {
  const Images backup = copy_logs();
  wire::Message request;
  request.mutable_take_over()->set_container(1);
  request.mutable_take_over()->set_run_id("relaunch");
  request.mutable_take_over()->set_pin(7);
  ASSERT_TRUE(call_leader(request).is_ok());
  simulation.run_for(2s);
  expect_refusal(backup, "log is stale");
}

TEST_F(RefusalTest, NameIsConfirmedOnlyOnceTwoFailureDomainsHaveRecordedIt) {
  const Images backup = copy_logs();
  for (const uint32_t server : {1, 2, 3}) stop_server(server);
  const auto client = make_client();
  const auto container = *simulation.run_task(client->open_container("ocean"));
  std::string outcome;
  TaskScope tasks;
  tasks.spawn(container.create_named_snapshot("third", {}),
              [&](const Result<EpochNumber>& epoch) { outcome = epoch.status().to_string(); });
  simulation.run_for(1s);
  const Time start_time = server_nodes[0]->get_time();
  EXPECT_TRUE(call_leader(coordinator::make_acquire(7)).is_ok());
  EXPECT_LT(server_nodes[0]->get_time() - start_time, 1s);
  simulation.run_for(6s);
  EXPECT_EQ(outcome, "");
  start_server(1);
  ASSERT_TRUE(simulation.run_until([&] { return !outcome.empty(); }));
  EXPECT_EQ(outcome, "ok");

  stop_servers();
  replace_logs(backup);
  start_coordinators();
  for (const uint32_t server : {1, 2, 3}) start_server(server);
  EXPECT_THAT(check_snapshot({.name = "third"}), StartsWith("unavailable"));
}

TEST_F(RefusalTest, NameIsRecordedByOtherServersIfTheDrivesOfTwoWitnessesHang) {
  for (const uint32_t server : {0, 1}) {
    server_nodes[server]->get_disk().get_options().failure = simulation::DiskFailure::kHung;
  }
  const Time start_time = server_nodes[2]->get_time();
  EXPECT_EQ(name_snapshot("third").to_string(), "ok");
  EXPECT_LT((server_nodes[2]->get_time() - start_time) / 1s, 2);
}

TEST_F(RefusalTest, NameThatOnlyOneFailureDomainCanRecordFails) {
  for (const uint32_t server : {1, 2, 3}) stop_server(server);
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(name_snapshot("third").to_string(), HasSubstr("too few witnesses"));
  }
  start_nodes();
  EXPECT_EQ(name_snapshot("third").code(), ErrorCode::kAlreadyExists);
}

TEST_F(RefusalTest, BackupHoldsItsEpochsWhileTheOnlyServerWithALaterPinIsDown) {
  const Images backup = copy_logs();
  for (const uint32_t server : {1, 2, 3}) stop_server(server);
  ASSERT_EQ(call_leader(coordinator::make_acquire(7))->message.pin_info().epoch(), 3);
  simulation.run_for(2s);
  stop_server(0);
  replace_logs(backup);
  start_coordinators();
  for (const uint32_t server : {1, 2, 3}) start_server(server);
  commit_epochs(4, 6);
  EXPECT_EQ(check_snapshot({.epoch = 3}), "epoch 3");
  start_server(0);
  simulation.run_for(5s);
  EXPECT_THAT(check_snapshot(), StartsWith("unavailable"));
}

// Its map would make the servers drop the replicas that have moved to them.
TEST_F(RefusalTest, BackupThatLacksOnlyAMapChange) {
  const Images backup = copy_logs();
  wire::Message request;
  request.mutable_set_server_state()->add_servers(0);
  request.mutable_set_server_state()->set_state(wire::ServerEntry::DRAINING);
  ASSERT_TRUE(call_leader(request).is_ok());
  simulation.run_for(30s);
  expect_refusal(backup, "log is stale");
}

TEST_F(RefusalTest, BackupThatRetainsAnAggregatedEpoch) {
  const Images backup = copy_logs();
  wire::Message request;
  request.mutable_update_container()->set_container(1);
  request.mutable_update_container()->mutable_settings()->set_retain_count(1);
  ASSERT_TRUE(call_leader(request).is_ok());
  simulation.run_for(20s);
  expect_refusal(backup, "log is stale");
}

TEST_F(RefusalTest, LogOfAnotherCluster) {
  TestCluster other(/*server_count=*/4, /*seed=*/2);
  ASSERT_TRUE(other.create_container("ocean").is_ok());
  for (EpochNumber epoch = 1; epoch <= 9; ++epoch) ASSERT_TRUE(other.commit_epoch(epoch).is_ok());
  expect_refusal(other.copy_logs(), "holds the data of log");
}

TEST_F(RefusalTest, BackupThatLacksOnlyAPinReleaseIsAccepted) {
  ASSERT_TRUE(call_leader(coordinator::make_acquire(7)).is_ok());
  simulation.run_for(2s);
  const Images backup = copy_logs();
  ASSERT_TRUE(call_leader(coordinator::make_release(7)).is_ok());
  simulation.run_for(2s);
  replace_logs(backup);
  start_nodes();
  EXPECT_EQ(check_snapshot(), "epoch 3");
}

TEST_F(RefusalTest, CurrentBackupIsAccepted) {
  EXPECT_EQ(check_snapshot(), "epoch 3");
  simulation.run_for(2s);
  const Images backup = copy_logs();
  ASSERT_TRUE(simulation.run_task(make_client()->open_container("ocean")).is_ok());
  simulation.run_for(2s);
  replace_logs(backup);
  stop_servers();
  start_nodes();
  commit_epochs(4, 4);
  EXPECT_EQ(check_snapshot(), "epoch 4");
}

TEST_F(RefusalTest, OneForeignServerDiskStopsOnlyThatServer) {
  TestCluster other(/*server_count=*/4, /*seed=*/2);
  stop_server(0);
  server_nodes[0]->get_disk().restore_image(other.server_nodes[0]->get_disk().capture_image());
  start_nodes();
  commit_epochs(4, 4);
  EXPECT_EQ(check_snapshot(), "epoch 4");
  EXPECT_THAT(describe_problems(*server_nodes[0]), StartsWith("log_mismatch"));
}

// Only server 1 has epoch 2: server 2 was down, and server 0 was restored with the coordinators.
TEST(SingleRefusalTest, OneServerWithALaterRevisionStopsTheLeader) {
  TestCluster cluster;
  ASSERT_TRUE(cluster.create_container("ocean").is_ok());
  ASSERT_TRUE(cluster.commit_epoch(1).is_ok());
  cluster.simulation.run_for(2s);
  const TestCluster::Images backup = cluster.copy_logs();
  const simulation::DiskImage server_backup = cluster.server_nodes[0]->get_disk().capture_image();
  cluster.stop_server(2);
  ASSERT_TRUE(cluster.commit_epoch(2).is_ok());
  cluster.simulation.run_for(2s);
  cluster.replace_logs(backup);
  cluster.stop_server(0);
  cluster.server_nodes[0]->get_disk().restore_image(server_backup);
  cluster.simulation.run_for(10s);

  // This request is waiting when the leader is elected.
  LeaderChannel channel(cluster.simulation.add_node("caller"), cluster.definition);
  wire::Message request;
  request.mutable_get_container()->set_container(1);
  Completion<Response> completion;
  channel.call(request, 1min, completion.make_callback());
  cluster.start_nodes();
  EXPECT_EQ(cluster.simulation.run_task(std::move(completion)).status().code(),
            ErrorCode::kUnavailable);

  // The proof outlasts the server and the leader.
  cluster.stop_server(1);
  cluster.simulation.run_for(1s);
  cluster.replace_logs(cluster.copy_logs());
  cluster.start_coordinators();
  cluster.simulation.run_for(30s);
  EXPECT_THAT(cluster.check_snapshot(), StartsWith("unavailable"));

  // The operator gives the later state up, and keeps its directory.
  const simulation::DiskImage later_state = cluster.server_nodes[1]->get_disk().capture_image();
  cluster.server_nodes[1]->get_disk().restore_image({});
  cluster.start_nodes();
  EXPECT_TRUE(cluster.call_leader(request).is_ok());

  // Or the operator rebuilds the log from it.
  cluster.stop_server(1);
  cluster.server_nodes[1]->get_disk().restore_image(later_state);
  cluster.replace_logs({});
  cluster.start_nodes();
  ASSERT_EQ(cluster.install_log(*cluster.rebuild_log()).to_string(), "ok");
  EXPECT_EQ(cluster.check_snapshot(), "epoch 2");
}

}  // namespace
}  // namespace epochstore::log_loss
