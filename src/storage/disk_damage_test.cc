#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "storage/salvage/salvage_stream.h"
#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

constexpr ReplicaId kReplica{kContainer, GroupId(0)};
constexpr char kSegmentName[] = "1-7-1.segment";
constexpr std::array kManifestNames{"MANIFEST-0", "MANIFEST-1"};
constexpr Duration kScrubInterval = 1h;

class DiskDamageTest : public ::testing::Test {
 protected:
  DiskDamageTest() {
    for (uint32_t rank = 0; const char key : {'a', 'b', 'c'}) {
      batches_.push_back(make_put_batch(kReplica, 1, rank++, {key}, std::string(10'000, key)));
      EXPECT_TRUE(store_->append_batch(batches_.back()).is_ok());
    }
    EXPECT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 1)).is_ok());
  }

  void install_epoch() {
    ASSERT_TRUE(store_->install_epoch(kReplica, 1, compute_digest(batches_)));
    store_.wait_until_idle();
  }

  // Returns the concatenated keys whose values a salvage of epoch 1 gets from this store.
  std::string list_salvaged_keys() {
    const auto source = store_->open_salvage_export(
        kReplica, {.epochs = {1}, .commit_digests = {{1, compute_digest(batches_)}}});
    std::string keys;
    while (true) {
      const Buffer part = *simulation_.run_task(source->read_part(1 << 20));
      if (part.empty()) return keys;
      const auto records = decode_transfer_part(part, kReplica.group);
      for (const auto& [sort_key, record, form] : *records) {
        if (record.kind == RecordKind::kPut) keys += sort_key.substr(kObjectPrefixBytes);
      }
    }
  }

  // Each replica has a segment of its own.
  void add_replica(uint64_t container, const std::string& value) {
    const ReplicaId replica{ContainerId(container), GroupId(0)};
    const Batch batch = make_put_batch(replica, 1, 0, "key", value);
    ASSERT_TRUE(store_.commit_batches(replica, 1, {batch}).is_ok());
  }

  simulation::Simulation simulation_{1};
  TestStore store_{simulation_, "server", {.scrub_interval = kScrubInterval}};
  simulation::SimulatedDisk& disk_ = store_.get_disk();
  std::vector<Batch> batches_;
};

TEST_F(DiskDamageTest, PendingBatchesServeASalvageAfterAFailedExport) {
  store_.flip_bit_in(std::string(100, 'a'));
  EXPECT_EQ(store_.export_batches(kReplica, 1).status().code(), ErrorCode::kCorruption);
  // A fetch from another damaged member supplies only some of the batches.
  ASSERT_TRUE(store_->append_batch(batches_[1]).is_ok());
  ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 1)).is_ok());
  EXPECT_EQ(list_salvaged_keys(), "bc");

  store_->discard_epoch(kReplica, 1);
  simulation_.run_for(10s);
  EXPECT_EQ(disk_.get_file_count(), kManifestNames.size());
}

TEST_F(DiskDamageTest, StartsWithABadSectorInAPendingSegment) {
  store_.crash_node();
  disk_.add_bad_sector(kSegmentName, 13'000);
  ASSERT_TRUE(store_.try_restart_node().is_ok());
  EXPECT_EQ(store_->get_durable_digest(kReplica, 1), Digest());
  EXPECT_EQ(list_salvaged_keys(), "ac");
}

TEST_F(DiskDamageTest, FindsTheTrailerOfADamagedSegmentInAReusedFile) {
  store_.crash_node();
  simulation::DiskImage image = disk_.capture_image();
  image[kSegmentName] += std::string(5 << 20, 's');
  image[kSegmentName][sizeof(Hash128) + 3] ^= 0x40;  // The size of the first batch.
  disk_.restore_image(image);
  store_.restart_node();
  EXPECT_EQ(list_salvaged_keys(), "abc");
}

// The parameter says whether the manifest lists the pending segment, as it does a full one.
class BatchTableDamageTest : public DiskDamageTest, public ::testing::WithParamInterface<bool> {};

TEST_P(BatchTableDamageTest, PackedBatchesServeASalvage) {
  constexpr uint64_t kSessionId = 0x1122334455667788;  // Only the batch table has it.
  store_->discard_epoch(kReplica, 1);
  batches_.clear();
  for (uint32_t rank = 0; const char* key : {"d", "e"}) {
    std::vector<OwnedRecord> records{
        {RecordKind::kPut, kPutObject, key, {}, std::string(100, 'v')}};
    batches_.push_back(
        make_batch({kContainer, 1, kReplica.group, {rank++, kSessionId, 0}}, records));
    ASSERT_TRUE(store_->append_batch(batches_.back()).is_ok());
  }
  ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 1)).is_ok());
  const auto restart_store = [&] {
    store_.wait_until_idle();
    store_.crash_node();
    store_.restart_node();
  };
  if (GetParam()) restart_store();
  store_.wait_until_idle();
  std::string session_bytes;
  append_fixed(session_bytes, kSessionId);
  store_.flip_bit_in(session_bytes);
  for (int count = 0; count < 2; ++count) {
    restart_store();
    EXPECT_EQ(store_->get_durable_digest(kReplica, 1), Digest());
    EXPECT_EQ(list_salvaged_keys(), "de");
    ASSERT_TRUE(simulation_.run_task(store_->force_manifest_write()).is_ok());
  }
  batches_.pop_back();
  EXPECT_EQ(list_salvaged_keys(), "") << "the commit has other batches";
}

INSTANTIATE_TEST_SUITE_P(IsListed, BatchTableDamageTest, ::testing::Bool());

TEST_F(DiskDamageTest, StartReplacesAManifestWithABadSector) {
  install_epoch();
  for (const char* name : kManifestNames) {
    store_.crash_node();
    disk_.add_bad_sector(name, 0);
    ASSERT_TRUE(store_.try_restart_node().is_ok());
    EXPECT_EQ(store_->get_replica_state(kReplica).installed_through, 1U);
    store_.wait_until_idle();
  }
}

TEST_F(DiskDamageTest, FullDiskKeepsTheBlocksOfAManifestWithABadSector) {
  install_epoch();
  store_.crash_node();
  disk_.add_bad_sector(kManifestNames[0], 0);
  disk_.get_options().capacity_bytes = disk_.get_used_bytes() / 2;
  ASSERT_TRUE(store_.try_restart_node().is_ok());
  EXPECT_TRUE(simulation_.run_task(store_->flush_all()).is_ok());
}

TEST_F(DiskDamageTest, StartsOnAReadOnlyMountWithAnUnfinishedSegment) {
  install_epoch();
  const Batch batch = make_put_batch(kReplica, 2, 0, "d", std::string(100'000, 'd'));
  ASSERT_TRUE(store_->append_batch(batch).is_ok());
  ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 2)).is_ok());
  store_.crash_node();
  simulation::DiskImage image = disk_.capture_image();
  image.at("2-7-2.segment").resize(batch.bytes.size() + 1);  // The trailer is torn.
  disk_.restore_image(image);
  disk_.get_options().failure = simulation::DiskFailure::kMountedReadOnly;
  ASSERT_EQ(store_.try_restart_node().to_string(), "ok");
  EXPECT_EQ(list_salvaged_keys(), "abc");

  disk_.get_options().failure = simulation::DiskFailure::kNone;
  simulation_.run_for(10s);
  EXPECT_TRUE(disk_.capture_image().contains("2-7-2.segment"));
}

TEST_F(DiskDamageTest, StartsOnAReadOnlyMountWithOneManifestFile) {
  install_epoch();
  store_.crash_node();
  simulation::DiskImage image = disk_.capture_image();
  image.erase("MANIFEST-0");
  disk_.restore_image(image);
  disk_.get_options().failure = simulation::DiskFailure::kMountedReadOnly;
  ASSERT_EQ(store_.try_restart_node().to_string(), "ok");
  EXPECT_EQ(list_salvaged_keys(), "abc");

  disk_.get_options().failure = simulation::DiskFailure::kNone;
  simulation_.run_for(10s);
  EXPECT_TRUE(disk_.capture_image().contains("MANIFEST-0"));
}

TEST_F(DiskDamageTest, StartsWhileSyncsFailAndReportsNothingAsDurable) {
  install_epoch();
  const Batch batch = make_put_batch(kReplica, 2, 0, "d", "value");
  ASSERT_TRUE(store_->append_batch(batch).is_ok());
  ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 2)).is_ok());
  store_.crash_node();
  disk_.get_options().failure = simulation::DiskFailure::kReadOnly;
  ASSERT_EQ(store_.try_restart_node().to_string(), "ok");
  simulation_.run_for(10s);
  EXPECT_EQ(list_salvaged_keys(), "abc");
  EXPECT_EQ(store_->get_replica_state(kReplica).durable_through, 0U);
  EXPECT_FALSE(store_->is_recovery_durable());
  EXPECT_EQ(simulation_.run_task(store_->flush_epoch(kContainer, 2)).code(), ErrorCode::kIoError);

  disk_.get_options().failure = simulation::DiskFailure::kNone;
  simulation_.run_for(10s);
  EXPECT_EQ(store_->get_replica_state(kReplica).durable_through, 1U);
  EXPECT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 2)).is_ok());
  EXPECT_EQ(store_->get_durable_digest(kReplica, 2), compute_digest({batch}));
}

TEST_F(DiskDamageTest, StartFailsIfAPendingSegmentCanBeNeitherSyncedNorRead) {
  store_.crash_node();
  const simulation::DiskImage image = disk_.capture_image();
  for (size_t offset = 0; offset < image.at(kSegmentName).size(); offset += kDiskBlockBytes) {
    disk_.add_bad_sector(kSegmentName, offset);
  }
  disk_.get_options().failure = simulation::DiskFailure::kReadOnly;
  EXPECT_EQ(store_.try_restart_node().code(), ErrorCode::kIoError);
  disk_.get_options().failure = simulation::DiskFailure::kNone;
  simulation_.run_for(10s);
  EXPECT_TRUE(disk_.capture_image().contains(kSegmentName));
}

TEST_F(DiskDamageTest, StartFailsIfNoManifestIsReadable) {
  install_epoch();
  store_.crash_node();
  disk_.add_bad_sector(kManifestNames[0], 0);
  disk_.flip_bit(kManifestNames[1], 0);
  EXPECT_EQ(store_.try_restart_node().code(), ErrorCode::kIoError);
  EXPECT_TRUE(disk_.capture_image().contains(kSegmentName));
}

// See journal/bugs/losses/damaged-manifests-lose-a-copy.md.
TEST_F(DiskDamageTest, KnownIssueRewrittenRecordsOutliveDamageToBothManifests) {
  install_epoch();
  ASSERT_TRUE(store_.import_replica(store_, kReplica, 0).is_ok());
  store_.wait_until_idle();
  ASSERT_EQ(list_salvaged_keys(), "abc");
  store_.crash_node();
  for (const char* name : kManifestNames) disk_.flip_bit(name, 0);
  store_.restart_node();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_salvaged_keys(), "abc"), "list_salvaged_keys");
}

TEST_F(DiskDamageTest, ScrubberRestoresDamagedAndMissingManifests) {
  install_epoch();
  disk_.flip_bit(kManifestNames[0], 0);
  simulation_.run_for(kScrubInterval);
  ASSERT_TRUE(simulation_.run_task(disk_.remove_file(kManifestNames[1])).is_ok());
  simulation_.run_for(kScrubInterval + 1min);
  store_.crash_node();
  disk_.flip_bit(kManifestNames[0], 1);
  store_.restart_node();
  EXPECT_EQ(store_->get_replica_state(kReplica).installed_through, 1U);
}

TEST_F(DiskDamageTest, ScrubberCoversAllReplicasDespiteNewOnesAndRestarts) {
  constexpr uint64_t kDamagedReplicaCount = 100;
  for (uint64_t index = 0; index < kDamagedReplicaCount; ++index) {
    const std::string value = fmt::format("value {:100}", index);
    add_replica(100 + index, value);
    store_.flip_bit_in(value);
  }
  for (uint64_t index = 0; index < 6; ++index) {
    add_replica(1000 + index, "value");
    simulation_.run_for(kScrubInterval / 5);
    store_.crash_node();
    store_.restart_node();
  }
  EXPECT_EQ(std::ranges::count_if(
                store_->list_replicas(),
                [&](ReplicaId replica) { return store_->get_replica_state(replica).is_damaged; }),
            kDamagedReplicaCount);
}

}  // namespace
}  // namespace epochstore::storage::testing
