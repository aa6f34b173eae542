#include "protocol/data/catalog.h"
#include "protocol/data/placement.h"
#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

class SealerTest : public ServerFixture {
 protected:
  Batch make_declaration(EpochNumber epoch, uint32_t rank, uint64_t length) {
    const ArraySpec spec{.data_type = DataType::kUint8,
                         .shape = {length},
                         .chunk_shape = {1},
                         .fill_value = "0",
                         .element_bytes = 1};
    wire::CatalogValue value;
    *value.mutable_spec() = encode_object_spec(spec);
    return make_batch({.kind = RecordKind::kPut,
                       .object = kCatalogObject,
                       .key = "array",
                       .payload = value.SerializeAsString()},
                      {kContainer, epoch, GroupId(0), {.rank = rank}});
  }

  wire::SealReport::Group get_report(uint32_t server, EpochNumber epoch) {
    return find_seal_report(server, epoch).value();
  }
};

TEST_F(SealerTest, ReportedBatchesSurvivePowerLoss) {
  write_to_servers({0}, make_put(1, "key", "value"));
  seal_epoch(1);
  ASSERT_TRUE(wait_for_certificate(0, 1));
  EXPECT_TRUE(find_seal_report(0, 1, 1)) << "a group without batches is reported too";
  crash_server(0);
  commit_epoch(1);
  start_server(0);
  EXPECT_EQ(read_value(0, 1, "key"), "value");
}

TEST_F(SealerTest, RestartOnAnEmptyDiskReportsNoBatches) {
  write_to_servers({0}, make_put(1, "key", "value"));
  seal_epoch(1);
  ASSERT_TRUE(wait_for_certificate(0, 1));
  crash_server(0);
  get_node(0).get_disk().restore_image({});
  start_server(0);
  simulation.run_for(1s);
  EXPECT_FALSE(get_report(0, 1).has_digest());
}

TEST_F(SealerTest, ReportCarriesTheCurrentAssignment) {
  seal_epoch(1);
  ASSERT_TRUE(wait_for_certificate(2, 1));
  set_members({0, 1});
  set_members(kMembers);
  simulation.run_for(1s);
  EXPECT_EQ(get_report(2, 1).assignment(), coordinator.state.map().version());
}

TEST_F(SealerTest, RepairFormsTheUnionOfDisjointReplicas) {
  for (uint32_t index = 0; index < 60; ++index) {
    write_to_servers({index % 3}, make_put(1, std::to_string(index), std::string(5000, 'x')));
  }
  seal_epoch(1);
  order_repair(0, kMembers, 1);
  for (const uint32_t server : kMembers) {
    EXPECT_TRUE(wait_for_certificate(server, 1));
    simulation.run_for(100ms);
    EXPECT_EQ(get_report(server, 1).finished_repair_attempt(), 1);
    EXPECT_EQ(get_metric(server, "repaired_batches_total"), 40);
  }
}

TEST_F(SealerTest, SilentSourceDelaysNoOtherAndLeavesTheAttemptUnfinished) {
  write_to_servers({0, 1}, make_put(1, "key", "value"));
  get_node(0).pause();
  seal_epoch(1);
  order_repair(0, {0, 1}, 1);
  ASSERT_TRUE(wait_for_certificate(2, 1));
  EXPECT_EQ(get_metric(2, "peer_call_timeouts_total"), 0);
  simulation.run_for(3s);
  EXPECT_EQ(get_report(2, 1).finished_repair_attempt(), 0);
  get_node(0).resume();
  simulation.run_for(3s);
  EXPECT_EQ(get_report(2, 1).finished_repair_attempt(), 1);
}

// The first fetch occupies the stream, and the later two wait for the next one.
TEST_F(SealerTest, RepairSurvivesOrdersThatAreWithdrawnAndRepeated) {
  write_to_servers({1}, make_put(1, "key", "value"));
  get_node(1).get_disk().get_options().failure = simulation::DiskFailure::kHung;
  for (uint64_t attempt = 1; attempt <= 3; ++attempt) {
    get_container().clear_seals();
    publish_state();
    simulation.run_for(50ms);
    seal_epoch(1);
    order_repair(0, {1}, attempt);
    simulation.run_for(50ms);
  }
  get_node(1).get_disk().get_options().failure = simulation::DiskFailure::kNone;
  EXPECT_TRUE(wait_for_certificate(0, 1));
}

TEST_F(SealerTest, FailedFlushIsNotReportedAsDurableAndIsRepaired) {
  write_to_servers(kMembers, make_put(1, "key", "value"));
  get_node(2).get_disk().get_options().sync_failure_probability = 1;
  seal_epoch(1);
  order_repair(0, {0}, 1);
  simulation.run_for(1s);
  EXPECT_FALSE(get_report(2, 1).has_digest());
  EXPECT_EQ(decode_error(get_report(2, 1).error()).code(), ErrorCode::kIoError);
  EXPECT_EQ(get_report(2, 1).finished_repair_attempt(), 0);
  get_node(2).get_disk().get_options().sync_failure_probability = 0;
  EXPECT_TRUE(wait_for_certificate(2, 1));
}

// The store has background work, since it keeps trying to write its manifest.
TEST_F(SealerTest, FullReplicaReportsNoSpaceAfterWaitingForFreedSpace) {
  write_to_servers({0}, make_put(1, "key", "value"));
  get_node(2).get_disk().get_options().capacity_bytes = 0;
  simulation.run_for(5s);
  seal_epoch(1);
  order_repair(0, {0}, 1);
  simulation.run_for(1s);
  EXPECT_FALSE(get_report(2, 1).has_error());
  simulation.run_for(5s);
  EXPECT_EQ(decode_error(get_report(2, 1).error()).code(), ErrorCode::kNoSpace);
}

TEST_F(SealerTest, LaggingReplicaCertifiesOnlyAfterCatchUp) {
  crash_server(2);
  commit_put(1, "key", "first", {0, 1});
  set_members({2});
  start_server(2);
  write_to_servers({2}, make_put(2, "key", "second"));
  seal_epoch(2);
  simulation.run_for(1s);
  EXPECT_EQ(decode_digest(get_report(2, 2).digest()), get_digest(2));
  EXPECT_FALSE(get_report(2, 2).is_complete());
}

TEST_F(SealerTest, CertificateWaitsUntilTheTransferIsDurable) {
  auto& disk_options = get_node(2).get_disk().get_options();
  disk_options.min_latency = disk_options.max_latency = 20ms;
  commit_put(1, "key", "first", {0, 1});
  drop_digests();
  seal_epoch(2);
  ASSERT_TRUE(wait_for_certificate(2, 2));
  for (const uint32_t server : kMembers) crash_server(server);
  start_server(2);
  EXPECT_EQ(read_value(2, 1, "key"), "first");
}

TEST(SealerFaultTest, CertificateWaitsForATransferWhoseLastSyncFailed) {
  double retry_count = 0;
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    ServerFixture cluster(seed);
    auto& disk_options = cluster.get_node(2).get_disk().get_options();
    disk_options.sync_failure_probability = 0.4;
    cluster.commit_put(1, "key", "first", {0, 1});
    cluster.drop_digests();
    cluster.seal_epoch(2);
    ASSERT_TRUE(cluster.wait_for_certificate(2, 2)) << seed;
    for (const uint32_t server : ServerFixture::kMembers) cluster.crash_server(server);
    disk_options.sync_failure_probability = 0;
    cluster.start_server(2);
    EXPECT_EQ(cluster.read_value(2, 1, "key"), "first") << seed;
    retry_count += cluster.get_metric(2, "transfer_flush_retries_total");
  }
  EXPECT_GT(retry_count, 0);
}

TEST_F(SealerTest, FindsAConflictInARepairedBatch) {
  write_to_servers({0, 1}, make_declaration(1, 0, 10));
  write_to_servers({1}, make_declaration(1, 1, 20));
  seal_epoch(1);
  simulation.run_for(1s);
  EXPECT_EQ(get_report(0, 1).catalog_conflict(), "");
  order_repair(0, {1}, 1);
  ASSERT_TRUE(wait_for_certificate(0, 1));
  EXPECT_NE(get_report(0, 1).catalog_conflict(), "");
}

TEST_F(SealerTest, ChecksTheCatalogAgainWhenAnEarlierEpochCommits) {
  write_to_servers({0}, make_declaration(1, 0, 10));
  write_to_servers({0}, make_declaration(2, 0, 20));
  seal_epoch(1);
  seal_epoch(2);
  ASSERT_TRUE(wait_for_certificate(0, 2));
  EXPECT_EQ(get_report(0, 2).catalog_conflict(), "");
  commit_epoch(1);
  ASSERT_TRUE(wait_for_certificate(0, 2));
  EXPECT_NE(get_report(0, 2).catalog_conflict(), "");
}

TEST_F(SealerTest, ChecksTheCatalogAgainAfterAnAcceptedLoss) {
  write_to_servers(kMembers, make_declaration(1, 0, 10));
  commit_put(1, "key", "value");
  write_to_servers(kMembers, make_declaration(2, 0, 10));
  seal_epoch(2);
  for (const uint32_t server : kMembers) ASSERT_TRUE(wait_for_certificate(server, 2));
  EXPECT_EQ(get_report(0, 2).catalog_conflict(), "");

  wire::Message request;
  request.mutable_verify()->mutable_view()->set_container(kContainer.value);
  request.mutable_verify()->mutable_view()->set_epoch(1);
  for (const uint32_t server : kMembers) {
    auto& disk = get_node(server).get_disk();
    for (const auto& [name, contents] : disk.capture_image()) {
      if (name.ends_with("-1.segment")) disk.flip_bit(name, contents.find("array"));
    }
  }
  // A member that has not dropped its cache yet would repair the others from it. So the requests
  // are concurrent, and arrive before the first read ends.
  std::vector<std::pair<std::unique_ptr<Channel>, Completion<Response>>> calls;
  for (const uint32_t server : kMembers) {
    auto& disk_options = get_node(server).get_disk().get_options();
    disk_options.min_latency = disk_options.max_latency = 20ms;
    auto channel = connect_client(server, client_principal);
    Completion<Response> call = start_call(*channel, request);
    calls.emplace_back(std::move(channel), std::move(call));
  }
  for (auto& [channel, call] : calls) ASSERT_FALSE(simulation.run_task(std::move(call)).is_ok());
  ASSERT_TRUE(wait_for_metric(0, "detected_losses_total"));
  request.mutable_list_losses()->set_container(kContainer.value);
  const uint64_t fingerprint =
      call_server(0, request)->message.loss_list().reports(0).fingerprint();
  request.mutable_accept_loss()->set_container(kContainer.value);
  request.mutable_accept_loss()->set_fingerprint(fingerprint);
  ASSERT_TRUE(call_server(0, request).is_ok());

  for (const uint32_t server : kMembers) {
    ASSERT_TRUE(wait_for_certificate(server, 2));
    EXPECT_NE(get_report(server, 2).catalog_conflict(), "");
  }
}

TEST_F(SealerTest, CommitsALongQueueOfSealedEpochs) {
  constexpr EpochNumber kEpochCount = 40;
  for (EpochNumber epoch = 1; epoch <= kEpochCount; ++epoch) {
    write_to_servers({0}, make_put(epoch, "key", std::to_string(epoch)));
    seal_epoch(epoch);
  }
  for (EpochNumber epoch = 1; epoch <= kEpochCount; ++epoch) {
    ASSERT_TRUE(wait_for_certificate(0, epoch));
    commit_epoch(epoch);
  }
  EXPECT_EQ(read_value(0, kEpochCount, "key"), "40");
}

}  // namespace
}  // namespace epochstore::server
