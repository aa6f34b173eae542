// Space, write amplification and growth with age, as counts of bytes and files on a simulated disk.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "storage/aggregation/test_aggregation.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

constexpr EpochNumber kYearEpochCount = 35'040;

TEST_F(AggregationTest, FreesCheckpointsAroundPinWithoutCopying) {
  constexpr size_t kChunkBytes = 100'003;
  constexpr uint64_t kEpochBytes = 50 * kChunkBytes;
  std::string pinned_chunk;
  for (int count = 0; count < 20; ++count) {
    const std::vector<OwnedRecord> records = generate_checkpoint(50, kChunkBytes);
    commit_epoch(records);
    if (epoch_ == 3) {
      pins_.insert(epoch_);
      pinned_chunk = records[7].payload;
    }
    simulation_.run_for(1s);
  }
  EXPECT_LE(get_space_amplification(3 * kEpochBytes), 1.05);
  EXPECT_LE(get_write_amplification(), 1.05);
  EXPECT_TRUE(read_chunk(3, 7, kChunkBytes) == pinned_chunk);
  EXPECT_EQ(store_->get_retained_bytes(kContainer)[3], kEpochBytes);

  pins_.clear();
  send_retention();
  EXPECT_LE(get_space_amplification(2 * kEpochBytes), 1.05);
  EXPECT_LT(restart_store(), 64U << 10);
}

TEST_F(AggregationTest, AnalyzesASmallOverwriteOnRequest) {
  constexpr size_t kChunkBytes = 100;
  retain_count_ = 1;
  commit_epoch(generate_checkpoint(50'000, kChunkBytes));
  store_->request_analysis(kContainer);
  simulation_.run_for(200ms);
  const auto get_live_bytes = [&] { return store_->get_container_usage(kContainer).live_bytes; };
  const uint64_t live_bytes = get_live_bytes();

  commit_epoch(generate_checkpoint(200, kChunkBytes));
  simulation_.run_for(200ms);
  EXPECT_GE(get_live_bytes(), live_bytes + 200 * kChunkBytes);
  store_->request_analysis(kContainer);
  simulation_.run_for(200ms);
  EXPECT_LT(get_live_bytes(), live_bytes + 50 * kChunkBytes);
}

TEST_F(AggregationTest, AnalysisThatOverlapsCommitsCreditsLiveBytesToItsNewestEpoch) {
  constexpr size_t kChunkCount = 20'000;
  for (const uint32_t group : {0, 1, 2}) {
    const ReplicaId replica{kContainer, GroupId(group)};
    for (const EpochNumber epoch : {1, 3}) {
      // Epoch 3 only overwrites one chunk.
      std::vector<OwnedRecord> records = generate_checkpoint(epoch == 1 ? kChunkCount : 1, 10);
      const Batch batch = make_batch({kContainer, epoch, replica.group, {0, 1, 0}}, records);
      ASSERT_TRUE(store_.commit_batches(replica, epoch, {batch}).is_ok());
    }
  }
  store_->set_retained_epochs(kContainer, 1, {1});
  ASSERT_TRUE(simulation_.run_until(
      [&] { return store_.get_metric("storage_aggregated_record_count_total") != 0; }, 1min));
  store_->set_retained_epochs(kContainer, 3, {2, 3});
  ASSERT_TRUE(
      simulation_.run_until([&] { return !store_->get_retained_bytes(kContainer).empty(); }, 1min));
  // The leader drops the bytes of every other epoch once that is released.
  const auto [epoch, byte_count] = *store_->get_retained_bytes(kContainer).rbegin();
  EXPECT_EQ(epoch, 2);
  EXPECT_GE(byte_count, 3 * kChunkCount * 10);
}

TEST_F(AggregationTest, CompactsPartialOverwrites) {
  constexpr uint32_t kChunkBytes = 400'000;
  constexpr uint32_t kWindowBytes = 60'000;
  retain_count_ = 1;
  std::vector<OwnedRecord> expected = generate_checkpoint(50, kChunkBytes);
  commit_epoch(expected);
  while (epoch_ < 96) {
    std::vector<OwnedRecord> records;
    for (int count = 0; count < 10; ++count) {
      const uint64_t chunk_index = random_.generate_below(expected.size());
      const auto offset = static_cast<uint32_t>(random_.generate_below(kChunkBytes - kWindowBytes));
      records.push_back(make_write(chunk_index, offset, generate_bytes(random_, kWindowBytes)));
      expected[chunk_index].payload.replace(offset, kWindowBytes, records.back().payload);
    }
    commit_epoch(records);
    simulation_.run_for(500ms);
  }
  EXPECT_LE(get_space_amplification(50 * kChunkBytes), 1.2);
  EXPECT_LE(get_write_amplification(), 2);
  for (size_t index = 0; index < expected.size(); ++index) {
    EXPECT_TRUE(read_chunk(epoch_, index, kChunkBytes) == expected[index].payload) << index;
  }
}

// Data assimilation: windows of a grid whose first epoch stays pinned, with idle time between
// epochs.
TEST_F(AggregationTest, MeetsBothAmplificationTargetsBetweenPausedEpochs) {
  constexpr uint32_t kChunkBytes = 400'000;
  constexpr uint32_t kWindowBytes = 20'000;
  constexpr size_t kChunkCount = 20;
  retain_count_ = 1;
  pins_ = {1};
  std::vector<OwnedRecord> expected = generate_checkpoint(kChunkCount, kChunkBytes);
  commit_epoch(expected);
  std::vector<RunList> untouched_runs(kChunkCount, {{0, kChunkBytes}});
  while (epoch_ < 96) {
    std::vector<OwnedRecord> records;
    uint64_t visible_bytes = kChunkCount * kChunkBytes;
    for (size_t index = 0; index < kChunkCount; ++index) {
      const auto offset = static_cast<uint32_t>(random_.generate_below(kChunkBytes - kWindowBytes));
      records.push_back(make_write(index, offset, generate_bytes(random_, kWindowBytes)));
      expected[index].payload.replace(offset, kWindowBytes, records.back().payload);
      untouched_runs[index] = subtract_runs(untouched_runs[index], {{offset, kWindowBytes}});
      visible_bytes += kChunkBytes - count_bytes(untouched_runs[index]);
    }
    commit_epoch(records);
    ASSERT_LE(get_space_amplification(visible_bytes), 1.2) << "epoch " << epoch_;
  }
  EXPECT_LE(get_write_amplification(), 2);
  for (size_t index = 0; index < kChunkCount; ++index) {
    EXPECT_TRUE(read_chunk(epoch_, index, kChunkBytes) == expected[index].payload) << index;
  }
}

TEST_F(AggregationTest, AppendsWithoutCopyingOrScanningEachEpoch) {
  constexpr size_t kChunkCount = 1000;
  constexpr size_t kChunkBytes = 400;
  while (epoch_ < 96) {
    std::vector<OwnedRecord> records;
    for (size_t index = 0; index < kChunkCount; ++index) {
      records.push_back(
          make_write(epoch_ * kChunkCount + index, 0, generate_bytes(random_, kChunkBytes)));
    }
    commit_epoch(records, kChunkCount);
    simulation_.run_for(100ms);
  }
  store_.wait_until_idle();
  EXPECT_EQ(store_.get_metric("storage_compactions_total"), 0);
  // An analysis after each epoch would examine each entry 48 times.
  EXPECT_LE(store_.get_metric("storage_aggregated_record_count_total"), 12 * 96 * kChunkCount);
}

// One small deletion gives no sign of the space that it frees.
TEST_F(AggregationTest, FreesDeletedValueAtAnalysisDeadline) {
  constexpr size_t kKeyCount = 50'000;
  constexpr size_t kLargeValueBytes = 3'000'000;
  retain_count_ = 1;
  commit_epoch({make_put(kKeyCount, generate_bytes(random_, kLargeValueBytes))});
  std::vector<OwnedRecord> records;
  for (size_t index = 0; index < kKeyCount; ++index) records.push_back(make_put(index, "value"));
  commit_epoch(records, 1000);
  store_.wait_until_idle();
  const uint64_t used_bytes = store_.get_disk().get_used_bytes();

  commit_epoch({{RecordKind::kDeleteKey, kObject, make_put(kKeyCount, {}).key}});
  simulation_.run_for(20s);
  EXPECT_LE(store_.get_disk().get_used_bytes(), used_bytes - kLargeValueBytes * 9 / 10);
}

// Segments of inline values end at the limit on entry memory, each with records of every group.
TEST_F(AggregationTest, FreesDeletedAndShortenedValuesBesideManyKeysOnceWritesEnd) {
  constexpr size_t kKeyCount = 150'000;
  constexpr size_t kLargeValueBytes = 3'000'000;
  retain_count_ = 1;
  std::vector<OwnedRecord> records;
  records.reserve(kKeyCount);
  for (size_t index = 0; index < kKeyCount; ++index) records.push_back(make_put(index, "value"));
  commit_epoch(records, 1000);
  commit_epoch({make_put(0, generate_bytes(random_, kLargeValueBytes)),
                make_put(1, generate_bytes(random_, kLargeValueBytes))});
  simulation_.run_for(4s);

  for (const OwnedRecord& record :
       {OwnedRecord{RecordKind::kDeleteKey, kObject, make_put(0, {}).key}, make_put(1, "short")}) {
    const uint64_t used_bytes = store_.get_disk().get_used_bytes();
    commit_epoch({record});
    simulation_.run_for(6s);
    EXPECT_LE(store_.get_disk().get_used_bytes(), used_bytes - kLargeValueBytes * 9 / 10);
  }
}

TEST_F(AggregationTest, MergesIndexSegmentsByGroup) {
  constexpr uint32_t kGroupCount = 400;  // So many that each output of the merge has several.
  constexpr size_t kKeysPerBatch = 4;
  TestStore store(simulation_, "small-memory", {.memory_bytes = uint64_t{1} << 20});
  const auto get_value = [](uint32_t group, size_t index) {
    return fmt::format("{}", group + index);
  };
  for (epoch_ = 1; epoch_ <= 40; ++epoch_) {
    std::vector<Batch> batches;
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      std::vector<OwnedRecord> records;
      for (size_t index = (epoch_ - 1) * kKeysPerBatch; index < epoch_ * kKeysPerBatch; ++index) {
        records.push_back(make_put(index, get_value(group, index)));
      }
      batches.push_back(make_batch({kContainer, epoch_, GroupId(group), {0, 1, group}}, records));
      ASSERT_TRUE(store->append_batch(batches.back()).is_ok());
    }
    for (const Batch& batch : batches) {
      ASSERT_TRUE(store.commit_batches({kContainer, batch.header.group}, epoch_, {batch}).is_ok());
    }
    store->set_retained_epochs(kContainer, epoch_, {epoch_});
  }
  store.wait_until_idle();
  store.crash_node();
  store.restart_node();

  const uint64_t read_bytes = store.get_disk().get_read_bytes();
  for (uint32_t group = 0; group < kGroupCount; ++group) {
    const std::shared_ptr<View> view = store->open_view({kContainer, GroupId(group)}, 40);
    for (size_t index = 0; index < 40 * kKeysPerBatch; index += 53) {
      const auto value = simulation_.run_task(view->get_value(kObject, make_put(index, {}).key));
      ASSERT_TRUE(*value);
      EXPECT_EQ((*value)->view(), get_value(group, index));
      // The first lookup loads the directories of all of its replica's segments.
      if (group != 0 || index != 0) continue;
      EXPECT_LE(store.get_disk().get_read_bytes() - read_bytes, 48U << 10);
    }
  }
}

TEST_F(AggregationTest, StoresSmallValuesCompactly) {
  constexpr size_t kKeyCount = 20'000;
  for (const size_t records_per_batch : {100, 1}) {
    std::vector<OwnedRecord> records;
    for (size_t index = 0; index < kKeyCount; ++index) {
      records.push_back(make_put(index, generate_bytes(random_, 256)));
    }
    retain_count_ = 1;
    commit_epoch(records, records_per_batch);
    const uint64_t visible_bytes = kKeyCount * (records[0].key.size() + 256);
    EXPECT_LE(get_space_amplification(visible_bytes), 1.2) << records_per_batch;
  }
}

TEST_F(AggregationTest, MergesLiveRecordsWhoseIndexExceedsSpaceTarget) {
  constexpr uint32_t kRunBytes = 40;
  constexpr uint32_t kRunCount = 20'000;
  std::vector<OwnedRecord> records;
  for (uint32_t index = 0; index < kRunCount; ++index) {
    records.push_back(
        make_write(index % 4, index / 4 * kRunBytes, generate_bytes(random_, kRunBytes)));
  }
  commit_epoch(records);
  EXPECT_LE(get_space_amplification(uint64_t{kRunCount} * kRunBytes), 1.2);
}

TEST_F(AggregationTest, DropsTombstonesAndRaisesHorizon) {
  retain_count_ = 1;
  TestStore target(simulation_, "target");
  commit_epoch({make_put(1, "value")});
  ASSERT_TRUE(target.import_replica(store_, kReplica, 0).is_ok());
  commit_epoch({{RecordKind::kDeleteKey, kObject, make_put(1, {}).key}});
  store_.wait_until_idle();
  EXPECT_EQ(store_.get_metric("storage_segment_count"), 0);

  restart_store();
  EXPECT_EQ(store_->open_export(kReplica, 1)->get_range().after_epoch, 0U);
  ASSERT_TRUE(target.import_replica(store_, kReplica, 1).is_ok());
  const std::shared_ptr<View> view = target->open_view(kReplica, 2);
  EXPECT_FALSE(*simulation_.run_task(view->get_value(kObject, make_put(1, {}).key)));
}

// Rank 1's write hides rank 0's only for a merge that overlooks rank 1's later erasure.
TEST_F(AggregationTest, MergeOfSmallSegmentsRespectsRangeTombstonesInOtherSegments) {
  std::vector<std::vector<OwnedRecord>> records{
      {make_put(0, "visible")},
      {make_put(0, "erased")},
      {{RecordKind::kEraseKey, kObject, make_put(0, {}).key}}};
  for (size_t index = 1; index < 5000; ++index) {
    records[2].push_back(make_put(index, generate_bytes(random_, 200)));
  }
  std::vector<Batch> batches;
  for (uint32_t index = 0; index < 3; ++index) {
    const BatchKey key{std::min(index, 1U), 1, index};
    batches.push_back(make_batch({kContainer, 1, kReplica.group, key}, records[index], index));
  }
  ASSERT_TRUE(store_->append_batch(batches[0]).is_ok() && store_->append_batch(batches[1]).is_ok());
  ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 1)).is_ok());
  ASSERT_TRUE(store_.commit_batches(kReplica, ++epoch_, batches).is_ok());
  while (epoch_ < 80) commit_epoch({make_put(10'000 + epoch_, "other")});
  store_.wait_until_idle();
  ASSERT_GT(store_.get_metric("storage_compactions_total"), 0);

  const std::shared_ptr<View> view = store_->open_view(kReplica, epoch_);
  const auto value = simulation_.run_task(view->get_value(kObject, make_put(0, {}).key));
  ASSERT_TRUE(*value);
  EXPECT_EQ((*value)->view(), "visible");
}

TEST_F(AggregationTest, FreesSpaceOnFullDisk) {
  constexpr uint32_t kChunkBytes = 100'000;
  store_.get_disk().get_options().capacity_bytes = uint64_t{20} << 20;
  simulation_.run_for(5s);
  // Each epoch's first chunk stays visible, so no segment becomes wholly dead.
  const auto generate_epoch = [&] {
    std::vector<OwnedRecord> records = generate_checkpoint(10, kChunkBytes);
    records[0].key = encode_chunk_key(Shape{100 + epoch_});
    return records;
  };
  Status status;
  for (; status.is_ok(); pins_.insert(epoch_)) status = try_commit(generate_epoch());
  ASSERT_EQ(status.code(), ErrorCode::kNoSpace);
  store_->discard_epoch(kReplica, epoch_ + 1);

  pins_.clear();
  send_retention();
  EXPECT_LE(get_space_amplification((epoch_ + 18) * kChunkBytes), 1.2);
  commit_epoch(generate_epoch());
}

TEST_F(AggregationTest, YearOfOverwritingEpochsLeavesNothingBehind) {
  std::string payload;
  double max_segment_count = 0;
  while (epoch_ < kYearEpochCount) {
    payload = generate_bytes(random_, 500);
    commit_epoch({make_write(0, 0, payload), make_put(epoch_ % 3, "value")}, 2);
    simulation_.run_for(20ms);
    max_segment_count = std::max(max_segment_count, store_.get_metric("storage_segment_count"));
  }
  EXPECT_LE(max_segment_count, 16);
  EXPECT_LT(restart_store(), 16U << 10);
  EXPECT_LT(store_.get_disk().get_used_bytes(), 64U << 10);
  EXPECT_TRUE(read_chunk(epoch_, 0, 500) == payload);
}

TEST_F(AggregationTest, YearOfAppendingEpochsKeepsFilesAndReadsBounded) {
  constexpr uint32_t kStepBytes = 96;
  std::string series;
  double max_segment_count = 0;
  while (epoch_ < kYearEpochCount) {
    const std::string step = generate_bytes(random_, kStepBytes);
    commit_epoch({make_write(0, static_cast<uint32_t>(series.size()), step)});
    series += step;
    simulation_.run_for(20ms);
    max_segment_count = std::max(max_segment_count, store_.get_metric("storage_segment_count"));
  }
  EXPECT_LE(max_segment_count, 64);
  EXPECT_LE(get_space_amplification(series.size()), 1.2);
  // The work per epoch is a small constant, not the whole history.
  EXPECT_LE(store_.get_metric("storage_aggregated_record_count_total"), 200 * kYearEpochCount);
  EXPECT_LT(restart_store(), 16U << 10);

  const uint64_t read_bytes = store_.get_disk().get_read_bytes();
  EXPECT_TRUE(read_chunk(epoch_, 0, static_cast<uint32_t>(series.size())) == series);
  EXPECT_LE(store_.get_disk().get_read_bytes() - read_bytes, series.size() * 6 / 5);
}

}  // namespace
}  // namespace epochstore::storage::testing
