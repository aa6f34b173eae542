// Compares the analysis of repeated checkpoints with a byte-by-byte model.
#include <gtest/gtest.h>

#include "storage/aggregation/test_aggregation.h"
#include "storage/read/object_range_tombstones.h"

namespace epochstore::storage::testing {
namespace {

constexpr uint32_t kChunkBytes = 6000;

// Tiles that cover the chunk or leave gaps, and may overlap.
std::vector<Run> generate_tiles(simulation::Random& random) {
  const auto overlap_bytes = random.pick_value<int>({0, 0, 0, 100, -100});
  const auto tile_count = static_cast<uint32_t>(random.generate_between(1, 4));
  const uint32_t tile_bytes = (kChunkBytes - 100) / tile_count;
  std::vector<Run> tiles;
  tiles.reserve(tile_count);
  for (uint32_t index = 0; index < tile_count; ++index) {
    tiles.push_back({index * tile_bytes, tile_bytes + overlap_bytes});
  }
  return tiles;
}

struct ChunkModel {
  std::string data = std::string(kChunkBytes, '.');
  std::vector<EpochNumber> writing_epochs = std::vector<EpochNumber>(kChunkBytes);
};

uint64_t count_held_bytes(const ChunkModel& view, const ChunkModel& next_view) {
  uint64_t byte_count = 0;
  for (uint32_t offset = 0; offset < kChunkBytes; ++offset) {
    const EpochNumber epoch = view.writing_epochs[offset];
    byte_count += epoch != 0 && epoch != next_view.writing_epochs[offset] ? 1 : 0;
  }
  return byte_count;
}

void check_retained_views(simulation::Simulation& simulation, TestStore& store,
                          const std::map<EpochNumber, ChunkModel>& views) {
  std::map<EpochNumber, uint64_t> expected_bytes;
  for (auto view = views.begin(); view != views.end(); ++view) {
    const auto next = std::next(view);
    expected_bytes[view->first] =
        count_held_bytes(view->second, next != views.end() ? next->second : ChunkModel());
    const std::shared_ptr<View> reader = store->open_view(kReplica, view->first);
    const Result<Buffer> data = simulation.run_task(
        reader->read_chunk(kObject, encode_chunk_key(Shape{0}), {{0, kChunkBytes}}, "."));
    EXPECT_TRUE(expand_chunk(*data, kChunkBytes, ".") == view->second.data)
        << "epoch " << view->first;
  }
  EXPECT_EQ(store->get_retained_bytes(kContainer), expected_bytes);
}

TEST(LivenessTest, RepeatedCheckpointsMatchModel) {
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    simulation::Simulation simulation(seed);
    simulation::Random& random = simulation.get_random();
    TestStore store(simulation, "server");
    std::vector<epochstore::Run> tiles = generate_tiles(random);
    ChunkModel chunk;
    std::map<EpochNumber, ChunkModel> views;
    for (EpochNumber epoch = 1; epoch <= 20; ++epoch) {
      if (random.generate_bool(0.15)) tiles = generate_tiles(random);
      std::vector<OwnedRecord> records;
      for (const auto [offset, length] : tiles) {
        records.push_back({RecordKind::kWrite, kObject, encode_chunk_key(Shape{0}),
                           encode_region({{offset, length}}), generate_bytes(random, length)});
        chunk.data.replace(offset, length, records.back().payload);
        std::fill_n(chunk.writing_epochs.begin() + offset, length, epoch);
      }
      const Batch batch = make_batch({kContainer, epoch, kReplica.group, {0, 1, 0}}, records);
      ASSERT_TRUE(store.commit_batches(kReplica, epoch, {batch}).is_ok());
      std::erase_if(views, [&](const auto&) { return random.generate_bool(0.3); });
      views[epoch] = chunk;
      std::vector<EpochNumber> retained_epochs;
      retained_epochs.reserve(views.size());
      for (const auto& view : views) retained_epochs.push_back(view.first);
      store->set_retained_epochs(kContainer, epoch, retained_epochs);
      if (random.generate_bool()) continue;
      store.wait_until_idle();
      check_retained_views(simulation, store, views);
    }
  }
}

TEST(LivenessTest, VersionIsTestedAgainstFewOfTheTruncationsOfAllRanks) {
  const std::string truncation = encode_truncation({4}, {8}, 1);
  KeyVersions versions;
  for (uint32_t rank = 20'000; rank-- > 0;) {
    versions.entries.push_back(
        {.kind = RecordKind::kTruncate, .order = {2, rank, 1}, .region = truncation});
  }
  const ObjectRangeTombstones range_tombstones(versions);
  ASSERT_EQ(range_tombstones.get_erasures(2).size(), 1);
  EXPECT_EQ(range_tombstones.get_erasures(2).front()->order.rank, 19'999);
  ASSERT_EQ(range_tombstones.get_sender_range_tombstones({2, 7, 0}).size(), 1);
  EXPECT_EQ(range_tombstones.get_sender_range_tombstones({2, 7, 0}).front().order.rank, 7);
  EXPECT_TRUE(range_tombstones.get_sender_range_tombstones({1, 7, 0}).empty());
  EXPECT_TRUE(range_tombstones.get_sender_range_tombstones({3, 7, 0}).empty());
}

}  // namespace
}  // namespace epochstore::storage::testing
