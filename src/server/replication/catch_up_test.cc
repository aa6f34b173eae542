#include <rapidcheck.h>

#include "server_fixture/server_fixture.h"
#include "storage/store.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

uint64_t get_data_bytes(simulation::SimulatedNode& node) {
  return node.get_disk().get_used_bytes() - storage::kReserveFileBytes;
}

class CatchUpTest : public ServerFixture {
 protected:
  static std::string make_value(size_t index) {
    return std::string(10'000, static_cast<char>('a' + index % 26));
  }

  // Commits an epoch that takes dozens of transfer parts.
  void commit_large_epoch(EpochNumber epoch, const ServerList& servers) {
    for (size_t index = 0; index < kKeyCount; ++index) {
      write_to_servers(servers, make_put(epoch, std::to_string(index), make_value(index)));
    }
    commit_put(epoch, "key", "value", servers);
  }

  void expect_large_epoch(uint32_t server, EpochNumber epoch) {
    for (size_t index = 0; index < kKeyCount; ++index) {
      EXPECT_TRUE(read_value(server, epoch, std::to_string(index)) == make_value(index)) << index;
    }
  }

  void set_disk_latency(const ServerList& servers, Duration latency) {
    for (const uint32_t server : servers) {
      auto& disk_options = get_node(server).get_disk().get_options();
      disk_options.min_latency = disk_options.max_latency = latency;
    }
  }

  static constexpr size_t kKeyCount = 60;
};

TEST_F(CatchUpTest, InstallsWithoutATransferWhenOnlyTheSealWasMissed) {
  write_to_servers(kMembers, make_put(1, "key", "value"));
  commit_epoch(1);
  ASSERT_TRUE(wait_for_install(2, 1));
  EXPECT_EQ(read_value(2, 1, "key"), "value");
  EXPECT_EQ(get_metric(2, "transferred_bytes_total"), 0);
}

TEST_F(CatchUpTest, FetchesOnlyTheMissingBatchOfAPartialEpoch) {
  commit_put(1, "old", "value");
  write_to_servers(kMembers, make_put(2, "first", "1"));
  commit_put(2, "second", "2", {0, 1});
  ASSERT_TRUE(wait_for_install(2, 2));
  EXPECT_EQ(read_value(2, 2, "first") + read_value(2, 2, "second"), "12");
  EXPECT_EQ(get_metric(2, "repaired_batches_total"), 1);
  EXPECT_EQ(get_metric(2, "transferred_bytes_total"), 0);
}

TEST_F(CatchUpTest, FetchesAllGroupsAndEpochsInOneStreamPerSource) {
  crash_server(2);
  for (EpochNumber epoch = 1; epoch <= 3; ++epoch) {
    for (uint32_t index = 0; index < 4; ++index) {
      write_to_servers({0, 1},
                       make_put(epoch, fmt::format("{}-{}", epoch, index), "value", index / 2));
    }
    commit_put(epoch, "key", "value", {0, 1});
  }
  auto& network_options = simulation.get_network().get_options();
  network_options.min_latency = network_options.max_latency;
  start_server(2);
  ASSERT_TRUE(wait_for_install(2, 3, 0) && wait_for_install(2, 3, 1));
  EXPECT_EQ(get_metric(2, "repaired_batches_total"), 15);
  EXPECT_EQ(get_metric(2, "batch_streams_total"), 2);
  EXPECT_EQ(read_value(2, 3, "1-3", 1), "value");
}

TEST_F(CatchUpTest, FetchContinuesAtTheOtherSourceAndKeepsWhatItHas) {
  commit_large_epoch(1, {0, 1});
  ASSERT_TRUE(wait_for_metric(2, "repaired_batches_total"));
  crash_server(0);
  ASSERT_TRUE(wait_for_install(2, 1));
  EXPECT_EQ(get_metric(2, "repaired_batches_total"), kKeyCount + 1);
  EXPECT_EQ(get_metric(2, "transferred_bytes_total"), 0);
  expect_large_epoch(2, 1);
}

// The source answers pings and probes, and nobody suspects it.
TEST_F(CatchUpTest, OtherSourceSuppliesTheShareOfASourceWhoseDiskHangs) {
  get_node(2).pause();
  commit_large_epoch(1, {0, 1});
  ASSERT_TRUE(wait_for_install(0, 1));
  get_node(0).get_disk().get_options().failure = simulation::DiskFailure::kHung;
  get_node(2).resume();
  simulation.run_for(2 * settings.lag_timeout);
  EXPECT_EQ(get_metric(2, "repaired_batches_total"), kKeyCount + 1);
  expect_large_epoch(2, 1);
}

TEST_F(CatchUpTest, PartialEpochIsReplacedByATransferIfNoSourceHasItsBatches) {
  commit_put(1, "old", "value");
  write_to_servers(kMembers, make_put(2, "first", "1"));
  get_node(2).pause();
  commit_put(2, "second", "2", {0, 1});
  for (const uint32_t source : {0, 1}) {
    crash_server(source);
    start_server(source);
  }
  get_node(2).resume();
  ASSERT_TRUE(wait_for_install(2, 2));
  EXPECT_EQ(read_value(2, 2, "first") + read_value(2, 2, "second"), "12");
  simulation.run_for(100ms);
  EXPECT_EQ(get_metric(2, "incremental_transfers_total"), 1);
}

TEST_F(CatchUpTest, ManySmallTransfersRunConcurrently) {
  constexpr uint32_t kManyGroupCount = 128;
  constexpr auto kRoundTripTime = 40ms;
  for (uint32_t group = kGroupCount; group < kManyGroupCount; ++group) {
    coordinator.state.mutable_map()->add_groups();
    get_container().add_groups()->set_group(group);
  }
  get_container().mutable_info()->mutable_layout()->set_group_count(kManyGroupCount);
  set_members(kMembers);
  crash_server(2);
  for (uint32_t group = 0; group < kManyGroupCount; ++group) {
    write_to_servers({0, 1}, make_put(1, "other", "value", group));
  }
  commit_put(1, "key", "value", {0, 1});
  drop_digests();
  auto& network_options = simulation.get_network().get_options();
  network_options.min_latency = network_options.max_latency = kRoundTripTime / 2;
  start_server(2);
  ASSERT_TRUE(wait_for_metric(2, "full_transfers_total"));
  const Time start_time = get_node(2).get_time();
  ASSERT_TRUE(simulation.run_until(
      [&] { return get_metric(2, "full_transfers_total") == kManyGroupCount; }, kTimeout));
  // Each transfer takes at least two round trips, so four at a time would need 62 more.
  EXPECT_LT((get_node(2).get_time() - start_time) / kRoundTripTime, 31);
  EXPECT_EQ(read_value(2, 1, "other", kManyGroupCount - 1), "value");
}

TEST_F(CatchUpTest, AbortedBatchesOnAnOldDiskNeverBecomeVisible) {
  commit_put(1, "key", "first");
  write_to_servers(kMembers, make_put(2, "aborted", "value"));
  seal_epoch(2);
  ASSERT_TRUE(wait_for_certificate(2, 2));
  const simulation::DiskImage old_image = get_node(2).get_disk().capture_image();
  get_container().clear_seals();
  commit_put(3, "key", "third");
  EXPECT_EQ(read_value(2, 3, "aborted"), "<not_found>");
  drop_digests();

  crash_server(2);
  get_node(2).get_disk().restore_image(old_image);
  start_server(2);
  ASSERT_TRUE(wait_for_install(2, 3));
  EXPECT_EQ(read_value(2, 3, "aborted"), "<not_found>");
  EXPECT_EQ(read_value(2, 3, "key"), "third");
}

TEST_F(CatchUpTest, AbortFreesTheBatches) {
  write_to_servers({0}, make_put(1, "key", std::string(100'000, 'x')));
  simulation.run_for(1s);
  ASSERT_GT(get_data_bytes(get_node(0)), 50'000);
  auto& aborted = *get_container().add_aborted_epochs();
  aborted.set_first(1);
  aborted.set_last(1);
  publish_state();
  simulation.run_for(5s);
  EXPECT_LT(get_data_bytes(get_node(0)), 50'000);
}

TEST_F(CatchUpTest, DeletedKeyDoesNotReappearOnAReplicaBehindTheTombstoneHorizon) {
  commit_large_epoch(1, kMembers);
  crash_server(2);
  for (size_t index = 0; index < kKeyCount; ++index) {
    write_to_servers({0, 1}, make_put(2, std::to_string(index), std::nullopt));
  }
  commit_put(2, "other", "value", {0, 1});
  simulation.run_for(60s);
  commit_put(3, "other", "new", {0, 1});
  drop_digests();
  simulation.run_for(60s);
  start_server(2);
  ASSERT_TRUE(wait_for_install(2, 3));
  EXPECT_EQ(read_value(2, 3, "0"), "<not_found>");
  EXPECT_EQ(read_value(2, 3, "key"), "value");
  EXPECT_EQ(get_metric(2, "full_transfers_total"), 1);
}

TEST_F(CatchUpTest, TransferWaitsForTheSourcesLogIndex) {
  for (const uint32_t peer : {0, 1}) {
    simulation.get_network().block_link(get_node(2).get_host(), get_node(peer).get_host());
  }
  commit_put(1, "key", "first", {0, 1});
  // Server 2 still believes that epoch 1 is retained when its peers merge it away.
  coordinator.lagging_servers = {2};
  commit_put(2, "key", "second", {0, 1});
  drop_digests();
  simulation.run_for(60s);
  simulation.get_network().unblock_all_links();
  simulation.run_for(10s);
  EXPECT_EQ(read_value(2, 1, "key"), "<unavailable>");
  EXPECT_GT(get_metric(2, "transfers_waiting_for_directive_total"), 0);

  coordinator.lagging_servers.clear();
  publish_state();
  ASSERT_TRUE(wait_for_install(2, 2));
  EXPECT_EQ(read_value(2, 1, "key"), "<snapshot_released>");
  EXPECT_EQ(read_value(2, 2, "key"), "second");
}

TEST_F(CatchUpTest, InterruptedTransferStartsAgainFromAnotherSource) {
  commit_large_epoch(1, kMembers);
  drop_digests();
  const uint64_t initial_read_bytes = get_node(0).get_disk().get_read_bytes();
  set_members({0, 1, 3});
  ASSERT_TRUE(wait_for_metric(3, "transferred_bytes_total"));
  crash_server(get_node(0).get_disk().get_read_bytes() > initial_read_bytes ? 0 : 1);
  EXPECT_EQ(read_value(3, 1, "0"), "<unavailable>");
  ASSERT_TRUE(wait_for_install(3, 1));
  EXPECT_GT(get_metric(3, "failed_transfers_total"), 0);
  expect_large_epoch(3, 1);
}

TEST_F(CatchUpTest, DamagedReplicaKeepsItsDataUntilAFullCopyReplacesIt) {
  commit_large_epoch(1, kMembers);
  for (const uint32_t peer : {0, 1}) crash_server(peer);
  corrupt_value(2, make_value(25));
  EXPECT_EQ(read_value(2, 1, "25"), "<corruption>");
  ASSERT_TRUE(wait_for_install(2, 0));
  simulation.run_for(10s);
  EXPECT_TRUE(read_value(2, 1, "0") == make_value(0));
  start_server(0);
  ASSERT_TRUE(wait_for_install(2, 1));
  expect_large_epoch(2, 1);
}

TEST_F(CatchUpTest, PauseDuringASalvageDoesNotPostponeTheNextOne) {
  commit_large_epoch(1, kMembers);
  for (const uint32_t server : kMembers) corrupt_value(server, make_value(20 + server));
  EXPECT_EQ(read_value(2, 1, "22"), "<corruption>");
  ASSERT_TRUE(wait_for_metric(2, "salvaged_bytes_total"));
  get_node(2).pause();
  simulation.run_for(kTimeout);
  get_node(2).resume();
  ASSERT_TRUE(wait_for_metric(2, "full_transfers_total"));
  expect_large_epoch(2, 1);
}

TEST_F(CatchUpTest, SalvageThatFailsIsReportedUntilItsCauseEnds) {
  commit_large_epoch(1, kMembers);
  for (const uint32_t server : kMembers) corrupt_value(server, make_value(20 + server));
  auto& disk = get_node(2).get_disk();
  const uint64_t capacity_bytes =
      std::exchange(disk.get_options().capacity_bytes, disk.get_used_bytes() + 100'000);
  EXPECT_EQ(read_value(2, 1, "22"), "<corruption>");
  const auto get_repair_error = [&] {
    const auto& exceptions = coordinator.records[2].container.value().groups();
    return exceptions.empty() ? "" : exceptions[0].repair_error();
  };
  EXPECT_TRUE(
      simulation.run_until([&] { return get_repair_error().starts_with("no_space"); }, kTimeout));
  disk.get_options().capacity_bytes = capacity_bytes;
  EXPECT_TRUE(simulation.run_until([&] { return get_repair_error().empty(); }, kTimeout));
  ASSERT_TRUE(wait_for_install(2, 1));
  expect_large_epoch(2, 1);
}

TEST_F(CatchUpTest, ShortLagTimeoutDoesNotFailTransfersFromSlowDisks) {
  commit_large_epoch(1, kMembers);
  simulation.run_for(2s);
  settings.lag_timeout = 20ms;
  for (uint32_t server = 0; server < kServerCount; ++server) {
    crash_server(server);
    start_server(server);
  }
  set_disk_latency(kMembers, 250ms);
  set_members({0, 1, 3});
  ASSERT_TRUE(wait_for_install(3, 1));
  expect_large_epoch(3, 1);
}

TEST_F(CatchUpTest, CommitsDuringAFullCopyDoNotRestartIt) {
  commit_large_epoch(1, kMembers);
  corrupt_value(2, make_value(25));
  EXPECT_EQ(read_value(2, 1, "25"), "<corruption>");
  ASSERT_TRUE(wait_for_metric(2, "transferred_bytes_total"));
  write_to_servers(kMembers, make_put(2, "key", "second"));
  commit_epoch(2);
  ASSERT_TRUE(wait_for_install(2, 2));
  EXPECT_EQ(get_metric(2, "failed_transfers_total"), 0);
  expect_large_epoch(2, 2);
}

TEST_F(CatchUpTest, DuplicatedRequestsSkipNoPartOfATransfer) {
  commit_large_epoch(1, kMembers);
  drop_digests();
  simulation.get_network().get_options().duplication_probability = 0.5;
  set_members({0, 1, 3});
  ASSERT_TRUE(wait_for_install(3, 1));
  expect_large_epoch(3, 1);
}

TEST_F(CatchUpTest, DuplicatedRequestsSkipNoPartOfABatchStream) {
  commit_large_epoch(1, kMembers);
  simulation.get_network().get_options().duplication_probability = 0.5;
  set_members({0, 1, 3});
  ASSERT_TRUE(wait_for_install(3, 1));
  expect_large_epoch(3, 1);
}

TEST_F(CatchUpTest, DropsDataOnlyWhenRemovedOrDeleted) {
  commit_large_epoch(1, kMembers);
  const auto has_data = [&](uint32_t server) {
    simulation.run_for(5s);
    return get_data_bytes(get_node(server)) > 100'000;
  };
  coordinator.state.mutable_map()->mutable_servers(2)->set_state(wire::ServerEntry::DRAINING);
  set_members({0, 1, 2, 3});
  ASSERT_TRUE(wait_for_install(3, 1));
  EXPECT_TRUE(has_data(2));
  set_members({0, 1, 3});
  EXPECT_FALSE(has_data(2));
  EXPECT_EQ(read_value(2, 1, "key"), "<unavailable>");
  coordinator.state.clear_containers();
  publish_state();
  EXPECT_FALSE(has_data(0));
}

TEST_F(CatchUpTest, RemovalDuringATransferLeavesNoData) {
  commit_large_epoch(1, kMembers);
  drop_digests();
  set_members({0, 1, 2, 3});
  ASSERT_TRUE(wait_for_metric(3, "transferred_bytes_total"));
  set_members(kMembers);
  simulation.run_for(5s);
  EXPECT_LT(get_data_bytes(get_node(3)), 10'000);
}

// After the power loss, no directive has the digest that server 2 needs to install epoch 2 again.
TEST_F(CatchUpTest, CertificateAfterABacklogSurvivesAPowerLoss) {
  crash_server(2);
  commit_large_epoch(1, {0, 1});
  drop_digests();
  set_disk_latency(kMembers, 20ms);
  start_server(2);
  ASSERT_TRUE(wait_for_metric(2, "transferred_bytes_total"));
  write_to_servers(kMembers, make_put(2, "key", "second"));
  commit_epoch(2);
  drop_digests();
  write_to_servers(kMembers, make_put(3, "other", "third"));
  seal_epoch(3);
  ASSERT_TRUE(wait_for_certificate(2, 3));
  ASSERT_EQ(get_metric(2, "backlog_commits_total"), 1);
  for (const uint32_t server : kMembers) crash_server(server);
  commit_epoch(3);
  start_server(2);
  simulation.run_for(1s);
  EXPECT_EQ(read_value(2, 3, "key"), "second");
  EXPECT_EQ(read_value(2, 3, "other"), "third");
}

class WaitingReplicaTest : public CatchUpTest {
 protected:
  // Server 2 misses epoch 1, and reaches no source.
  WaitingReplicaTest() {
    for (const uint32_t source : {0, 1}) {
      simulation.get_network().block_link(get_node(2).get_host(), get_node(source).get_host());
    }
    commit_put(1, "key", "1", {0, 1});
  }

  void commit_with_flushed_batches(EpochNumber epoch) {
    write_to_servers(kMembers, make_put(epoch, "key", std::to_string(epoch)));
    seal_epoch(epoch);
    simulation.run_for(100ms);
    commit_epoch(epoch);
  }

  // Leaves less available space than the pending epochs take.
  void limit_space() {
    auto& disk = get_node(2).get_disk();
    disk.get_options().capacity_bytes = disk.get_used_bytes();
    simulation.run_for(2s);
    publish_state();
  }

  uint64_t count_pending_batches(EpochNumber epoch) {
    wire::Message request;
    request.mutable_count_batches()->set_container(kContainer.value);
    request.mutable_count_batches()->add_epochs(epoch);
    return call_server(2, request)->message.count_batches_response().batch_counts(0);
  }
};

TEST_F(WaitingReplicaTest, KeepsLaterCommitsAndFetchesOnlyItsGap) {
  for (const EpochNumber epoch : {2, 3, 4}) commit_with_flushed_batches(epoch);
  simulation.get_network().unblock_all_links();
  ASSERT_TRUE(wait_for_install(2, 4));
  EXPECT_EQ(read_value(2, 4, "key"), "4");
  EXPECT_LE(get_metric(2, "repaired_batches_total"), 1);
  EXPECT_EQ(get_metric(2, "transferred_bytes_total"), 0);
}

TEST_F(WaitingReplicaTest, TransferOmitsTheCommitsThatTheReplicaHas) {
  commit_put(2, "missed", "2", {0, 1});
  drop_digests();
  for (size_t index = 0; index < kKeyCount; ++index) {
    write_to_servers(kMembers, make_put(3, std::to_string(index), make_value(index)));
  }
  commit_with_flushed_batches(3);
  simulation.get_network().unblock_all_links();
  ASSERT_TRUE(wait_for_install(2, 3));
  EXPECT_EQ(read_value(2, 3, "missed") + read_value(2, 3, "key"), "23");
  expect_large_epoch(2, 3);
  EXPECT_EQ(get_metric(2, "transfers_with_omitted_epochs_total"), 1);
  EXPECT_LT(get_metric(2, "transferred_bytes_total"), 1000);
}

TEST_F(WaitingReplicaTest, KeepsOnlyRetainedCommitsAboveItsGapIfSpaceIsShort) {
  simulation.run_for(1s);
  for (const EpochNumber epoch : {2, 3, 4}) commit_with_flushed_batches(epoch);
  const uint64_t capacity_bytes = get_node(2).get_disk().get_options().capacity_bytes;
  limit_space();
  EXPECT_EQ(count_pending_batches(2) + count_pending_batches(3), 0);
  EXPECT_EQ(count_pending_batches(4), 1);
  get_node(2).get_disk().get_options().capacity_bytes = capacity_bytes;
  simulation.get_network().unblock_all_links();
  ASSERT_TRUE(wait_for_install(2, 4));
  EXPECT_EQ(read_value(2, 4, "key"), "4");
}

TEST_F(WaitingReplicaTest, KeepsEpochsThatAnEarlierProcessMayHaveCertified) {
  commit_with_flushed_batches(2);
  crash_server(2);
  start_server(2);
  commit_with_flushed_batches(3);
  limit_space();
  simulation.run_for(kTimeout);
  EXPECT_EQ(count_pending_batches(2), 1);
}

// The parameter tells whether the lagging server gets no writes, as with deferred replication.
class LongTransferTest : public CatchUpTest, public testing::WithParamInterface<bool> {};

// The sources drop the tombstone of each odd epoch, so that every transfer is a full copy.
TEST_P(LongTransferTest, CatchesUpAlthoughEachTransferOutlastsTheDigestHistory) {
  constexpr int kDigestCount = 8;
  crash_server(2);
  for (size_t index = 0; index < 10 * kKeyCount; ++index) {
    write_to_servers({0, 1}, make_put(1, "filler" + std::to_string(index), make_value(index)));
  }
  commit_large_epoch(1, {0, 1});
  drop_digests();
  set_disk_latency({0, 1}, 20ms);
  start_server(2);
  EpochNumber epoch = 1;
  do {
    ASSERT_LT(get_metric(2, "full_transfers_total"), 4);
    const ServerList servers = GetParam() ? ServerList{0, 1} : kMembers;
    const std::string key = "epoch" + std::to_string(++epoch);
    write_to_servers(servers, epoch % 2 == 0 ? make_put(epoch, key, "value")
                                             : make_put(epoch, key, std::nullopt));
    seal_epoch(epoch);
    for (const uint32_t server : {0, 1}) ASSERT_TRUE(wait_for_certificate(server, epoch));
    wire::GroupHistory& history = *get_container().mutable_groups(0);
    if (history.digests_size() == kDigestCount) {
      history.set_digest_floor(history.digests(0).epoch());
      history.mutable_digests()->DeleteSubrange(0, 1);
    }
    commit_epoch(epoch);
    simulation.run_for(300ms);
  } while (read_value(2, epoch, "key") != "value");
  for (EpochNumber written_epoch = 2; written_epoch <= epoch; written_epoch += 2) {
    EXPECT_EQ(read_value(2, epoch, "epoch" + std::to_string(written_epoch)), "value");
  }
  EXPECT_GT(get_metric(2, "backlog_commits_total"), kDigestCount);
  expect_large_epoch(2, epoch);
  EXPECT_EQ(get_metric(2, "full_transfers_total"), 1);
}

INSTANTIATE_TEST_SUITE_P(MissesWrites, LongTransferTest, testing::Bool());

// Any server that answers gives the value of the last commit, and all of them converge.
TEST(CatchUpPropertyTest, RandomFaultsNeverChangeACommittedValue) {
  EXPECT_TRUE(rc::check([] {
    ServerFixture cluster(*rc::gen::arbitrary<uint32_t>());
    std::map<std::string, std::string> expected_values;
    std::map<uint32_t, simulation::DiskImage> old_images;
    const auto epoch_count = *rc::gen::inRange<EpochNumber>(1, 12);
    for (EpochNumber epoch = 1; epoch <= epoch_count; ++epoch) {
      const uint32_t faulty_server = *rc::gen::elementOf(ServerFixture::kMembers);
      ServerFixture::ServerList writers = ServerFixture::kMembers;
      std::erase(writers, faulty_server);
      const std::string key = *rc::gen::element<std::string>("a", "b", "c");
      const std::string value = std::to_string(epoch);
      const bool is_deletion = *rc::gen::element(false, false, true);
      cluster.commit_put(epoch, key, is_deletion ? std::nullopt : std::optional(value), writers);
      expected_values[key] = is_deletion ? "<not_found>" : value;
      if (*rc::gen::arbitrary<bool>()) cluster.drop_digests();

      cluster.simulation.run_for(1us * *rc::gen::inRange(0, 10'000));
      cluster.crash_server(faulty_server);
      auto& disk = cluster.get_node(faulty_server).get_disk();
      if (*rc::gen::arbitrary<bool>()) {
        disk.restore_image(std::exchange(old_images[faulty_server], disk.capture_image()));
      }
      cluster.start_server(faulty_server);
      for (const auto& [expected_key, expected_value] : expected_values) {
        const std::string answer = cluster.read_value(faulty_server, epoch, expected_key);
        RC_ASSERT(answer == expected_value || answer == "<unavailable>");
      }
      RC_ASSERT(cluster.wait_for_install(faulty_server, epoch));
      for (const auto& [expected_key, expected_value] : expected_values) {
        RC_ASSERT(cluster.read_value(faulty_server, epoch, expected_key) == expected_value);
      }
    }
  }));
}

}  // namespace
}  // namespace epochstore::server
