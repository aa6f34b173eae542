#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/schema/catalog.pb.h"
#include "storage/aggregation/test_aggregation.h"
#include "storage/write/checkpoint_estimator.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

class SpaceReserveTest : public ::testing::Test {
 protected:
  Status commit_record(TestStore& store, OwnedRecord record) {
    std::vector<OwnedRecord> records{std::move(record)};
    const EpochNumber epoch = store->get_replica_state(kReplica).installed_through + 1;
    RETURN_IF_ERROR(store.commit_batches(
        kReplica, epoch, {make_batch({kContainer, epoch, kReplica.group, {0, 1, 0}}, records)}));
    store->set_retained_epochs(kContainer, epoch, {epoch});
    simulation_.run_for(10s);
    return {};
  }

  // Leaves `store` with a value of 4 MiB.
  void fill_disk(TestStore& store, uint64_t free_bytes) {
    ASSERT_TRUE(commit_record(store, make_put(0, std::string(4 * kMebibyte, 'v'))).is_ok());
    store.get_disk().get_options().capacity_bytes = store.get_disk().get_used_bytes() + free_bytes;
    simulation_.run_for(3s);
    EXPECT_EQ(commit_record(store, make_put(1, "value")).code(), ErrorCode::kNoSpace);
  }

  void fill_disk_and_grow_manifest(size_t byte_count) {
    simulation_.run_for(3s);
    store_.get_disk().get_options().capacity_bytes = store_.get_disk().get_used_bytes();
    store_->set_metadata("key", std::string(byte_count, 'm'));
    simulation_.run_for(3s);
    ASSERT_GT(store_.get_metric("storage_failed_manifest_writes_total"), 0);
  }

  // Commits two epochs of 2 MiB, and releases the first on a full disk.
  void release_epoch_after_manifest_growth(size_t byte_count) {
    for (const EpochNumber epoch : {1, 2}) {
      std::vector records{make_put(0, std::string(2 * kMebibyte, 'v'))};
      const Batch batch = make_batch({kContainer, epoch, kReplica.group, {0, 1, 0}}, records);
      ASSERT_TRUE(store_.commit_batches(kReplica, epoch, {batch}).is_ok());
    }
    fill_disk_and_grow_manifest(byte_count);
    store_->set_retained_epochs(kContainer, 2, {2});
    simulation_.run_for(10s);
  }

  const TestOptions options_{.reserve_file_bytes = 64 << 10};
  simulation::Simulation simulation_{1};
  TestStore store_{simulation_, "server", options_};
};

TEST_F(SpaceReserveTest, ObjectDeletionNeedsNoFreeBlock) {
  for (int round = 1; round <= 2; ++round) {
    store_.get_disk().get_options().capacity_bytes = 100 * kMebibyte;
    simulation_.run_for(3s);
    fill_disk(store_, 0);
    store_.crash_node(simulation::CrashKind::kProcess);
    store_.restart_node();
    EXPECT_EQ(commit_record(store_, {RecordKind::kEraseObject, kObject}).to_string(), "ok");
    EXPECT_EQ(commit_record(store_, make_put(1, std::string(kMebibyte, 'v'))).to_string(), "ok");
    EXPECT_EQ(store_.get_metric("storage_reserve_releases_total"), round);
  }
}

TEST_F(SpaceReserveTest, SpaceThatAnotherProgramFreesIsUsableWithinOneSecond) {
  for (int round = 0; round < 8; ++round) {
    store_.get_disk().get_options().capacity_bytes = store_.get_disk().get_used_bytes();
    simulation_.run_for(2300ms);
    ASSERT_EQ(store_->get_usage().available_bytes, 0);
    store_.get_disk().get_options().capacity_bytes = 100 * kMebibyte;
    simulation_.run_for(1100ms);
    EXPECT_GT(store_->get_usage().available_bytes, 0) << round;
  }
}

TEST_F(SpaceReserveTest, KeyDeletionUsesTheReserve) {
  fill_disk(store_, kMebibyte / 2);
  EXPECT_EQ(
      commit_record(store_, {RecordKind::kDeleteKey, kObject, make_put(0, "").key}).to_string(),
      "ok");
  EXPECT_EQ(commit_record(store_, make_put(1, std::string(kMebibyte, 'v'))).to_string(), "ok");
}

TEST_F(SpaceReserveTest, MaintenancePutUsesTheReserveAndReadsAsAValueAfterCompaction) {
  fill_disk(store_, kMebibyte / 2);
  const std::string region(kMaintenanceRegion);
  const std::string value(100, 'v');
  for (int index = 0; index < 16; ++index) {
    const OwnedRecord put{RecordKind::kPut, kObject, fmt::format("key{}", index), region, value};
    ASSERT_EQ(commit_record(store_, put).to_string(), "ok");
  }
  ASSERT_GT(store_.get_metric("storage_compactions_total"), 0);
  TestStore peer(simulation_, "peer", options_);
  ASSERT_TRUE(peer.import_replica(store_, kReplica, 0).is_ok());
  const std::shared_ptr<View> view = peer->open_view(kReplica, 17);
  const auto stored = simulation_.run_task(view->get_value(kObject, "key0", value.size()));
  EXPECT_EQ(stored->value_or(Buffer()).view(), value);
}

TEST_F(SpaceReserveTest, OnlyADeclarationThatCreatesNothingUsesTheReserve) {
  fill_disk(store_, kMebibyte / 2);
  for (const bool is_creation : {true, false}) {
    wire::CatalogValue value;
    value.mutable_spec();
    value.set_is_creation(is_creation);
    const OwnedRecord put{RecordKind::kPut, kCatalogObject, "name", {}, value.SerializeAsString()};
    EXPECT_EQ(commit_record(store_, put).code() == ErrorCode::kNoSpace, is_creation);
  }
}

TEST_F(SpaceReserveTest, DataBytesOmitDeletionsAndCountARepairedBatchOnce) {
  const Batch put = make_put_batch(kReplica, 1, 0, "key", std::string(100'000, 'v'));
  std::vector<OwnedRecord> deletions{{RecordKind::kDeleteKey, kObject, "key"}};
  const Batch deletion = make_batch({kContainer, 1, kReplica.group, {1, 1, 0}}, deletions);
  const auto store_batch = [&](const Batch& batch) {
    EXPECT_TRUE(store_->append_batch(batch).is_ok());
    return simulation_.run_task(store_->flush_epoch(kContainer, 1));
  };
  ASSERT_TRUE(store_batch(deletion).is_ok());
  EXPECT_EQ(store_->count_pending_data_bytes(kReplica, 1), 0);
  simulation_.run_for(100ms);
  store_.get_disk().get_options().capacity_bytes = store_.get_disk().get_used_bytes();
  ASSERT_EQ(store_batch(put).code(), ErrorCode::kNoSpace);
  store_.get_disk().get_options().capacity_bytes = 100 * kMebibyte;
  simulation_.run_for(3s);
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(store_batch(put).is_ok());
  EXPECT_EQ(store_->count_pending_data_bytes(kReplica, 1), put.bytes.size());
}

// See journal/bugs/space/modified-client-bypasses-quota.md.
TEST_F(SpaceReserveTest, KnownIssueValueMarkedAsMaintenanceCountsAsData) {
  std::vector<OwnedRecord> records{
      {RecordKind::kPut, kObject, "key", std::string(kMaintenanceRegion), std::string(9000, 'v')}};
  ASSERT_TRUE(store_->append_batch(make_batch({kContainer, 1, kReplica.group, {0, 1, 0}}, records))
                  .is_ok());
  const uint64_t data_bytes = store_->count_pending_data_bytes(kReplica, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(data_bytes, 0), "data_bytes");
}

TEST_F(SpaceReserveTest, ContainerDeletionFreesSpaceIfTheManifestExceedsTheReserveFile) {
  ASSERT_TRUE(commit_record(store_, make_put(0, std::string(4 * kMebibyte, 'v'))).is_ok());
  fill_disk_and_grow_manifest(200'000);
  store_->drop_replica(kReplica);
  simulation_.run_for(10s);
  EXPECT_LT(store_.get_disk().get_used_bytes(), 2 * kMebibyte);
  EXPECT_TRUE(simulation_.run_task(store_->flush_all()).is_ok());
}

TEST_F(SpaceReserveTest, ReleasedEpochGivesTheReserveFileToTheManifest) {
  release_epoch_after_manifest_growth(12'000);
  EXPECT_LT(store_.get_disk().get_used_bytes(), 3 * kMebibyte);
}

TEST_F(SpaceReserveTest, ReleasedEpochFreesSpaceIfTheManifestExceedsTheReserveFile) {
  release_epoch_after_manifest_growth(200'000);
  EXPECT_LT(store_.get_disk().get_used_bytes(), 3 * kMebibyte);
  EXPECT_TRUE(simulation_.run_task(store_->flush_all()).is_ok());
}

// See journal/bugs/space/manifest-blocks-deletion-on-full-disk.md.
TEST_F(SpaceReserveTest, KnownIssueManifestAboveTheReserveFileNeedsHoles) {
  store_.get_disk().get_options().can_punch_holes = false;
  release_epoch_after_manifest_growth(200'000);
  const bool is_freed = store_.get_disk().get_used_bytes() < 3 * kMebibyte;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_freed), "is_freed");
}

TEST_F(SpaceReserveTest, EmptyEpochGivesTheReserveFileToTheManifest) {
  fill_disk_and_grow_manifest(12'000);
  ASSERT_EQ(simulation_.run_task(store_->force_manifest_write()).code(), ErrorCode::kNoSpace);
  EXPECT_EQ(simulation_.run_task(store_->force_manifest_write()).to_string(), "ok");
}

TEST_F(SpaceReserveTest, OneManifestFileDoesNotPreallocateTheBlocksThatTheOtherNeeds) {
  fill_disk_and_grow_manifest(28'000);
  ASSERT_EQ(simulation_.run_task(store_->force_manifest_write()).code(), ErrorCode::kNoSpace);
  EXPECT_EQ(simulation_.run_task(store_->force_manifest_write()).to_string(), "ok");
}

TEST_F(SpaceReserveTest, RestartFromTheEarlierManifestNeedsNoReleasedPayload) {
  release_epoch_after_manifest_growth(3 * kMebibyte);
  ASSERT_EQ(simulation_.run_task(store_->flush_all()).code(), ErrorCode::kNoSpace);
  store_.crash_node(simulation::CrashKind::kProcess);
  store_.restart_node();
  store_->set_retained_epochs(kContainer, 2, {2});
  simulation_.run_for(10s);
  const std::shared_ptr<View> view = store_->open_view(kReplica, 2);
  const auto value = simulation_.run_task(view->get_value(kObject, make_put(0, "").key));
  EXPECT_EQ(value->value_or(Buffer()).size(), 2 * kMebibyte);
  EXPECT_FALSE(store_->get_replica_state(kReplica).is_damaged);
}

TEST_F(SpaceReserveTest, ScrubOfAFullStoreWaitsForTheFirstAnalysis) {
  release_epoch_after_manifest_growth(3 * kMebibyte);
  TestOptions options = options_;
  options.scrub_interval = 1s;
  TestStore store(simulation_, "copy", options);
  store.crash_node();
  store.get_disk().restore_image(store_.get_disk().capture_image());
  store.get_disk().get_options().capacity_bytes = store.get_disk().get_used_bytes();
  store.restart_node();
  simulation_.run_for(3s);
  store->set_retained_epochs(kContainer, 2, {2});
  simulation_.run_for(5s);
  EXPECT_EQ(store.get_metric("storage_damaged_replicas_total"), 0);
  EXPECT_GT(store.get_metric("storage_scrubbed_bytes_total"), 2 * kMebibyte);
}

TEST_F(SpaceReserveTest, InputOfAnUnrecordedCompactionKeepsItsPayloads) {
  std::vector<OwnedRecord> records;
  for (int index = 0; index < 1000; ++index) {
    records.push_back(make_put(index, std::string(1000, 'v')));
    if (index % 2 == 0) records.back().object = {6, 6};
  }
  for (const EpochNumber epoch : {1, 2}) {
    const Batch batch = make_batch({kContainer, epoch, kReplica.group, {0, 1, 0}}, records);
    ASSERT_TRUE(store_.commit_batches(kReplica, epoch, {batch}).is_ok());
    records = {{RecordKind::kEraseObject, {6, 6}}};
  }
  simulation_.run_for(3s);
  store_.get_disk().get_options().capacity_bytes = store_.get_disk().get_used_bytes() + kMebibyte;
  store_->set_metadata("key", std::string(3 * kMebibyte, 'm'));
  store_->set_retained_epochs(kContainer, 2, {2});
  simulation_.run_for(10s);
  ASSERT_EQ(store_.get_metric("storage_compactions_total"), 1);
  store_.crash_node(simulation::CrashKind::kProcess);
  store_.restart_node();
  const std::shared_ptr<View> view = store_->open_view(kReplica, 2);
  EXPECT_EQ(simulation_.run_task(view->compute_summary()).status().to_string(), "ok");
}

TEST_F(SpaceReserveTest, FullReplicaCatchesUpOnADeletion) {
  TestStore peer(simulation_, "peer", options_);
  fill_disk(peer, 0);
  fill_disk(store_, 0);
  ASSERT_TRUE(commit_record(peer, {RecordKind::kEraseObject, kObject}).is_ok());
  EXPECT_EQ(store_.import_replica(peer, kReplica, 1).to_string(), "ok");
  store_->set_retained_epochs(kContainer, 2, {2});
  simulation_.run_for(10s);
  EXPECT_LT(store_.get_disk().get_used_bytes(), kMebibyte);
}

TEST_F(AggregationTest, CheckpointEstimateSurvivesARestart) {
  for (int count = 0; count < 3; ++count) commit_epoch(generate_checkpoint(50, 100'000));
  EXPECT_NEAR(store_->get_container_usage(kContainer).checkpoint_bytes, 5e6, 2e5);
  restart_store();
  EXPECT_NEAR(store_->get_container_usage(kContainer).checkpoint_bytes, 5e6, 2e5);
}

TEST_F(AggregationTest, CheckpointEstimateIsKnownAtTheSealOfTheSecondEpoch) {
  commit_epoch(generate_checkpoint(50, 100'000));
  std::vector<OwnedRecord> records = generate_checkpoint(50, 100'000);
  const Batch batch = make_batch({kContainer, 2, kReplica.group, {0, 1, 0}}, records);
  ASSERT_TRUE(store_->append_batch(batch).is_ok());
  ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 2)).is_ok());
  EXPECT_NEAR(store_->get_container_usage(kContainer).checkpoint_bytes, 5e6, 2e5);
  store_->discard_epoch(kReplica, 2);
  EXPECT_EQ(store_->get_container_usage(kContainer).checkpoint_bytes, 0);
}

TEST(CheckpointEstimatorTest, ExpectsTheDeferredCopiesOfTheSecondEpoch) {
  CheckpointEstimator estimator;
  estimator.add_segment(1, 900, 0, {});
  estimator.add_segment(2, 600, 0, {});
  EXPECT_EQ(estimator.get_checkpoint_bytes(), 900);
  estimator.add_segment(3, 500, 0, {});
  EXPECT_EQ(estimator.get_checkpoint_bytes(), 600);
}

TEST(CheckpointEstimatorTest, IgnoresOneImportAndSmallEpochsAndForgetsOldSizes) {
  CheckpointEstimator estimator;
  EpochNumber epoch = 0;
  Time now;
  for (const uint64_t byte_count : {9000, 100, 1, 1, 100, 1, 1}) {
    estimator.add_segment(++epoch, byte_count, 0, now += 1min);
  }
  EXPECT_EQ(estimator.get_checkpoint_bytes(), 100);
  for (int hour = 1; hour <= 50; ++hour) {
    estimator.add_segment(++epoch, 10, 0, now += 1h);
    if (hour == 30) EXPECT_EQ(estimator.get_checkpoint_bytes(), 100);
  }
  EXPECT_EQ(estimator.get_checkpoint_bytes(), 10);
}

TEST(CheckpointEstimatorTest, ReservesTheDecodedSizeOfFieldsButNotOfConstants) {
  const auto estimate_max_bytes = [](std::vector<std::pair<uint64_t, uint64_t>> epochs) {
    CheckpointEstimator estimator;
    for (EpochNumber epoch = 0; const auto& [stored_bytes, saved_bytes] : epochs) {
      estimator.add_segment(++epoch, stored_bytes, saved_bytes, {});
    }
    return estimator.get_max_checkpoint_bytes();
  };
  EXPECT_EQ(estimate_max_bytes({{100, 110}, {100, 110}}), 210);
  EXPECT_EQ(estimate_max_bytes({{50, 1'000'000}, {100, 0}, {100, 0}}), 100);
  EXPECT_EQ(estimate_max_bytes({{100, 1'000'000}, {100, 1'000'000}}), 300);
}

}  // namespace
}  // namespace epochstore::storage::testing
