#include "storage/read/segment_locator.h"

#include <gtest/gtest.h>

#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

constexpr ReplicaId kReplica{kContainer, GroupId(0)};
constexpr ObjectId kArray{3, 3};
constexpr uint32_t kChunkBytes = 9000;

// All chunks are in one row, so that only the locator can exclude segments.
std::string make_key(uint64_t index) { return encode_chunk_key(Shape{0, index}); }

// Each rank's batch fills a segment, with one chunk. Rank 0 also puts a key.
class SegmentedStore {
 public:
  explicit SegmentedStore(uint64_t memory_bytes = uint64_t{64} << 20, uint64_t seed = 1)
      : simulation(seed),
        store(simulation, "server", {.memory_bytes = memory_bytes, .segment_bytes = kChunkBytes}),
        random_(seed) {}

  // Overwrites the first `chunk_count` chunks.
  void commit_chunks(uint32_t chunk_count) {
    const EpochNumber epoch = chunk_epochs_.size();
    std::vector<EpochNumber> chunk_epochs = chunk_epochs_.back();
    chunk_epochs.resize(std::max<size_t>(chunk_epochs.size(), chunk_count));
    std::vector<Batch> batches;
    for (uint32_t rank = 0; rank < chunk_count; ++rank) {
      chunk_epochs[rank] = epoch;
      std::vector<OwnedRecord> records{{RecordKind::kWrite, kArray, make_key(rank),
                                        encode_region({{0, kChunkBytes}}),
                                        make_chunk(epoch, rank)}};
      if (rank == 0) {
        records.push_back({RecordKind::kPut, kPutObject, "step", {}, std::to_string(epoch)});
      }
      batches.push_back(make_batch({kContainer, epoch, kReplica.group, {rank, 1, 0}}, records));
    }
    chunk_epochs_.push_back(std::move(chunk_epochs));
    ASSERT_TRUE(store.commit_batches(kReplica, epoch, batches).is_ok());
  }

  // Returns the mean count of probed segments.
  double check_random_reads(EpochNumber epoch, int read_count) {
    const double initial_count = get_probe_count();
    for (int count = 0; count < read_count; ++count) {
      const uint64_t index = random_.generate_below(chunk_epochs_[epoch].size());
      const std::shared_ptr<View> view = store->open_view(kReplica, epoch);
      const Result<Buffer> data =
          simulation.run_task(view->read_chunk(kArray, make_key(index), {{0, kChunkBytes}}, "."));
      EXPECT_TRUE(data.is_ok() && data->view() == make_chunk(chunk_epochs_[epoch][index], index))
          << "epoch " << epoch << ", chunk " << index;
      simulation.run_for(10ms);
    }
    return (get_probe_count() - initial_count) / read_count;
  }

  double get_probe_count() const { return store.get_metric("storage_segment_probes_total"); }
  double get_locator_bytes() const { return store.get_metric("storage_locator_memory_bytes"); }

  simulation::Simulation simulation;
  TestStore store;

 private:
  static std::string make_chunk(EpochNumber epoch, uint64_t index) {
    return fmt::format("{:10}{:{}}", epoch, index, kChunkBytes - 10);
  }

  simulation::Random random_;
  std::vector<std::vector<EpochNumber>> chunk_epochs_{{}};  // By view: each chunk's last write.
};

TEST(SegmentLocatorTest, ReadsProbeOneOf1800SegmentsPerEpoch) {
  SegmentedStore fixture;
  fixture.commit_chunks(1800);
  fixture.commit_chunks(1800);
  ASSERT_EQ(fixture.store.get_metric("storage_segment_count"), 3600);
  fixture.check_random_reads(2, 10);
  EXPECT_EQ(fixture.get_locator_bytes(), 0) << "10 reads do not justify reading the indexes";

  fixture.check_random_reads(2, 1000);
  EXPECT_EQ(fixture.check_random_reads(2, 500), 1);
  EXPECT_EQ(fixture.store.get_metric("storage_created_views_total"), 1);

  // A small commit keeps the table, and its manifest edit names only the new segment.
  fixture.check_random_reads(1, 1000);
  for (int count = 0; count < 2; ++count) fixture.commit_chunks(1);
  fixture.store.wait_until_idle();
  int snapshot_count = 0;
  for (int count = 0; count < 4; ++count) {
    const double initial_bytes = fixture.store.get_metric("storage_written_bytes_total");
    fixture.commit_chunks(1);
    EXPECT_LE(fixture.check_random_reads(5, 100), 5);
    const double final_bytes = fixture.store.get_metric("storage_written_bytes_total");
    // A segment of 12 KiB, and one block each for its index copy and the two manifest edits.
    if (final_bytes - initial_bytes != (12 << 10) + 3 * kDiskBlockBytes) ++snapshot_count;
  }
  EXPECT_LE(snapshot_count, 1) << "only a commit that fills the edit log writes a snapshot";

  const double initial_count = fixture.get_probe_count();
  const std::shared_ptr<View> view = fixture.store->open_view(kReplica, 2);
  const auto page = fixture.simulation.run_task(
      view->list_keys({.object = kPutObject, .limit = 9, .include_values = true, .max_bytes = 99}));
  EXPECT_EQ(page->entries, (std::vector<KeyValuePair>{{"step", "2"}}));
  EXPECT_EQ(fixture.get_probe_count() - initial_count, 2);
}

TEST(SegmentLocatorTest, ReleasedEpochsFreeTheirRowsAndSegments) {
  SegmentedStore fixture;
  for (EpochNumber epoch = 1; epoch <= 3; ++epoch) fixture.commit_chunks(100);
  fixture.check_random_reads(2, 400);
  const double one_epoch_bytes = fixture.get_locator_bytes();
  fixture.check_random_reads(1, 400);
  EXPECT_GT(fixture.get_locator_bytes(), one_epoch_bytes);

  // An open view keeps its segments, and their rows with them.
  std::shared_ptr<View> view = fixture.store->open_view(kReplica, 1);
  fixture.store->set_retained_epochs(kContainer, 3, {2, 3});
  fixture.simulation.run_for(1min);
  EXPECT_EQ(
      fixture.simulation.run_task(view->read_chunk(kArray, make_key(7), {{9, 1}}, "."))->view(),
      "1");
  view.reset();
  fixture.simulation.run_for(1min);
  EXPECT_EQ(fixture.get_locator_bytes(), one_epoch_bytes);
  EXPECT_EQ(fixture.check_random_reads(2, 100), 1);

  fixture.store->set_retained_epochs(kContainer, 3, {3});
  fixture.simulation.run_for(1min);
  EXPECT_EQ(fixture.get_locator_bytes(), 0);
  EXPECT_EQ(fixture.store.get_metric("storage_segment_count"), 100);
}

TEST(SegmentLocatorTest, FullTableMovesToTheEpochThatIsRead) {
  constexpr uint64_t kMemoryBytes = 6000;  // For 150 rows.
  SegmentedStore fixture(kMemoryBytes);
  fixture.commit_chunks(100);
  fixture.commit_chunks(100);
  fixture.check_random_reads(1, 400);
  EXPECT_EQ(fixture.check_random_reads(1, 50), 1);
  fixture.check_random_reads(2, 4800);
  EXPECT_EQ(fixture.check_random_reads(2, 50), 1);
  EXPECT_GT(fixture.check_random_reads(1, 400), 1);
  EXPECT_LT(fixture.get_locator_bytes(), kMemoryBytes / 3);
}

TEST(SegmentLocatorTest, LookupsDuringTheClearingOfAFullTableQueueNoSegmentTwice) {
  SegmentedStore fixture(/*memory_bytes=*/6000);  // For 150 rows.
  fixture.commit_chunks(100);
  fixture.commit_chunks(100);
  fixture.check_random_reads(1, 400);
  // Each lookup costs more probes than a segment's addition, and several start during a disk read.
  std::vector<std::string> keys(300);
  for (size_t index = 0; std::string & key : keys) key = std::to_string(index++);
  const std::vector<std::string_view> key_views(keys.begin(), keys.end());
  fixture.store.get_disk().get_options() = {.min_latency = 3ms, .max_latency = 3ms};
  const std::shared_ptr<View> view = fixture.store->open_view(kReplica, 2);
  ASSERT_TRUE(fixture.simulation.run_task(view->get_values(kPutObject, key_views, 1)).is_ok());
  fixture.simulation.run_for(10s);
  constexpr int kLookupCount = 40;
  int success_count = 0;
  TaskScope tasks;
  for (int count = 0; count < kLookupCount; ++count) {
    tasks.spawn(view->get_values(kPutObject, key_views, 1),
                [&](const auto& values) { success_count += values.is_ok() ? 1 : 0; });
    fixture.simulation.run_for(1ms);
  }
  fixture.simulation.run_for(10s);
  EXPECT_EQ(success_count, kLookupCount);
  EXPECT_EQ(fixture.check_random_reads(2, 50), 1);
}

TEST(SegmentLocatorTest, PartialOverwritesMatchAModelDuringAggregation) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    simulation::Random random(seed);
    SegmentedStore fixture(uint64_t{1} << 20, seed);
    std::vector<EpochNumber> retained_epochs;
    for (EpochNumber epoch = 1; epoch <= 12; ++epoch) {
      fixture.commit_chunks(static_cast<uint32_t>(random.generate_between(1, 40)));
      std::erase_if(retained_epochs, [&](EpochNumber) { return random.generate_bool(0.3); });
      retained_epochs.push_back(epoch);
      fixture.store->set_retained_epochs(kContainer, epoch, retained_epochs);
      for (const EpochNumber retained : retained_epochs) fixture.check_random_reads(retained, 150);
    }
    EXPECT_GT(fixture.get_locator_bytes(), 0);
  }
}

TEST(RepeatedUpdateTest, ScansSkipWhatOneRankOverwroteInOneEpoch) {
  simulation::Simulation simulation(1);
  TestStore store(simulation, "server");
  std::vector<OwnedRecord> records;
  for (int step = 10'000; step < 30'000; ++step) {
    records.push_back({RecordKind::kPut, kPutObject, "step", {}, std::to_string(step)});
    records.push_back(
        {RecordKind::kWrite, kArray, "0", encode_region({{0, 5}}), std::to_string(step)});
  }
  const Batch batch = make_batch({kContainer, 1, kReplica.group, {0, 1, 0}}, records);
  ASSERT_TRUE(store.commit_batches(kReplica, 1, {batch}).is_ok());
  const std::shared_ptr<View> view = store->open_view(kReplica, 1);
  EXPECT_EQ(simulation.run_task(view->get_value(kPutObject, "step"))->value().view(), "29999");
  EXPECT_EQ(simulation.run_task(view->read_chunk(kArray, "0", {{0, 5}}, "."))->view(), "29999");
  const std::unique_ptr<Export> output = store->open_export(kReplica, 0);
  EXPECT_LT(simulation.run_task(output->read_part(1 << 20))->size(), 200);
}

}  // namespace
}  // namespace epochstore::storage::testing
