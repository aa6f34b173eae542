#include <gtest/gtest.h>

#include "storage/format/batch_indexing.h"
#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;
using simulation::CrashKind;

constexpr ReplicaId kReplica{kContainer, GroupId(0)};
constexpr EpochNumber kEpoch = 1;

class PendingBatchesTest : public ::testing::Test {
 protected:
  Batch make_put_batch(BatchKey key, size_t record_count, size_t value_bytes,
                       GroupId group = kReplica.group) {
    std::vector<OwnedRecord> records;
    while (records.size() < record_count) {
      records.push_back({RecordKind::kPut,
                         {5, 5},
                         fmt::format("key/{:010x}", key_count_++),
                         {},
                         generate_bytes(simulation_.get_random(), value_bytes)});
    }
    return make_batch({kContainer, kEpoch, group, key}, records, key.sequence * record_count);
  }

  // Appends one batch for each rank.
  std::vector<Batch> append_batches(uint32_t rank_count, uint32_t sequence, size_t record_count,
                                    size_t value_bytes) {
    std::vector<Batch> batches;
    for (uint32_t rank = 0; rank < rank_count; ++rank) {
      batches.push_back(make_put_batch({rank, 1, sequence}, record_count, value_bytes));
      EXPECT_TRUE(store_->append_batch(batches.back()).is_ok());
    }
    return batches;
  }

  Status flush_epoch() { return simulation_.run_task(store_->flush_epoch(kContainer, kEpoch)); }

  void crash_and_restart(CrashKind kind) {
    store_.crash_node(kind);
    store_.restart_node();
  }

  void expect_durable_batches(const std::vector<Batch>& batches, size_t duplicate_count = 0) {
    EXPECT_EQ(store_->get_durable_digest(kReplica, kEpoch), compute_digest(batches));
    const auto encodings = store_.export_batches(kReplica, kEpoch, duplicate_count);
    ASSERT_TRUE(encodings.is_ok()) << encodings.status().to_string();
    ASSERT_EQ(encodings->size(), batches.size());
    for (const Batch& batch : batches) {
      ASSERT_EQ(encodings->at(batch.header.key).view(), batch.bytes.view());
    }
  }

  void flip_bit_in(std::string_view bytes) {
    for (const auto& [name, contents] : store_.get_disk().capture_image()) {
      const size_t offset = contents.find(bytes);
      if (offset != std::string::npos) return store_.get_disk().flip_bit(name, offset);
    }
    FAIL() << "no file contains the bytes";
  }

  void flip_bit_in_payload(const Batch& batch) {
    RecordReader reader(batch);
    ASSERT_TRUE(reader.read_next());
    flip_bit_in(reader.get_record().payload);
  }

  ErrorCode try_export_batches() { return store_.export_batches(kReplica, kEpoch).status().code(); }

  simulation::Simulation simulation_{1};
  TestStore store_{simulation_, "server"};
  uint64_t key_count_ = 0;
};

TEST_F(PendingBatchesTest, IndexesOfAllOpenEpochsShareOneLimit) {
  constexpr EpochNumber kEpochCount = 40;
  std::vector<OwnedRecord> records(500,
                                   {RecordKind::kPut, {5, 5}, std::string(1000, 'k'), {}, "v"});
  const size_t capacity_bytes = store_->get_memory_budget().get_capacity_bytes();
  size_t peak_bytes = 0;
  store_->get_memory_budget().set_peak_handler(
      0, [&](size_t byte_count) { peak_bytes = std::max(peak_bytes, byte_count); });
  std::map<EpochNumber, Digest> digests;
  for (uint32_t sequence = 0; sequence < 5; ++sequence) {
    for (EpochNumber epoch = 1; epoch <= kEpochCount; ++epoch) {
      const Batch batch = make_batch({kContainer, epoch, kReplica.group, {0, 1, sequence}}, records,
                                     sequence * records.size());
      digests[epoch].add_hash(batch.hash);
      ASSERT_TRUE(store_->append_batch(batch).is_ok());
      simulation_.run_for(10ms);
    }
  }
  EXPECT_GT(peak_bytes, capacity_bytes / 8);
  EXPECT_LT(peak_bytes, capacity_bytes / 2);
  ASSERT_TRUE(simulation_.run_task(store_->flush_all()).is_ok());
  for (const auto& [epoch, digest] : digests)
    EXPECT_EQ(store_->get_durable_digest(kReplica, epoch), digest);
}

TEST_F(PendingBatchesTest, RebuildsAPackedBatchWithoutChecksumsFromEarlierReleases) {
  const std::string value(kMinChecksummedBytes, 'v');
  BatchBuilder builder;
  builder.omit_checksums();
  builder.add_record({.kind = RecordKind::kPut, .key = "large", .payload = value});
  for (uint64_t sequence = 1; sequence < 10; ++sequence) {
    builder.add_record({.kind = RecordKind::kPut, .key = "small", .order = {.sequence = sequence}});
  }
  const Batch batch = builder.finish({kContainer, kEpoch, kReplica.group});
  ASSERT_TRUE(store_->append_batch(batch).is_ok());
  ASSERT_TRUE(flush_epoch().is_ok());
  expect_durable_batches({batch});
  EXPECT_EQ(store_.get_metric("storage_rebuilt_batches_total"), 1);
}

TEST_F(PendingBatchesTest, WritesSmallValuesWithLittleOverhead) {
  const std::vector<Batch> batches = append_batches(2000, 0, 8, 256);
  ASSERT_TRUE(flush_epoch().is_ok());
  const double user_bytes = 2000 * 8 * (14 + 256);
  EXPECT_LT(store_.get_metric("storage_written_bytes_total") / user_bytes, 1.03);
  expect_durable_batches(batches);
}

TEST_F(PendingBatchesTest, RecoversPackedAndVerbatimBatchesOfFlushedSegments) {
  std::vector<Batch> batches;
  for (uint32_t sequence = 0; sequence < 12; ++sequence) {
    const size_t value_bytes = std::array<size_t, 3>{8, 300, 9000}[sequence % 3];
    std::ranges::move(append_batches(100, sequence, 3, value_bytes), std::back_inserter(batches));
  }
  ASSERT_TRUE(flush_epoch().is_ok());
  crash_and_restart(CrashKind::kPowerLoss);
  expect_durable_batches(batches);
}

TEST_F(PendingBatchesTest, ReadIgnoresSegmentThatOpensDuringItsFlush) {
  const std::vector<Batch> batches{make_put_batch({0, 1, 0}, 1, 9000),
                                   make_put_batch({0, 1, UINT32_MAX}, 1, 9000)};
  for (const Batch& batch : batches) ASSERT_TRUE(store_->append_batch(batch).is_ok());
  const auto source = store_->open_batch_export(kContainer);
  source->select_batches({kEpoch, kReplica.group}, {});
  std::optional<size_t> batch_count;
  TaskScope tasks;
  tasks.spawn(source->read_part(SIZE_MAX), [&](auto result) { batch_count = result->size(); });
  ASSERT_TRUE(store_->append_batch(make_put_batch({1, 1, 0}, 1, 9000)).is_ok());
  ASSERT_TRUE(simulation_.run_until([&] { return batch_count.has_value(); }, 10s));
  EXPECT_EQ(batch_count, batches.size());
  EXPECT_TRUE(source->is_finished());
  EXPECT_EQ(store_->get_durable_digest(kReplica, kEpoch), compute_digest(batches));
}

TEST_F(PendingBatchesTest, ExportReturnsTheDifferenceWithReadsLinearInTheSegmentCount) {
  constexpr uint32_t kSegmentCount = 300;
  constexpr uint32_t kRankCount = 4;
  std::set<BatchKey> expected_keys;
  for (uint32_t sequence = 0; sequence < kSegmentCount; ++sequence) {
    for (const Batch& batch : append_batches(kRankCount, sequence, 1, 9000)) {
      expected_keys.insert(batch.header.key);
    }
    ASSERT_TRUE(flush_epoch().is_ok());
  }
  const auto source = store_->open_batch_export(kContainer);
  const auto generate_below = [&](uint32_t limit) {
    return static_cast<uint32_t>(simulation_.get_random().generate_below(limit));
  };
  for (int index = 0; index < 60; ++index) {
    const BatchKey first_key{generate_below(kRankCount + 1), 1, generate_below(kSegmentCount)};
    const BatchRange range{first_key, first_key.sequence + generate_below(40)};
    source->select_batches({kEpoch, kReplica.group}, std::span(&range, 1));
    expected_keys.erase(expected_keys.lower_bound(first_key),
                        expected_keys.upper_bound(range.get_last_key()));
  }
  const uint64_t max_read_count =
      store_.get_disk().get_read_count() + kSegmentCount + expected_keys.size();
  while (!source->is_finished()) {
    const BufferList encodings = *simulation_.run_task(source->read_part(10'000));
    ASSERT_LE(encodings.size(), 2U);
    for (const Buffer& encoding : encodings) {
      ASSERT_EQ(expected_keys.erase(decode_batch(encoding)->header.key), 1U);
    }
  }
  EXPECT_TRUE(expected_keys.empty());
  EXPECT_LE(store_.get_disk().get_read_count(), max_read_count);
}

TEST_F(PendingBatchesTest, RunningExportOutlivesADiscard) {
  append_batches(2, 0, 1, 9000);
  const auto source = store_->open_batch_export(kContainer);
  source->select_batches({kEpoch, kReplica.group}, {});
  EXPECT_EQ(simulation_.run_task(source->read_part(1))->size(), 1U);
  store_->discard_epoch(kReplica, kEpoch);
  simulation_.run_for(1s);
  EXPECT_EQ(simulation_.run_task(source->read_part(1))->size(), 1U);
  EXPECT_TRUE(source->is_finished());
}

TEST_F(PendingBatchesTest, ReindexedBatchesSurviveSecondCrashOnFullDisk) {
  std::vector<Batch> batches = append_batches(5, 0, 1, 9000);
  simulation_.run_for(1s);
  crash_and_restart(CrashKind::kProcess);
  batches.pop_back();  // The last partial disk block was not written.
  ASSERT_EQ(store_->get_durable_digest(kReplica, kEpoch), compute_digest(batches));
  // No manifest lists the segment yet.
  store_.get_disk().get_options().capacity_bytes = store_.get_disk().get_used_bytes();
  crash_and_restart(CrashKind::kPowerLoss);
  expect_durable_batches(batches);
}

TEST_F(PendingBatchesTest, BatchesSurviveProcessCrashSoonAfterWritesEnd) {
  // The first window is too small to be packed; the second is packed.
  std::vector<Batch> batches = append_batches(20, 0, 1, 300);
  simulation_.run_for(1s);
  crash_and_restart(CrashKind::kProcess);
  // The last partial disk block was not written.
  const size_t recovered_count = store_->count_batches(kReplica, kEpoch);
  ASSERT_GE(recovered_count, 10U);
  batches.resize(recovered_count);
  std::ranges::move(append_batches(1000, 1, 1, 300), std::back_inserter(batches));
  simulation_.run_for(3s);
  crash_and_restart(CrashKind::kProcess);
  expect_durable_batches(batches);
}

// In storage format version 3, the index directly follows the batches, with no trailer.
TEST_F(PendingBatchesTest, RecoversUnlistedSegmentOfVersion3OnFullDisk) {
  const std::vector<Batch> batches{make_put_batch({0, 1, 7}, 3, 300),
                                   make_put_batch({1, 1, 9}, 1, 8)};
  std::string contents;
  IndexBuilder index;
  BatchTable table;
  for (const Batch& batch : batches) {
    index_batch({batch.get_view()}, contents.size(), index, table);
    contents += batch.encoding;
  }
  disk::SegmentInfo info;
  contents += IndexEncoder(index, IndexVersion::k3).finish(contents.size(), info);
  contents.resize(round_up(contents.size(), kDiskBlockBytes));
  store_.crash_node();
  store_.get_disk().restore_image({{fmt::format("1-{}-{}.segment", kContainer, kEpoch), contents}});
  store_.get_disk().get_options().capacity_bytes = contents.size();
  store_.restart_node();
  expect_durable_batches(batches);
}

TEST_F(PendingBatchesTest, RestartRejectsUnlistedSegmentWithTornPayload) {
  const std::vector<Batch> batches = append_batches(100, 0, 1, 300);
  ASSERT_TRUE(flush_epoch().is_ok());
  store_.crash_node();
  flip_bit_in_payload(batches[50]);
  store_.restart_node();
  EXPECT_EQ(store_->count_batches(kReplica, kEpoch), 0U);
}

TEST_F(PendingBatchesTest, DamagedPayloadLosesOnlyBatchesOfItsSegment) {
  const std::vector<Batch> first_batches = append_batches(10, 0, 2, 300);
  ASSERT_TRUE(flush_epoch().is_ok());
  const std::vector<Batch> second_batches = append_batches(10, 1, 2, 300);
  ASSERT_TRUE(flush_epoch().is_ok());
  flip_bit_in_payload(first_batches[3]);
  EXPECT_EQ(try_export_batches(), ErrorCode::kCorruption);
  EXPECT_FALSE(store_->has_batch(first_batches[0].header));
  expect_durable_batches(second_batches);
}

TEST_F(PendingBatchesTest, DamagedBatchTableLosesAllBatchesOfTheGroup) {
  const std::vector<Batch> batches = append_batches(10, 0, 2, 300);
  ASSERT_TRUE(flush_epoch().is_ok());
  std::string encoded_sum;
  append_fixed(encoded_sum, compute_digest(batches).sum.high);
  flip_bit_in(encoded_sum);  // In the digest copy, which precedes the table.
  flip_bit_in(encoded_sum);
  EXPECT_EQ(try_export_batches(), ErrorCode::kCorruption);
  EXPECT_EQ(store_->count_batches(kReplica, kEpoch), 0U);
  EXPECT_TRUE(store_.commit_batches(kReplica, kEpoch, batches).is_ok());
}

TEST_F(PendingBatchesTest, RestartCountsBatchInTwoSegmentsOnce) {
  // The other group keeps the first segment alive after the discard.
  ASSERT_TRUE(store_->append_batch(make_put_batch({0, 1, 0}, 1, 300, GroupId(1))).is_ok());
  std::vector<Batch> batches = append_batches(10, 0, 2, 300);
  ASSERT_TRUE(flush_epoch().is_ok());
  store_->discard_epoch(kReplica, kEpoch);
  ASSERT_TRUE(store_->append_batch(batches[3]).is_ok());
  std::ranges::move(append_batches(10, 1, 2, 300), std::back_inserter(batches));
  ASSERT_TRUE(flush_epoch().is_ok());
  crash_and_restart(CrashKind::kPowerLoss);
  expect_durable_batches(batches, /*duplicate_count=*/1);
}

TEST(PendingBatchesMemoryTest, DoesNotGrowWithBatchCount) {
  simulation::Simulation simulation(1);
  TestStore store(simulation, "server");
  if (get_heap_bytes() == 0) GTEST_SKIP() << "a sanitizer replaces the allocator";
  constexpr uint32_t kRankCount = 100;
  constexpr uint32_t kSequenceCount = 3000;
  std::vector<OwnedRecord> records{{RecordKind::kPut, {5, 5}, "key", {}, "value"}};
  for (uint32_t sequence = 0; sequence < kSequenceCount; ++sequence) {
    for (uint32_t rank = 0; rank < kRankCount; ++rank) {
      const BatchHeader header{kContainer, kEpoch, kReplica.group, {rank, 1, sequence}};
      ASSERT_TRUE(store->append_batch(make_batch(header, records, sequence)).is_ok());
    }
  }
  ASSERT_TRUE(simulation.run_task(store->flush_epoch(kContainer, kEpoch)).is_ok());
  ASSERT_EQ(store->get_durable_digest(kReplica, kEpoch).batch_count, kRankCount * kSequenceCount);

  // The simulated disk is on the heap too, but it keeps the files until the simulation continues.
  const int64_t pending_heap_bytes = get_heap_bytes();
  store->discard_epoch(kReplica, kEpoch);
  const int64_t released_bytes = pending_heap_bytes - get_heap_bytes();
  EXPECT_LT(released_bytes, kRankCount * kSequenceCount / 10) << "over 0.1 bytes per batch";
}

}  // namespace
}  // namespace epochstore::storage::testing
