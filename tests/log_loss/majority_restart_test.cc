// Two of three coordinators resume without the third, with the witnesses as their evidence.
#include <gtest/gtest-spi.h>

#include "coordinator/state/witness_set.h"
#include "log_loss/majority_restart_fixture.h"

namespace epochstore::log_loss {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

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
TEST_F(MajorityRestartTest, LostPinIsHeldAndItsWitnessesRejoin) {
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
  EXPECT_EQ(server_nodes[0]->get_stop_error().to_string(), "ok");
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

// Rack 0 installs a commit of epoch 2 that the log then loses. Afterwards it reaches clients and
// servers, but no coordinator.
class LostCommitTest : public MajorityRestartTest {
 protected:
  void install_unpublished_commit() {
    const double commit_count = count_commits();
    const auto writer = make_client();
    TaskScope tasks;
    tasks.spawn(write_epoch(*writer, 2, 0, kChunkCount),
                [](const Status& status) { ADD_FAILURE() << status.to_string(); });
    ASSERT_TRUE(simulation.run_until([&] { return count_commits() > commit_count; }));
    for (const uint32_t rack : {1, 2, 3}) set_rack_running(rack, false);
    simulation.run_for(500ms);
    block_coordinator_links();
  }

  // Rack 0 frees epoch 1 after a deletion of its named snapshot, which the log then loses.
  void lose_snapshot_deletion() {
    ASSERT_EQ(name_snapshot("spinup").to_string(), "ok");
    for (const EpochNumber epoch : {2, 3, 4}) ASSERT_EQ(commit_epoch(epoch).to_string(), "ok");
    simulation.run_for(2s);
    const Images backup = copy_logs();
    const auto client = make_client();
    const auto container = simulation.run_task(client->open_container("ocean"));
    for (const uint32_t rack : {1, 2, 3}) set_rack_running(rack, false);
    ASSERT_EQ(simulation.run_task(container->delete_named_snapshot("spinup")).to_string(), "ok");
    simulation.run_for(5s);
    block_coordinator_links();
    replace_logs(backup);
    start_nodes();
    ASSERT_EQ(commit_epoch(5, /*first_chunk=*/0, /*chunk_count=*/0).to_string(), "ok");
  }

  void block_coordinator_links() {
    for (const uint32_t server : {0, 4, 8}) {
      for (const auto* coordinator : coordinator_nodes) {
        simulation.get_network().block_link(server_nodes[server]->get_host(),
                                            coordinator->get_host());
        simulation.get_network().block_link(coordinator->get_host(),
                                            server_nodes[server]->get_host());
      }
    }
  }

  void expect_contents_of_reused_epoch() {
    ASSERT_EQ(check_snapshot(), "epoch 1");
    // A write to a group that still has batches of the lost commit would abort the epoch.
    const auto client = make_client();
    const auto container = simulation.run_task(client->open_container("ocean"));
    const auto writer = simulation.run_task(container->open_epoch(2, {.run_id = "run"}));
    ASSERT_EQ(simulation.run_task((*writer)->commit()).status().to_string(), "ok");

    // The reader's first requests can be answered only by rack 0.
    const auto snapshot = simulation.run_task(container->acquire_snapshot({}));
    const auto array = simulation.run_task((*snapshot)->open_array("temperature"));
    ASSERT_EQ((*snapshot)->get_epoch(), 2);
    std::string bytes(kChunkCount * kChunkBytes, '?');
    const Selection selection = Hyperslab{{0}, {bytes.size()}};
    const MutableMemoryView target{bytes.data(), bytes.size()};
    std::optional<Status> status;
    TaskScope tasks;
    for (const uint32_t rack : {1, 2, 3}) set_rack_running(rack, false);
    tasks.spawn((*snapshot)->read(*array, selection, target),
                [&](const Status& result) { status = result; });
    simulation.run_for(3s);
    for (const uint32_t rack : {1, 2, 3}) set_rack_running(rack, true);
    ASSERT_TRUE(simulation.run_until([&] { return status.has_value(); }));
    EXPECT_EQ(status.value_or(Status()).to_string(), "ok");
    EXPECT_TRUE(bytes == expected_contents[1]) << "epoch 2 has the lost commit's contents";
    for (const uint32_t server : {0, 4, 8}) {
      EXPECT_EQ(verify_view(server, "epoch: 2").status().code(), ErrorCode::kUnavailable);
    }
  }

  Response verify_view(uint32_t server, std::string_view view, uint32_t group = 0) {
    return call_node(*server_nodes[server],
                     parse_text("verify <view <container: 1 {}> group: {}>", view, group));
  }

  void erase_rack(uint32_t rack) {
    set_rack_running(rack, false);
    for (uint32_t server = rack; server < server_nodes.size(); server += 4) {
      server_nodes[server]->get_disk().restore_image({});
    }
    set_rack_running(rack, true);
  }

  std::vector<std::string> list_view_digests(uint32_t rack, std::string_view view) {
    std::vector<std::string> digests;
    for (uint32_t server = rack; server < server_nodes.size(); server += 4) {
      for (uint32_t group = 0; group < definition.group_count; ++group) {
        const Response response = verify_view(server, view, group);
        if (!response.is_ok()) continue;  // The server is no member of the group.
        digests.push_back(response->message.verify_response().view_digest().ShortDebugString());
      }
    }
    return digests;
  }
};

TEST_F(LostCommitTest, ReaderGetsTheReusedEpochAfterAMajorityRestart) {
  begin_lost_entries();
  install_unpublished_commit();
  end_lost_entries();
  for (const uint32_t rack : {1, 2, 3}) set_rack_running(rack, true);
  start_majority();
  expect_contents_of_reused_epoch();
}

TEST_F(LostCommitTest, ReaderGetsTheReusedEpochAfterARestore) {
  const Images backup = copy_logs();
  install_unpublished_commit();
  replace_logs(backup);
  start_nodes();
  simulation.run_for(10s);
  expect_contents_of_reused_epoch();
}

TEST_F(LostCommitTest, PeerCopiesNoUnpublishedCommit) {
  install_unpublished_commit();
  uint32_t group = 0;
  while (!verify_view(0, "epoch: 1", group).is_ok()) ASSERT_LT(++group, definition.group_count);
  wire::Message plain_read =
      parse_text("read_fragments <container: 1 group: {} plain_read <epoch: 2>>", group);
  plain_read.mutable_read_fragments()->mutable_plain_read()->set_region(encode_region({{0, 1}}));
  for (const wire::Message& request :
       {parse_text("open_transfer <container: 1 group: {}>", group), plain_read}) {
    EXPECT_THAT(call_node(*server_nodes[0], request).status().to_string(),
                HasSubstr("has not seen the publication of epoch 2"));
  }
}

// Writers look up the catalog with is_lower_bound.
TEST_F(LostCommitTest, LowerBoundReadGetsThePublishedEpoch) {
  const auto expected_digests = list_view_digests(/*rack=*/0, "epoch: 1");
  ASSERT_FALSE(expected_digests.empty());
  install_unpublished_commit();
  EXPECT_EQ(list_view_digests(/*rack=*/0, "epoch: 1 is_lower_bound: true"), expected_digests);
}

TEST_F(LostCommitTest, ServerDoesNotReportALostReleaseToReaders) {
  ASSERT_NO_FATAL_FAILURE(lose_snapshot_deletion());
  EXPECT_EQ(verify_view(0, "epoch: 1").status().code(), ErrorCode::kUnavailable);
  EXPECT_EQ(check_snapshot({.epoch = 1}), "epoch 1");
}

TEST_F(LostCommitTest, ServerThatResumesFromAPauseReportsNoRelease) {
  for (const EpochNumber epoch : {2, 3}) ASSERT_EQ(commit_epoch(epoch).to_string(), "ok");
  simulation.run_for(2s);
  ASSERT_EQ(verify_view(0, "epoch: 1").status().code(), ErrorCode::kSnapshotReleased);
  block_coordinator_links();
  server_nodes[0]->pause();
  simulation.run_for(10s);
  server_nodes[0]->resume();
  EXPECT_EQ(verify_view(0, "epoch: 1").status().code(), ErrorCode::kUnavailable);
}

TEST_F(LostCommitTest, ServerInstallsNoTransferThatLacksARetainedEpoch) {
  const auto expected_digests = list_view_digests(/*rack=*/1, "epoch: 1");
  ASSERT_FALSE(expected_digests.empty());
  ASSERT_NO_FATAL_FAILURE(lose_snapshot_deletion());

  // Rack 1 restarts on empty disks, and rack 0 is its only source.
  for (const uint32_t rack : {2, 3}) set_rack_running(rack, false);
  erase_rack(1);
  simulation.run_for(10s);
  start_nodes();
  simulation.run_for(20s);
  EXPECT_EQ(list_view_digests(/*rack=*/1, "epoch: 1"), expected_digests);
  set_rack_running(0, false);
  EXPECT_EQ(check_snapshot({.epoch = 1}), "epoch 1");
}

// The log that replaced the lost entries is lost too, and is rebuilt while rack 0 has them.
class LostCommitRebuildTest : public LostCommitTest {
 protected:
  // Each of `leadership_count` further leaders commits one epoch, from 4 on.
  void reuse_epoch_after_restore(uint32_t leadership_count = 0) {
    const Images backup = copy_logs();
    install_unpublished_commit();
    set_rack_running(0, false);
    simulation.get_network().unblock_all_links();
    replace_logs(backup);
    for (const uint32_t rack : {1, 2, 3}) set_rack_running(rack, true);
    start_coordinators();
    simulation.run_for(10s);
    const auto client = make_client();
    const auto container = simulation.run_task(client->open_container("ocean"));
    const auto writer = simulation.run_task(container->open_epoch(2, {.run_id = "run"}));
    ASSERT_EQ(simulation.run_task((*writer)->commit()).status().to_string(), "ok");
    ASSERT_EQ(commit_epoch(3, 0, /*chunk_count=*/1).to_string(), "ok");
    for (uint32_t index = 0; index < leadership_count; ++index) {
      stop_coordinators();
      start_coordinators();
      ASSERT_EQ(commit_epoch(4 + index, 0, /*chunk_count=*/1).to_string(), "ok");
    }
    simulation.run_for(2s);
    replace_logs({});
    start_coordinators();
  }

  // The servers of rack 0 may also refuse to answer.
  void expect_equal_replicas(EpochNumber epoch = 3) {
    simulation.run_for(10s);
    std::vector<size_t> digest_counts;  // By group.
    for (uint32_t group = 0; group < definition.group_count; ++group) {
      std::set<std::string> digests;
      for (uint32_t server = 0; server < server_nodes.size(); ++server) {
        const Response response = verify_view(server, fmt::format("epoch: {}", epoch), group);
        if (!response.is_ok()) continue;
        digests.insert(response->message.verify_response().view_digest().ShortDebugString());
      }
      digest_counts.push_back(digests.size());
    }
    EXPECT_THAT(digest_counts, testing::Each(1));
  }
};

TEST_F(LostCommitRebuildTest, ServerThatAnswersTheRebuildServesNoLostCommit) {
  ASSERT_NO_FATAL_FAILURE(reuse_epoch_after_restore());
  set_rack_running(0, true);
  EXPECT_THAT(rebuild_log().status().to_string(),
              testing::AllOf(StartsWith("conflict"), HasSubstr("servers 0, 4, 8 (3 witnesses)"),
                             HasSubstr("servers 1, 2, 3, 5, 6, 7, 9, 10, 11")));
  erase_rack(0);
  const Result<coordinator::RebuiltLog> log = rebuild_log();
  EXPECT_THAT(log->undecided, testing::IsEmpty());
  ASSERT_EQ(install_log(*log).to_string(), "ok");
  expect_equal_replicas();
  EXPECT_EQ(check_snapshot(), "epoch 3");
}

TEST_F(LostCommitRebuildTest, ServerThatReturnsAfterTheRebuildServesNoLostCommit) {
  ASSERT_NO_FATAL_FAILURE(reuse_epoch_after_restore());
  ASSERT_EQ(install_log(*rebuild_log()).to_string(), "ok");
  set_rack_running(0, true);
  expect_equal_replicas();
  EXPECT_THAT(describe_problems(*server_nodes[0]), StartsWith("log_mismatch"));
  erase_rack(0);
  expect_equal_replicas();
  EXPECT_EQ(check_snapshot(), "epoch 3");
}

TEST_F(LostCommitRebuildTest, ServerThatMissed63LeadershipsServesNoLostCommit) {
  ASSERT_NO_FATAL_FAILURE(reuse_epoch_after_restore(/*leadership_count=*/62));
  ASSERT_EQ(install_log(*rebuild_log()).to_string(), "ok");
  set_rack_running(0, true);
  expect_equal_replicas(/*epoch=*/65);
}

TEST_F(LostCommitRebuildTest, ServerThatMissed65LeadershipsServesNoLostCommit) {
  ASSERT_NO_FATAL_FAILURE(reuse_epoch_after_restore(/*leadership_count=*/64));
  ASSERT_EQ(install_log(*rebuild_log()).to_string(), "ok");
  set_rack_running(0, true);
  expect_equal_replicas(/*epoch=*/67);
  EXPECT_THAT(describe_problems(*server_nodes[0]), StartsWith("log_mismatch"));

  replace_logs({});
  start_coordinators();
  EXPECT_THAT(rebuild_log()->undecided, testing::ElementsAre(StartsWith("servers 0, 4, 8 have")));
}

TEST_F(LostCommitRebuildTest, ServersThatMissed65LeadershipsStopNoCommit) {
  ASSERT_NO_FATAL_FAILURE(reuse_epoch_after_restore(/*leadership_count=*/64));
  ASSERT_EQ(install_log(*rebuild_log()).to_string(), "ok");
  set_rack_running(0, true);
  simulation.run_for(10s);
  EXPECT_THAT(describe_problems(*server_nodes[0]), HasSubstr("too many leader changes"));
  EXPECT_EQ(commit_epoch(200'000).to_string(), "ok");
  EXPECT_EQ(check_snapshot(), "epoch 200000");
}

TEST_F(LostCommitRebuildTest, ServerThatAForcedRebuildAdmitsServesNoLostCommit) {
  ASSERT_NO_FATAL_FAILURE(reuse_epoch_after_restore(/*leadership_count=*/64));
  set_rack_running(0, true);
  const Result<coordinator::RebuiltLog> log = rebuild_log();
  ASSERT_THAT(log->undecided, testing::ElementsAre(StartsWith("servers 0, 4, 8 have")));
  ASSERT_EQ(install_log(*log).to_string(), "ok");
  expect_equal_replicas(/*epoch=*/67);
  EXPECT_FALSE(list_view_digests(/*rack=*/0, "epoch: 67").empty());
  EXPECT_EQ(check_snapshot(), "epoch 67");
}

TEST_F(LostCommitRebuildTest, RebuildTakesNoHistoryFromAnUnverifiedRecordThatTheTotalContradicts) {
  ASSERT_NO_FATAL_FAILURE(reuse_epoch_after_restore(/*leadership_count=*/64));
  set_rack_running(0, true);
  for (const uint32_t rack : {1, 2}) set_rack_running(rack, false);
  EXPECT_THAT(rebuild_log().status().message(), HasSubstr("that a restore of the log has lost"));
}

TEST_F(LostCommitRebuildTest, ForcedRebuildAdmitsIntactServersThatMissed65Leaderships) {
  set_rack_running(0, false);
  for (EpochNumber epoch = 2; epoch <= 66; ++epoch) {
    stop_coordinators();
    start_coordinators();
    ASSERT_EQ(commit_epoch(epoch, 0, /*chunk_count=*/1).to_string(), "ok");
  }
  replace_logs({});
  start_nodes();
  const Result<coordinator::RebuiltLog> log = rebuild_log();
  EXPECT_THAT(log->undecided, testing::ElementsAre(StartsWith("servers 0, 4, 8 have")));
  ASSERT_EQ(install_log(*log).to_string(), "ok");
  expect_equal_replicas(/*epoch=*/66);
  EXPECT_EQ(describe_problems(*server_nodes[0]), "");
  EXPECT_EQ(check_snapshot(), "epoch 66");

  replace_logs({});
  start_coordinators();
  EXPECT_THAT(rebuild_log()->undecided, testing::IsEmpty());
}

// A record lists only the last 16 ranges of commits, and each gap in the numbers starts one.
TEST_F(LostCommitRebuildTest, SecondRebuildAdmitsNoCommitThatTheFirstAborted) {
  install_unpublished_commit();
  set_rack_running(0, false);
  simulation.get_network().unblock_all_links();
  replace_logs({});
  for (const uint32_t rack : {1, 2, 3}) set_rack_running(rack, true);
  start_coordinators();
  ASSERT_EQ(install_log(*rebuild_log()).to_string(), "ok");
  simulation.run_for(10s);
  EpochNumber epoch = 200'000;
  for (int count = 0; count < 16; ++count) {
    ASSERT_EQ(commit_epoch(epoch += 10, 0, /*chunk_count=*/1).to_string(), "ok");
  }
  set_rack_running(0, true);
  simulation.run_for(10s);
  ASSERT_THAT(describe_problems(*server_nodes[0]), StartsWith("log_mismatch"));

  replace_logs({});
  start_coordinators();
  EXPECT_THAT(rebuild_log().status().message(), HasSubstr("lacks the commit of epoch 2"));
  erase_rack(0);
  const Result<coordinator::RebuiltLog> log = rebuild_log();
  EXPECT_THAT(log->undecided, testing::IsEmpty());
  ASSERT_EQ(install_log(*log).to_string(), "ok");
  expect_equal_replicas(epoch);
}

TEST_F(LostCommitRebuildTest, RebuildCommitsNoEpochThatARestoredLogReportedAsAborted) {
  const Images backup = copy_logs();
  const double commit_count = count_commits();
  const auto writer = make_client();
  std::optional<Status> outcome;
  TaskScope tasks;
  tasks.spawn(write_epoch(*writer, 2, 0, kChunkCount),
              [&](const Status& status) { outcome = status; });
  ASSERT_TRUE(simulation.run_until([&] { return count_commits() > commit_count; }));
  for (const uint32_t rack : {1, 2, 3}) set_rack_running(rack, false);
  simulation.run_for(500ms);
  set_rack_running(0, false);
  replace_logs(backup);
  for (const uint32_t rack : {1, 2, 3}) set_rack_running(rack, true);
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) start_coordinator(index);
  ASSERT_TRUE(simulation.run_until([&] { return outcome.has_value(); }));
  ASSERT_THAT(outcome.value_or(Status()).to_string(), StartsWith("epoch_aborted"));

  stop_servers();
  replace_logs({});
  start_nodes();
  EXPECT_THAT(rebuild_log().status().to_string(), HasSubstr("two histories"));
}

// See journal/bugs/coordinators/read-only-coordinator-cannot-start.md.
TEST_F(MajorityRestartTest, KnownIssueCoordinatorStartsOnAReadOnlyDisk) {
  stop_coordinator(2);
  simulation::SimulatedNode& node = *coordinator_nodes[2];
  node.restart();
  node.get_disk().get_options().failure = simulation::DiskFailure::kMountedReadOnly;
  const auto coordinator = simulation.run_task(coordinator::Coordinator::start(
      node, node.get_disk(),
      {.cluster = definition, .index = 2, .listen_address = node.get_name()}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(coordinator.status().to_string(), "ok"), "io_error");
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
