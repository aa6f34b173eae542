#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "storage/test_workload.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kCapacityBytes = uint64_t{16} << 20;
constexpr uint32_t kGroupCount = 16;
constexpr ObjectId kOtherObject{6, 6};

// The store's capacity is far below two of its `segment_bytes`. The peer has no limit.
class FullDiskTest : public ::testing::Test {
 protected:
  static ReplicaId get_replica(uint32_t group) { return {kContainer, GroupId(group)}; }

  // Writes each group's records in batches of one, interleaved with those of the other groups.
  void commit_records(const std::vector<OwnedRecord>& records) {
    ++epoch_;
    std::array<std::vector<Batch>, kGroupCount> batches;
    for (uint32_t index = 0; index < records.size(); ++index) {
      for (uint32_t group = 0; group < kGroupCount; ++group) {
        std::vector record{records[index]};
        batches[group].push_back(
            make_batch({kContainer, epoch_, GroupId(group), {0, 1, index}}, record, index));
        for (const TestStore* store : {&store_, &peer_}) {
          ASSERT_EQ((*store)->append_batch(batches[group].back()).to_string(), "ok");
        }
      }
    }
    for (const TestStore* store : {&store_, &peer_}) {
      ASSERT_TRUE(simulation_.run_task((*store)->flush_epoch(kContainer, epoch_)).is_ok());
      for (uint32_t group = 0; group < kGroupCount; ++group) {
        ASSERT_TRUE(
            (*store)->install_epoch(get_replica(group), epoch_, compute_digest(batches[group])));
      }
    }
    std::vector retained_epochs = snapshot_epochs_;
    retained_epochs.push_back(epoch_);
    store_->set_retained_epochs(kContainer, epoch_, retained_epochs);
    simulation_.run_for(10s);
  }

  // Every fourth value is in kOtherObject.
  void commit_values(uint64_t byte_count) {
    constexpr size_t kValueBytes = 1000;
    std::vector<OwnedRecord> records;
    for (size_t index = 0; index < byte_count / kGroupCount / kValueBytes; ++index) {
      records.push_back({RecordKind::kPut,
                         index % 4 == 0 ? kOtherObject : kPutObject,
                         fmt::format("{:05}/{}", index, epoch_),
                         {},
                         generate_bytes(simulation_.get_random(), kValueBytes)});
    }
    commit_records(records);
  }

  // Release 0.4.0 wrote such segments on every small disk. Returns the used bytes.
  uint64_t fill_disk_with_one_segment() {
    commit_values(kCapacityBytes / 20);
    const uint64_t used_bytes = store_.get_disk().get_used_bytes();
    store_.get_disk().get_options().capacity_bytes = used_bytes + used_bytes / 7;
    simulation_.run_for(3s);
    return used_bytes;
  }

  Result<ViewSummary> compute_summary(const TestStore& store, uint32_t group, EpochNumber epoch) {
    const std::shared_ptr<View> view = store->open_view(get_replica(group), epoch);
    return simulation_.run_task(view->compute_summary());
  }

  simulation::Simulation simulation_{1};
  TestStore store_{
      simulation_, "server", {.segment_bytes = 256 << 20, .capacity_bytes = kCapacityBytes}};
  TestStore peer_{simulation_, "peer"};
  EpochNumber epoch_ = 0;
  std::vector<EpochNumber> snapshot_epochs_;
};

// All replicas use the truncated segment.
TEST_F(FullDiskTest, RepairNeedsRoomForOnlyOneReplica) {
  for (int count = 0; count < 3; ++count) commit_values(kCapacityBytes / 100 * 26);
  store_.crash_node();
  simulation::DiskImage image = store_.get_disk().capture_image();
  image.at("1-7-1.segment").clear();
  store_.get_disk().restore_image(image);
  store_.restart_node();
  store_->set_retained_epochs(kContainer, epoch_, {epoch_});
  for (uint32_t group = 0; group < kGroupCount; ++group) {
    Status status = store_.import_replica(peer_, get_replica(group), 0);
    simulation_.run_for(10s);
    if (!status.is_ok()) status = store_.import_replica(peer_, get_replica(group), 0);
    ASSERT_EQ(status.to_string(), "ok") << "group " << group;
  }
  for (uint32_t group = 0; group < kGroupCount; ++group) {
    EXPECT_EQ(compute_summary(store_, group, epoch_)->digest,
              compute_summary(peer_, group, epoch_)->digest);
  }
}

// Concurrent transfers can take the compaction's space for a moment, as the lower capacity does.
TEST_F(FullDiskTest, RepeatedTransferRetriesACompactionThatHadNoSpace) {
  commit_values(kCapacityBytes / 20);
  simulation::SimulatedDisk& disk = store_.get_disk();
  const uint64_t used_bytes = disk.get_used_bytes();
  disk.get_options().capacity_bytes = used_bytes + used_bytes / 7;
  simulation_.run_for(3s);
  commit_records({{RecordKind::kEraseObject, kOtherObject}});
  std::vector<OwnedRecord> records{{RecordKind::kPut,
                                    kPutObject,
                                    "large",
                                    {},
                                    generate_bytes(simulation_.get_random(), 2 << 20)}};
  const Batch batch = make_batch({kContainer, epoch_ + 1, GroupId(0), {0, 1, 0}}, records);
  ASSERT_TRUE(peer_.commit_batches(get_replica(0), epoch_ + 1, {batch}).is_ok());
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(store_.import_replica(peer_, get_replica(0), epoch_).code(), ErrorCode::kNoSpace);
    simulation_.run_for(5s);
    disk.get_options().capacity_bytes = 3 * used_bytes;
    simulation_.run_for(5s);
  }
  EXPECT_LT(disk.get_used_bytes(), used_bytes / 10 * 9);
}

TEST_F(FullDiskTest, FreesADeletedObjectWhoseValuesAreInterleavedWithOthers) {
  commit_values(kCapacityBytes / 5 * 4);
  commit_records({{RecordKind::kEraseObject, kOtherObject}});
  EXPECT_LT(store_->get_usage().used_bytes, kCapacityBytes / 10 * 7);
}

TEST_F(FullDiskTest, CompactsASegmentAboveTheFreeSpaceDespitePowerLosses) {
  const uint64_t used_bytes = fill_disk_with_one_segment();
  snapshot_epochs_ = {1};
  commit_records({{RecordKind::kEraseObject, kOtherObject}});
  for (Duration run_time = 20ms; run_time < 10s; run_time += run_time / 16) {
    store_->set_retained_epochs(kContainer, epoch_, {epoch_});
    simulation_.run_for(run_time);
    store_.crash_node();
    store_.restart_node();
  }
  EXPECT_LT(store_.get_disk().get_used_bytes(), used_bytes / 10 * 9);
  for (uint32_t group = 0; group < kGroupCount; ++group) {
    EXPECT_EQ(compute_summary(store_, group, epoch_)->digest,
              compute_summary(peer_, group, epoch_)->digest);
  }
}

TEST_F(FullDiskTest, CompactsASegmentAboveTheFreeSpace) {
  const uint64_t used_bytes = fill_disk_with_one_segment();
  commit_records({{RecordKind::kEraseObject, kOtherObject}});
  EXPECT_LT(store_.get_disk().get_used_bytes(), used_bytes / 10 * 9);
}

// See journal/bugs/space/full-disk-blocks-repair.md.
TEST_F(FullDiskTest, KnownIssueSegmentAboveTheFreeSpaceNeedsHoles) {
  const uint64_t used_bytes = fill_disk_with_one_segment();
  store_.get_disk().get_options().can_punch_holes = false;
  commit_records({{RecordKind::kEraseObject, kOtherObject}});
  EXPECT_EQ(store_.get_metric("storage_extent_moves_total"), 0);
  const bool is_freed = store_.get_disk().get_used_bytes() < used_bytes / 10 * 9;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_freed), "is_freed");
}

TEST_F(FullDiskTest, RewindKeepsTheViewOfTheGivenEpochAcrossARestart) {
  for (int count = 0; count < 2; ++count) commit_values(kCapacityBytes / 5);
  for (int round = 0; round < 2; ++round) {
    std::shared_ptr<View> open_view = store_->open_view(get_replica(0), 2);
    store_->rewind_replica(get_replica(0), 1);
    simulation_.run_for(10s);
    EXPECT_EQ(simulation_.run_task(open_view->compute_summary())->digest,
              compute_summary(peer_, 0, 2)->digest);
    open_view.reset();
    store_.crash_node();
    store_.restart_node();
    EXPECT_EQ(store_->get_replica_state(get_replica(0)).installed_through, 1);
    EXPECT_EQ(compute_summary(store_, 0, 2)->digest, compute_summary(peer_, 0, 1)->digest);
    // A full copy has both epochs in one segment.
    ASSERT_TRUE(store_.import_replica(peer_, get_replica(0), 0).is_ok());
  }
}

TEST_F(FullDiskTest, LiveBytesOfASharedSegmentBelongToTheirGroups) {
  store_->set_retained_epochs(kContainer, 0, {});
  std::vector<Batch> batches;
  for (const uint32_t group : {1, 9}) {
    const std::string value = generate_bytes(simulation_.get_random(), size_t{group} * 100'000);
    batches.push_back(make_put_batch(get_replica(group), 1, 0, "key", value));
    ASSERT_TRUE(store_->append_batch(batches.back()).is_ok());
  }
  ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 1)).is_ok());
  for (const Batch& batch : batches) {
    ASSERT_TRUE(
        store_->install_epoch({kContainer, batch.header.group}, 1, compute_digest({batch})));
  }
  for (const bool is_analyzed : {false, true}) {
    const auto live_bytes = store_->get_container_usage(kContainer).live_bytes_by_group;
    for (const uint32_t group : {1, 9}) {
      EXPECT_NEAR(live_bytes.at(GroupId(group)), group * 100'000, 5000) << is_analyzed;
    }
    store_->set_retained_epochs(kContainer, 1, {1});
    simulation_.run_for(10s);
  }
}

TEST_F(FullDiskTest, OmittedEpochLowersOnlyTheGroupsThatHoldItsBytes) {
  const auto install_value = [this](uint32_t group, EpochNumber epoch) {
    const std::string value = generate_bytes(simulation_.get_random(), 100'000);
    const Batch batch = make_put_batch(get_replica(group), epoch, 0, "key", value);
    ASSERT_TRUE(store_->append_batch(batch).is_ok());
    ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, epoch)).is_ok());
    ASSERT_TRUE(store_->install_epoch(get_replica(group), epoch, compute_digest({batch})));
  };
  install_value(1, 1);
  install_value(2, 2);
  install_value(1, 3);
  install_value(2, 4);
  store_->set_retained_epochs(kContainer, 4, {2, 3, 4});
  simulation_.run_for(10s);
  const auto live_bytes =
      store_->get_container_usage(kContainer, std::vector<EpochNumber>{2}).live_bytes_by_group;
  EXPECT_NEAR(live_bytes.at(GroupId(1)), 100'000, 10'000);
  EXPECT_NEAR(live_bytes.at(GroupId(2)), 200'000, 10'000);
}

TEST_F(FullDiskTest, RewindSparesTheOtherGroupsOfAMergedSegment) {
  commit_values(kCapacityBytes / 500);
  snapshot_epochs_ = {1};
  while (store_.get_metric("storage_compactions_total") == 0) commit_values(kCapacityBytes / 500);
  commit_records({{RecordKind::kEraseObject, kOtherObject}});
  store_->rewind_replica(get_replica(1), 1);
  EXPECT_EQ(compute_summary(store_, 1, epoch_)->digest, compute_summary(peer_, 1, 1)->digest);
  ASSERT_TRUE(store_.import_replica(peer_, get_replica(1), 1).is_ok());
  simulation_.run_for(10s);
  for (uint32_t group = 0; group < kGroupCount; ++group) {
    for (const EpochNumber epoch : {EpochNumber{1}, epoch_}) {
      EXPECT_EQ(compute_summary(store_, group, epoch)->digest,
                compute_summary(peer_, group, epoch)->digest);
    }
  }
}

// The leader then reports the lost batches as no_space, and not as digests that differ.
TEST(FilledDriveTest, UsageShowsTheFullDriveOnceAFlushHasFailed) {
  simulation::Simulation simulation(1);
  const TestStore store(simulation, "store");
  store.get_disk().get_options().capacity_bytes = store.get_disk().get_used_bytes();
  const Batch batch = make_put_batch({kContainer, GroupId(0)}, 1, 0, "key", "value");
  ASSERT_EQ(store->append_batch(batch).to_string(), "ok");
  ASSERT_EQ(simulation.run_task(store->flush_epoch(kContainer, 1)).code(), ErrorCode::kNoSpace);
  EXPECT_EQ(store->get_usage().available_bytes, 0);
}

}  // namespace
}  // namespace epochstore::storage::testing
