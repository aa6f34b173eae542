// Rebuilding the coordinators' log from the servers.
#include <gtest/gtest-spi.h>

#include "coordinator/state/container.h"
#include "coordinator/state/lineage.h"
#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"
#include "protocol/name_digest.h"

namespace epochstore::log_loss {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

wire::ClusterStatus get_cluster_status(TestCluster& cluster) {
  wire::Message request;
  request.mutable_get_cluster_status();
  return cluster.call_leader(request)->message.cluster_status();
}

// Matches RebuiltLog::undecided.
auto lists_only_absent_server(uint32_t server) {
  return ElementsAre(StartsWith(fmt::format("servers {} do not answer;", server)));
}

class RebuildTest : public testing::Test, public TestCluster {
 protected:
  explicit RebuildTest(uint32_t server_count = 3, uint32_t group_count = 8)
      : TestCluster(server_count, /*seed=*/1, group_count) {
    EXPECT_EQ(create_container("ocean").to_string(), "ok");
    EXPECT_EQ(commit_epoch(1).to_string(), "ok");
    EXPECT_EQ(name_snapshot("spin-up").to_string(), "ok");
    simulation.run_for(2s);
  }

  // Of group 0.
  std::vector<uint32_t> list_members() {
    wire::Message request;
    request.mutable_get_cluster_map();
    const wire::GroupEntry group = call_leader(request)->message.cluster_map().groups(0);
    std::vector<uint32_t> servers;
    for (const wire::Member& member : group.members()) servers.push_back(member.server());
    return servers;
  }

  void restart_server_read_only(uint32_t index) {
    stop_server(index);
    server_nodes[index]->get_disk().get_options().failure =
        simulation::DiskFailure::kMountedReadOnly;
    start_nodes();
  }

  // Returns the undecided items.
  std::vector<std::string> lose_and_rebuild_log() {
    replace_logs({});
    start_coordinators();
    const coordinator::RebuiltLog log = *rebuild_log();
    EXPECT_EQ(install_log(log).to_string(), "ok");
    return log.undecided;
  }
};

TEST_F(RebuildTest, KeepsPinnedEpochsUnderANamedSnapshot) {
  ASSERT_TRUE(commit_epoch(2).is_ok());
  wire::Message request;
  request.mutable_acquire_pin()->set_container(1);
  request.mutable_acquire_pin()->set_pin(7);
  ASSERT_EQ(call_leader(request).status().to_string(), "ok");
  for (EpochNumber epoch = 3; epoch <= 5; ++epoch) ASSERT_TRUE(commit_epoch(epoch).is_ok());
  simulation.run_for(1s);
  EXPECT_THAT(lose_and_rebuild_log(), IsEmpty());
  for (EpochNumber epoch = 6; epoch <= 8; ++epoch) ASSERT_TRUE(commit_epoch(epoch).is_ok());
  simulation.run_for(20s);
  EXPECT_EQ(check_snapshot({.name = "spin-up"}), "epoch 1");
  EXPECT_EQ(check_snapshot({.name = "recovered-2"}), "epoch 2");
  EXPECT_THAT(check_snapshot({.epoch = 3}), StartsWith("snapshot_released"));
  EXPECT_EQ(check_snapshot({.name = "recovered-5"}), "epoch 5");
}

TEST_F(RebuildTest, RecoveredSnapshotsDoNotCountTowardTheQuota) {
  for (EpochNumber epoch = 2; epoch <= 3; ++epoch) ASSERT_TRUE(commit_epoch(epoch).is_ok());
  EXPECT_THAT(lose_and_rebuild_log(), IsEmpty());
  for (EpochNumber epoch = 4; epoch <= 5; ++epoch) ASSERT_TRUE(commit_epoch(epoch).is_ok());
  const auto list_uncharged_epochs = [this] {
    simulation.run_for(1s);
    return coordinator::Container(rebuild_log()->snapshot.containers(0))
        .get_retention()
        .list_uncharged_epochs();
  };
  EXPECT_THAT(list_uncharged_epochs(), ElementsAre(2, 3));  // The snapshot spin-up has epoch 1.
  ASSERT_TRUE(call_leader(coordinator::parse_text(
                              "create_named_snapshot <container: 1 name: 'paper' epoch: 2>"))
                  .is_ok());
  EXPECT_THAT(list_uncharged_epochs(), ElementsAre(3));
}

TEST_F(RebuildTest, AgeRuleRetainsAnEpochFromBeforeTheRebuild) {
  wire::Message request;
  request.mutable_update_container()->set_container(1);
  wire::AgeRule& rule =
      *request.mutable_update_container()->mutable_settings()->mutable_retain_by_age()->add_rules();
  rule.set_interval_ms(1000);
  rule.set_duration_ms(60'000);
  ASSERT_EQ(call_leader(request).status().to_string(), "ok");
  for (EpochNumber epoch = 2; epoch <= 5; ++epoch) {
    ASSERT_TRUE(commit_epoch(epoch).is_ok());
    simulation.run_for(3s);
  }
  EXPECT_THAT(lose_and_rebuild_log(), IsEmpty());
  EXPECT_EQ(check_snapshot({.name = "recovered-2"}), "epoch 2");
  request.mutable_delete_named_snapshot()->set_container(1);
  request.mutable_delete_named_snapshot()->set_name("recovered-2");
  ASSERT_EQ(call_leader(request).status().to_string(), "ok");
  EXPECT_EQ(check_snapshot({.epoch = 2}), "epoch 2");
  // The uptime continues, so later commits keep the epoch for the rule's duration, and no longer.
  simulation.run_for(30s);
  ASSERT_TRUE(commit_epoch(6).is_ok());
  EXPECT_EQ(check_snapshot({.epoch = 2}), "epoch 2");
  simulation.run_for(30s);
  ASSERT_TRUE(commit_epoch(7).is_ok());
  EXPECT_THAT(check_snapshot({.epoch = 2}), StartsWith("snapshot_released"));
}

TEST_F(RebuildTest, RetainsTheNewestEpochWithThreeCopiesWithoutItsSnapshot) {
  wire::Message request;
  wire::UpdateContainerRequest& update = *request.mutable_update_container();
  update.set_container(1);
  update.mutable_settings()->set_retain_count(1);
  update.mutable_settings()->set_is_replication_deferred(true);
  ASSERT_EQ(call_leader(request).status().to_string(), "ok");
  ASSERT_TRUE(commit_epoch(2).is_ok());
  simulation.run_for(2s);
  for (const uint32_t source : {0, 1}) {
    simulation.get_network().block_link(server_nodes[2]->get_host(),
                                        server_nodes[source]->get_host());
  }
  stop_server(2);
  ASSERT_TRUE(commit_epoch(3).is_ok());
  start_server(2);
  simulation.run_for(2s);
  EXPECT_THAT(lose_and_rebuild_log(), IsEmpty());
  simulation.run_for(5s);
  request.mutable_delete_named_snapshot()->set_container(1);
  request.mutable_delete_named_snapshot()->set_name("recovered-2");
  ASSERT_EQ(call_leader(request).status().to_string(), "ok");
  EXPECT_EQ(check_snapshot({.epoch = 2}), "epoch 2");
  simulation.get_network().unblock_all_links();
  simulation.run_for(20s);
  EXPECT_THAT(check_snapshot({.epoch = 2}), StartsWith("snapshot_released"));
}

TEST_F(RebuildTest, SnapshotNamesArePagedInEveryMessage) {
  constexpr int kSnapshotCount = 2500;
  ASSERT_TRUE(create_container("later").is_ok());
  LeaderChannel channel(simulation.add_node("caller"), definition);
  wire::Message request;
  for (int index = 1; index < kSnapshotCount; ++index) {
    request.mutable_create_named_snapshot()->set_container(1);
    request.mutable_create_named_snapshot()->set_name(fmt::format("{:01024}", index));
    channel.call(request, {}, [](const Response& response) { EXPECT_TRUE(response.is_ok()); });
  }
  simulation.run_for(5s);

  stop_server(0);
  request.mutable_register_server()->set_start_nonce(1);
  EXPECT_LT(call_leader(request)->message.ByteSizeLong(), 600'000);
  start_nodes();
  request.mutable_get_inventory();
  EXPECT_LT(call_node(*server_nodes[0], request)->message.ByteSizeLong(), 1'200'000);

  EXPECT_THAT(lose_and_rebuild_log(), IsEmpty());
  request.mutable_list_pins()->set_container(1);
  int listed_count = 0;
  for (bool has_more = true; has_more;) {
    const wire::PinList page = call_leader(request)->message.pin_list();
    ASSERT_LT(page.ByteSizeLong(), 1'200'000);
    listed_count += page.pins_size();
    has_more = page.has_more();
    request.mutable_list_pins()->set_after_name(page.pins().rbegin()->name());
  }
  EXPECT_EQ(listed_count, kSnapshotCount + 1);  // With recovered-1.
  request.mutable_get_container()->set_name("later");
  EXPECT_TRUE(call_leader(request).is_ok());
}

TEST(InventoryTest, LaterPagesKeepTheirSeals) {
  wire::Inventory page;
  page.add_seals()->set_epoch(7);
  wire::Inventory inventory;
  ASSERT_TRUE(coordinator::append_inventory_page(page, inventory).is_ok());
  EXPECT_EQ(inventory.seals_size(), 1);
}

TEST_F(RebuildTest, ReusesNoIdAndInvalidatesCredentials) {
  ASSERT_TRUE(create_container("deleted").is_ok());
  ASSERT_TRUE(simulation.run_task(make_client()->delete_container("deleted")).is_ok());
  wire::Message issue;
  issue.mutable_issue_credential()->set_container(1);
  Principal principal{Access::kReadOnly, ContainerId(1),
                      call_leader(issue)->message.credential_info().id()};
  EXPECT_THAT(lose_and_rebuild_log(), IsEmpty());

  wire::Message list;
  list.mutable_list_containers();
  wire::Message verify;
  verify.mutable_verify()->mutable_view()->set_container(1);
  EXPECT_THAT(call_leader(list, principal).status().message(), HasSubstr("log was rebuilt"));
  EXPECT_EQ(call_node(*server_nodes[0], verify, principal).status().code(),
            ErrorCode::kPermissionDenied);
  principal.credential_id = call_leader(issue)->message.credential_info().id();
  EXPECT_TRUE(call_leader(list, principal).is_ok());
  EXPECT_TRUE(call_node(*server_nodes[0], verify, principal).is_ok());

  ASSERT_TRUE(create_container("later").is_ok());
  const wire::ContainerList containers = call_leader(list)->message.container_list();
  ASSERT_EQ(containers.containers_size(), 2);
  EXPECT_GT(containers.containers(1).id(), 2);
}

TEST_F(RebuildTest, EarlierLogCountsAsAnOldDisk) {
  const Images earlier_logs = copy_logs();
  for (const EpochNumber epoch : {2, 3}) {
    EXPECT_THAT(lose_and_rebuild_log(), IsEmpty());
    ASSERT_TRUE(commit_epoch(epoch).is_ok());
    simulation.run_for(1s);
  }
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) {
    stop_coordinator(index);
    coordinator_nodes[index]->get_disk().restore_image(earlier_logs[index]);
    start_coordinators();
    EXPECT_EQ(check_snapshot(), "epoch 3");
  }
  replace_logs(earlier_logs);
  start_coordinators();
  EXPECT_THAT(check_snapshot(), StartsWith("unavailable"));
}

TEST_F(RebuildTest, CoordinatorsRestartAfterEachRebuildUpToTheLimit) {
  for (EpochNumber epoch = 2; epoch <= 100; ++epoch) {
    ASSERT_THAT(lose_and_rebuild_log(), IsEmpty());
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) stop_coordinator(index);
    start_coordinators();
    ASSERT_TRUE(commit_epoch(epoch, 0, 1).is_ok());
    simulation.run_for(10ms);
  }
  EXPECT_EQ(check_snapshot(), "epoch 100");
  replace_logs({});
  start_coordinators();
  EXPECT_EQ(install_log(*rebuild_log()).code(), ErrorCode::kLimitExceeded);
}

TEST_F(RebuildTest, NeverReplacesALog) {
  EXPECT_THAT(install_log(*rebuild_log()).message(), HasSubstr("already has a log"));
  EXPECT_EQ(check_snapshot(), "epoch 1");
}

TEST_F(RebuildTest, ReportsAndSkipsAnUndecidedEpoch) {
  {
    const auto client = make_client();
    TaskScope tasks;
    tasks.spawn(write_epoch(*client, 2, 0, kChunkCount), [](const Status&) {});
    const simulation::SimulatedDisk& disk = server_nodes[0]->get_disk();
    const uint64_t sync_count = disk.get_sync_count();
    ASSERT_TRUE(simulation.run_until([&] { return disk.get_sync_count() > sync_count; }));
    replace_logs({});
  }
  EXPECT_THAT(lose_and_rebuild_log(), ElementsAre(HasSubstr("epoch 2 has batches")));
  EXPECT_EQ(check_snapshot(), "epoch 1");
  EXPECT_EQ(commit_epoch(2).code(), ErrorCode::kEpochAborted);
  ASSERT_TRUE(commit_epoch(3, 0, 1).is_ok());
  EXPECT_EQ(check_snapshot(), "epoch 3");
}

TEST_F(RebuildTest, NoClientLearnsOfACommitThatNoServerHasRecorded) {
  {
    const auto client = make_client();
    std::optional<Status> outcome;
    TaskScope tasks;
    tasks.spawn(write_epoch(*client, 2, 0, kChunkCount),
                [&](const Status& status) { outcome = status; });
    ASSERT_TRUE(simulation.run_until([&] { return count_commits() == 2; }));
    stop_servers();
    EXPECT_THAT(check_snapshot(), StartsWith("timeout"));
    const Response list = call_leader(coordinator::parse_text("list_containers <>"));
    EXPECT_EQ(list->message.container_list().containers(0).highest_committed_epoch(), 1);
    EXPECT_EQ(call_leader(coordinator::make_acquire(7))->message.pin_info().epoch(), 1);
    simulation.run_for(10s);
    ASSERT_TRUE(outcome);
    EXPECT_EQ(outcome->code(), ErrorCode::kTimeout);
    replace_logs({});
  }
  start_nodes();
  EXPECT_THAT(rebuild_log()->undecided, ElementsAre(HasSubstr("it is complete")));
  const coordinator::RebuiltLog log = *rebuild_log({{"ocean", {2}}});
  EXPECT_THAT(log.undecided, IsEmpty());
  ASSERT_TRUE(install_log(log).is_ok());
  expected_contents[2] = std::string(kChunkCount * kChunkBytes, 2);
  EXPECT_EQ(check_snapshot(), "epoch 2");

  const auto has_name_digest = [&](EpochNumber epoch) {
    const Response info = call_leader(coordinator::parse_text("get_container <container: 1>"));
    return find_name_digest(info->message.container_info(), epoch) != nullptr;
  };
  EXPECT_TRUE(has_name_digest(1));
  EXPECT_FALSE(has_name_digest(2));
  const auto client = make_client();
  ASSERT_TRUE(simulation.run_task(write_epoch(*client, 3, 0, 1)).is_ok());
  simulation.run_for(1s);
  EXPECT_TRUE(has_name_digest(3));
}

TEST_F(RebuildTest, EmptyCommitIsRecordedWhenItReturns) {
  const auto client = make_client();
  const auto container = *simulation.run_task(client->open_container("ocean"));
  const auto writer = *simulation.run_task(container.open_epoch(2, {"run"}));
  const Time start_time = server_nodes[0]->get_time();
  ASSERT_TRUE(simulation.run_task(writer->commit()).is_ok());
  EXPECT_LT(server_nodes[0]->get_time() - start_time, 100ms);
  replace_logs({});
  stop_servers();
  start_nodes();
  EXPECT_EQ(rebuild_log()->snapshot.containers(0).info().highest_committed_epoch(), 2);
}

TEST_F(RebuildTest, ContainerAndNameAreRecordedWhenTheirCallsReturn) {
  const auto cut_power_and_rebuild_log = [this] {
    replace_logs({});
    stop_servers();
    start_nodes();
    EXPECT_THAT(lose_and_rebuild_log(), IsEmpty());
  };
  ASSERT_TRUE(name_snapshot("last").is_ok());
  cut_power_and_rebuild_log();
  EXPECT_EQ(check_snapshot({.name = "last"}), "epoch 1");
  ASSERT_TRUE(create_container("last").is_ok());
  cut_power_and_rebuild_log();
  EXPECT_EQ(create_container("last").code(), ErrorCode::kAlreadyExists);
}

TEST_F(RebuildTest, EmptyEpochBlocksNoReaderWhileOneDomainIsUp) {
  const auto client = make_client();
  const auto container = *simulation.run_task(client->open_container("ocean"));
  const auto writer = *simulation.run_task(container.open_epoch(2, {"run"}));
  for (uint32_t server = 1; server < server_nodes.size(); ++server) stop_server(server);
  writer->finish();
  simulation.run_for(5s);
  EXPECT_EQ(check_snapshot(), "epoch 1");
  start_nodes();
  EXPECT_EQ(simulation.run_task(writer->commit()).status().to_string(), "ok");
}

TEST_F(RebuildTest, EmptyEpochBlocksNoReaderWhileOneDomainCanWrite) {
  using simulation::DiskFailure;
  const auto set_disk_failure = [&](DiskFailure failure) {
    for (const uint32_t server : {1, 2})
      server_nodes[server]->get_disk().get_options().failure = failure;
  };
  const auto client = make_client();
  const auto container = *simulation.run_task(client->open_container("ocean"));
  EpochNumber epoch = 1;
  for (const DiskFailure failure : {DiskFailure::kReadOnly, DiskFailure::kHung}) {
    const auto writer = *simulation.run_task(container.open_epoch(epoch + 1, {"run"}));
    expected_contents[epoch + 1] = expected_contents[1];
    simulation.run_for(20s);
    set_disk_failure(failure);
    writer->finish();
    simulation.run_for(5s);
    EXPECT_EQ(check_snapshot(), fmt::format("epoch {}", epoch));
    set_disk_failure(DiskFailure::kNone);
    EXPECT_EQ(simulation.run_task(writer->commit()).status().to_string(), "ok");
    ++epoch;
  }
}

TEST_F(RebuildTest, PublishedCommitStaysReadableAfterALeaderChange) {
  restart_server_read_only(2);
  ASSERT_TRUE(commit_epoch(2).is_ok());
  stop_server(1);
  simulation.run_for(1s);
  // The reads add log entries, so the later leaders start from a log snapshot.
  for (int restart_count = 0; restart_count < 5; ++restart_count) {
    replace_logs(replace_logs({}));
    start_coordinators();
    ASSERT_EQ(check_snapshot(), "epoch 2");
    EXPECT_TRUE(simulation.run_task(make_client()->list_containers()).is_ok());
  }
}

TEST_F(RebuildTest, CommitStaysReadableIfTheLeaderFailsAsItReturns) {
  restart_server_read_only(2);
  ASSERT_TRUE(commit_epoch(2).is_ok());
  stop_server(1);
  replace_logs(replace_logs({}));
  start_coordinators();
  EXPECT_EQ(check_snapshot(), "epoch 2");
}

TEST_F(RebuildTest, RestartChoiceSurvivesARebuildUnlessItKeepsALaterCommit) {
  {
    wire::Message request;
    request.mutable_update_container()->set_container(1);
    request.mutable_update_container()->mutable_restart_choice()->set_epoch(1);
    request.mutable_update_container()->mutable_restart_choice()->set_omits_lost(true);
    ASSERT_EQ(call_leader(request).status().to_string(), "ok");
    const auto client = make_client();
    const auto container = *simulation.run_task(client->open_container("ocean"));
    ASSERT_TRUE(simulation.run_task(container.take_over({"run"}))->restart_choice);
    const auto writer =
        *simulation.run_task(container.open_epoch(2, {.run_id = "run", .independent = true}));
    ASSERT_TRUE(simulation.run_task(writer->require_key_value("table")).is_ok());
    TaskScope tasks;
    tasks.spawn(writer->commit(), [](const auto& /*result*/) {});
    ASSERT_TRUE(simulation.run_until([&] { return count_commits() == 2; }));
    stop_servers();
    replace_logs({});
  }
  start_nodes();
  const auto get_choice = [](const coordinator::RebuiltLog& log) {
    return coordinator::Container(log.snapshot.containers(0)).get_info().restart_choice();
  };
  const coordinator::RebuiltLog log = *rebuild_log();
  ASSERT_THAT(log.undecided, ElementsAre(HasSubstr("it is complete")));
  EXPECT_EQ(get_choice(log).epoch(), 1);
  EXPECT_FALSE(get_choice(*rebuild_log({{"ocean", {2}}})).has_epoch());
}

TEST_F(RebuildTest, ReadOnlyServersConfirmARecordedEmptyCommit) {
  const auto client = make_client();
  const auto container = *simulation.run_task(client->open_container("ocean"));
  const auto writer = *simulation.run_task(container.open_epoch(2, {"run"}));
  ASSERT_TRUE(simulation.run_task(writer->commit()).is_ok());
  expected_contents[2] = expected_contents[1];
  simulation.run_for(5s);
  stop_servers();
  replace_logs(replace_logs({}));
  for (simulation::SimulatedNode* node : server_nodes) {
    node->get_disk().get_options().failure = simulation::DiskFailure::kMountedReadOnly;
  }
  start_nodes();
  EXPECT_EQ(check_snapshot(), "epoch 2");
}

TEST_F(RebuildTest, ServersWithALaterCommitRefuseALogRebuiltWithoutThem) {
  stop_server(0);
  ASSERT_TRUE(commit_epoch(2).is_ok());
  simulation.run_for(2s);
  replace_logs({});
  stop_servers();
  start_server(0);
  EXPECT_THAT(lose_and_rebuild_log(), ElementsAre(HasSubstr("two members among servers 1, 2")));
  start_nodes();
  EXPECT_THAT(describe_problems(*server_nodes[1]), StartsWith("log_mismatch"));

  EXPECT_THAT(rebuild_log().status().message(), HasSubstr("lacks the commit of epoch 2"));
  stop_server(0);
  EXPECT_THAT(lose_and_rebuild_log(), lists_only_absent_server(0));
  EXPECT_EQ(check_snapshot(), "epoch 2");
}

TEST_F(RebuildTest, RolledBackServerDoesNotProveThatNoCommitIsMissing) {
  stop_server(0);
  const auto image = server_nodes[0]->get_disk().capture_image();
  start_server(0);
  stop_server(2);
  simulation.run_for(2s);
  ASSERT_TRUE(commit_epoch(2).is_ok());
  simulation.run_for(2s);
  replace_logs({});
  stop_servers();
  server_nodes[0]->get_disk().restore_image(image);
  for (const uint32_t server : {0, 2}) start_server(server);
  EXPECT_THAT(lose_and_rebuild_log(), lists_only_absent_server(1));

  // After --force, server 1 keeps the commit, and a rebuild from it alone restores that.
  start_nodes();
  EXPECT_THAT(describe_problems(*server_nodes[1]), StartsWith("log_mismatch"));
  for (const uint32_t server : {0, 2}) {
    stop_server(server);
    server_nodes[server]->get_disk().restore_image({});
  }
  lose_and_rebuild_log();
  start_nodes();
  EXPECT_EQ(check_snapshot(), "epoch 2");
}

TEST_F(RebuildTest, AdmitsAServerWhoseLaterRevisionsOnlyAddedPins) {
  stop_server(0);
  stop_server(1);
  wire::Message request;
  request.mutable_acquire_pin()->set_container(1);
  request.mutable_acquire_pin()->set_pin(7);
  ASSERT_TRUE(call_leader(request).is_ok());
  simulation.run_for(3s);
  replace_logs({});
  stop_server(2);
  start_server(0);
  start_server(1);
  EXPECT_THAT(lose_and_rebuild_log(), lists_only_absent_server(2));
  start_nodes();
  EXPECT_EQ(check_snapshot(), "epoch 1");
}

// Group 0 moves from three servers to the other three, while one of the former is down.
class MovedGroupTest : public RebuildTest {
 protected:
  MovedGroupTest() : RebuildTest(/*server_count=*/7, /*group_count=*/1) {
    former_members_ = list_members();
    stop_server(former_members_[0]);
    EXPECT_EQ(commit_epoch(2).to_string(), "ok");
    for (const uint32_t server : former_members_) {
      wire::Message request;
      request.mutable_set_server_state()->add_servers(server);
      request.mutable_set_server_state()->set_state(wire::ServerEntry::DRAINING);
      EXPECT_TRUE(call_leader(request).is_ok());
    }
    simulation.run_for(60s);
    current_members_ = list_members();
    replace_logs({});
    for (const uint32_t server : current_members_) stop_server(server);
    start_server(former_members_[0]);
  }

  std::vector<uint32_t> former_members_;
  std::vector<uint32_t> current_members_;
};

TEST_F(MovedGroupTest, RebuildDoesNotRestoreTheFormerMembers) {
  EXPECT_THAT(rebuild_log().status().message(), HasSubstr("have moved"));
}

TEST_F(MovedGroupTest, SecondRebuildRestoresTheMembersThatRefusedTheFirst) {
  stop_server(former_members_[1]);
  stop_server(former_members_[2]);
  EXPECT_THAT(lose_and_rebuild_log(), Not(IsEmpty()));
  start_nodes();
  simulation.run_for(10s);
  EXPECT_THAT(lose_and_rebuild_log(), IsEmpty());
  simulation.run_for(30s);
  EXPECT_EQ(check_snapshot(), "epoch 2");
}

class SingleGroupTest : public RebuildTest {
 protected:
  SingleGroupTest() : RebuildTest(/*server_count=*/5, /*group_count=*/1) {}
};

TEST_F(SingleGroupTest, TwoStaleMembersDoNotProveThatNoCommitIsMissing) {
  const std::vector<uint32_t> members = list_members();
  stop_server(members[0]);
  stop_server(members[1]);
  ASSERT_EQ(commit_epoch(2).to_string(), "ok");
  simulation.run_for(5s);
  replace_logs({});
  stop_servers();
  start_server(members[0]);
  start_server(members[1]);
  EXPECT_THAT(rebuild_log()->undecided, Contains(HasSubstr("may have moved")));
}

class WideRebuildTest : public RebuildTest {
 protected:
  WideRebuildTest() : RebuildTest(/*server_count=*/6) {}
};

TEST_F(WideRebuildTest, DoesNotServeAnEpochWhoseDigestsDoNotAddUp) {
  wire::Message request;
  request.mutable_get_cluster_map();
  const wire::GroupEntry group = call_leader(request)->message.cluster_map().groups(0);
  std::map<uint32_t, simulation::DiskImage> images;
  for (const wire::Member& member : group.members()) {
    images[member.server()] = server_nodes[member.server()]->get_disk().capture_image();
  }
  ASSERT_TRUE(commit_epoch(2).is_ok());
  simulation.run_for(2s);
  replace_logs({});
  for (const auto& [server, image] : images) stop_server(server);
  EXPECT_THAT(rebuild_log().status().message(), HasSubstr("groups have no member"));

  for (const auto& [server, image] : images) {
    server_nodes[server]->get_disk().restore_image(image);
    start_server(server);
  }
  EXPECT_THAT(lose_and_rebuild_log(), Contains(HasSubstr("epochs above 1 stay unavailable")));
  EXPECT_THAT(check_snapshot(), Not(StartsWith("epoch ")));
  EXPECT_THAT(check_snapshot(), Not(StartsWith("not_found")));
  EXPECT_EQ(check_snapshot({.name = "spin-up"}), "epoch 1");
}

TEST_F(WideRebuildTest, RefusesToCommitAnIncompleteEpoch) {
  wire::Message request;
  request.mutable_get_cluster_map();
  const wire::GroupEntry group = call_leader(request)->message.cluster_map().groups(0);
  std::map<uint32_t, simulation::DiskImage> images;
  for (const wire::Member& member : group.members()) {
    simulation::SimulatedDisk& disk = server_nodes[member.server()]->get_disk();
    images[member.server()] = disk.capture_image();
    disk.get_options().min_latency = disk.get_options().max_latency = 1h;
  }
  {
    const auto client = make_client();
    TaskScope tasks;
    tasks.spawn(write_epoch(*client, 2, 0, kChunkCount), [](const Status&) {});
    simulation.run_for(100ms);
    replace_logs({});
  }
  for (const auto& [server, image] : images) {
    stop_server(server);
    server_nodes[server]->get_disk().restore_image(image);
    server_nodes[server]->get_disk().get_options() = {};
    start_server(server);
  }
  EXPECT_THAT(rebuild_log({{"ocean", {2}}}).status().message(), HasSubstr("do not add up"));
  EXPECT_THAT(rebuild_log({{"ocean", {3}}}).status().message(), HasSubstr("has no batches"));
  EXPECT_THAT(rebuild_log()->undecided, ElementsAre(HasSubstr("not known to be complete")));
}

// Every node loses power at a random instant just after a commit, the logs are lost, and one
// server is missing.
TEST(RebuildPropertyTest, RestoresEveryCommitThatReturned) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    simulation::Random random(seed);
    const auto server_count = static_cast<uint32_t>(random.generate_between(3, 7));
    TestCluster cluster(server_count, seed);
    const auto lagging_server = static_cast<uint32_t>(random.generate() % server_count);
    ASSERT_TRUE(cluster.create_container("ocean").is_ok());
    std::map<std::string, EpochNumber> named_epochs;
    EpochNumber epoch = 0;
    for (uint64_t remaining_count = random.generate_between(2, 8); remaining_count-- > 0;) {
      if (random.generate() % 8 == 0) cluster.stop_server(lagging_server);
      epoch += random.generate_between(1, 2);
      const uint64_t chunk_count = random.pick_value<uint64_t>({1, 3, TestCluster::kChunkCount});
      const uint64_t first_chunk =
          random.generate_between(0, TestCluster::kChunkCount - chunk_count);
      ASSERT_EQ(cluster.commit_epoch(epoch, first_chunk, chunk_count).to_string(), "ok");
      if (remaining_count < 2 || random.generate() % 2 == 0) continue;
      const std::string name = fmt::format("year-{}", epoch);
      ASSERT_TRUE(cluster.name_snapshot(name).is_ok());
      named_epochs[name] = epoch;
    }
    cluster.simulation.run_for(std::chrono::microseconds(random.generate_between(0, 1500)));
    cluster.replace_logs({});
    cluster.stop_servers();
    for (uint32_t server = 0; server < server_count; ++server) cluster.start_server(server);
    const auto absent_server = static_cast<uint32_t>(random.generate() % server_count);
    cluster.stop_server(absent_server);
    cluster.start_coordinators();

    const coordinator::RebuiltLog log = *cluster.rebuild_log();
    ASSERT_THAT(log.undecided, lists_only_absent_server(absent_server));
    ASSERT_EQ(cluster.install_log(log).to_string(), "ok");
    EXPECT_EQ(cluster.check_snapshot(), fmt::format("epoch {}", epoch));
    cluster.start_nodes();
    EXPECT_EQ(cluster.describe_problems(*cluster.server_nodes[absent_server]), "");
    ASSERT_EQ(cluster.commit_epoch(epoch + 1, 5, 2).to_string(), "ok");
    cluster.simulation.run_for(10s);
    EXPECT_EQ(cluster.check_snapshot(), fmt::format("epoch {}", epoch + 1));
    for (const auto& [name, named_epoch] : named_epochs) {
      EXPECT_EQ(cluster.check_snapshot({.name = name}), fmt::format("epoch {}", named_epoch));
    }
    EXPECT_EQ(get_cluster_status(cluster).degraded_group_count(), 0);
  }
}

// The servers' records then have different versions of the cluster map.
TEST(RebuildPropertyTest, KeepsAllDataWhileReplicasMove) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    simulation::Random random(seed);
    TestCluster cluster(/*server_count=*/6, seed);
    ASSERT_TRUE(cluster.create_container("ocean").is_ok());
    ASSERT_TRUE(cluster.commit_epoch(1).is_ok());
    cluster.stop_server(static_cast<uint32_t>(random.generate_between(0, 5)));
    wire::Message request;
    request.mutable_set_server_state()->set_state(
        random.pick_value({wire::ServerEntry::DRAINING, wire::ServerEntry::REMOVED}));
    ASSERT_TRUE(cluster.call_leader(request).is_ok());
    const EpochNumber last_epoch = random.generate_between(2, 6);
    for (EpochNumber epoch = 2; epoch <= last_epoch; ++epoch) {
      ASSERT_TRUE(cluster.commit_epoch(epoch, 3 * epoch, 4).is_ok());
      cluster.simulation.run_for(std::chrono::milliseconds(random.generate_between(5, 150)));
    }
    cluster.replace_logs({});
    cluster.stop_servers();
    cluster.start_nodes();

    const coordinator::RebuiltLog log = *cluster.rebuild_log();
    EXPECT_THAT(log.undecided, IsEmpty());
    ASSERT_EQ(cluster.install_log(log).to_string(), "ok");
    ASSERT_EQ(cluster.commit_epoch(last_epoch + 1, 0, 2).to_string(), "ok");
    cluster.simulation.run_for(20s);
    for (EpochNumber epoch = last_epoch - 1; epoch <= last_epoch + 1; ++epoch) {
      EXPECT_EQ(cluster.check_snapshot({.epoch = epoch}), fmt::format("epoch {}", epoch));
    }
    const wire::ClusterStatus status = get_cluster_status(cluster);
    EXPECT_EQ(status.degraded_group_count() + status.moving_group_count(), 0);
  }
}

// Server 0 recorded the only group on servers 0 to 2, and server 6 knows of a later map.
TEST(InventoryTest, ServerThatMayBeAnUnknownMemberRefusesTheRebuiltLog) {
  std::vector<wire::Inventory> inventories;
  for (const int server : {0, 6}) {
    inventories.push_back(coordinator::parse_text<wire::Inventory>(
        "server: {0} cluster <revision <log_id: 1 number: 1{0}> map_version: 1{0} server_count: 7 "
        "group_count: 1 {1}>",
        server,
        server == 0 ? "groups <entry <members <> members <server: 1> members <server: 2>>>" : ""));
  }
  const auto log = coordinator::rebuild_log(inventories, std::vector<wire::ServerEntry>(7), {}, 1);
  const coordinator::Lineage lineage(log->snapshot.lineage());
  const auto is_admitted = [&](int server, int revision) {
    return lineage
        .check_registration(coordinator::parse_text<wire::RegisterServerRequest>(
            "server: {} revision <log_id: 1 number: {}>", server, revision))
        .is_ok();
  };
  EXPECT_TRUE(is_admitted(1, 16));
  EXPECT_TRUE(is_admitted(3, 10));
  EXPECT_FALSE(is_admitted(3, 16));
}

TEST(InventoryTest, GroupOrMemberOutsideTheClusterIsAnError) {
  for (const auto& [group_id, member] : {std::pair(1, 0), std::pair(0, 3)}) {
    wire::Inventory inventory;
    wire::ClusterRecord& record = *inventory.mutable_cluster();
    record.mutable_revision()->set_log_id(1);
    record.set_server_count(3);
    record.set_group_count(1);
    wire::ClusterMapDelta::Group& group = *record.add_groups();
    group.set_id(group_id);
    group.mutable_entry()->add_members()->set_server(member);
    const auto log =
        coordinator::rebuild_log({inventory}, std::vector<wire::ServerEntry>(3), {}, 1);
    EXPECT_EQ(log.status().code(), ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace epochstore::log_loss
