#include <gtest/gtest.h>

#include "storage/segment/chunk_image.h"
#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

constexpr ObjectId kObject{5, 5};
constexpr ReplicaId kReplica{kContainer, GroupId(0)};
constexpr uint32_t kRowBytes = 1024;
constexpr uint32_t kRowCount = 256;
constexpr uint32_t kChunkBytes = kRowBytes * kRowCount;

// Returns `row_count` runs of `length` bytes, one row apart.
RunList make_box(uint32_t first_row, uint32_t row_count, uint32_t column, uint32_t length) {
  RunList runs;
  for (uint32_t row = first_row; row < first_row + row_count; ++row) {
    append_run(runs, row * kRowBytes + column, length);
  }
  return runs;
}

// One chunk in a store, and its expected contents at each epoch.
class ChunkFixture {
 public:
  explicit ChunkFixture(uint64_t seed, TestOptions options = {})
      : simulation_(seed), random(seed), store(simulation_, "server", options) {}

  RunList generate_box() {
    const auto generate_range = [this](uint32_t limit) {
      const auto begin = static_cast<uint32_t>(random.generate_below(limit));
      const uint32_t max_length = random.generate_bool() ? limit : 16;
      return Run{begin, static_cast<uint32_t>(
                            random.generate_between(1, std::min(max_length, limit - begin)))};
    };
    const Run rows = generate_range(kRowCount);
    const Run columns = random.generate_bool(0.2) ? Run{0, kRowBytes} : generate_range(kRowBytes);
    return make_box(rows.offset, rows.length, columns.offset, columns.length);
  }

  void commit_regions(const std::vector<RunList>& regions, double punch_probability = 0) {
    std::string contents = contents_.back();
    std::vector<OwnedRecord> records;
    for (const RunList& runs : regions) {
      const bool is_punch = random.generate_bool(punch_probability);
      OwnedRecord record{is_punch ? RecordKind::kPunch : RecordKind::kWrite, kObject, "chunk",
                         encode_region(runs)};
      for (const Run& run : runs) {
        const std::string bytes =
            is_punch ? std::string(run.length, '.') : generate_bytes(random, run.length);
        contents.replace(run.offset, run.length, bytes);
        if (!is_punch) record.payload += bytes;
      }
      records.push_back(std::move(record));
    }
    const EpochNumber epoch = contents_.size();
    contents_.push_back(std::move(contents));
    const Batch batch = make_batch({kContainer, epoch, kReplica.group, {0, 1, 0}}, records);
    ASSERT_TRUE(store.commit_batches(kReplica, epoch, {batch}).is_ok());
  }

  // The reads run concurrently. Returns the bytes that they took from the disk.
  uint64_t check_reads(EpochNumber epoch, const std::vector<RunList>& regions) {
    const uint64_t initial_bytes = store.get_disk().get_read_bytes();
    const std::shared_ptr<View> view = store->open_view(kReplica, epoch);
    std::vector<Task<Result<Buffer>>> reads;
    reads.reserve(regions.size());
    for (const RunList& runs : regions) {
      reads.push_back(view->read_chunk(kObject, "chunk", runs, "."));
    }
    const auto results = simulation_.run_task(wait_for_all(std::move(reads)));
    for (size_t index = 0; index < regions.size(); ++index) {
      std::string expected;
      for (const Run& run : regions[index]) {
        expected.append(contents_[epoch], run.offset, run.length);
      }
      EXPECT_TRUE(results[index].is_ok() &&
                  expand_chunk(*results[index], expected.size(), ".") == expected)
          << "epoch " << epoch << ", read " << index;
    }
    return store.get_disk().get_read_bytes() - initial_bytes;
  }

  void run_for(Duration duration) { simulation_.run_for(duration); }

  ErrorCode get_read_error(EpochNumber epoch, const RunList& runs) {
    const std::shared_ptr<View> view = store->open_view(kReplica, epoch);
    return simulation_.run_task(view->read_chunk(kObject, "chunk", runs, ".")).status().code();
  }

  // Flips a bit of the byte at `chunk_offset`, as the newest epoch wrote it.
  void flip_bit(uint32_t chunk_offset) {
    for (const auto& [name, image] : store.get_disk().capture_image()) {
      const size_t offset = image.find(contents_.back().substr(chunk_offset, 16));
      if (offset != std::string::npos) return store.get_disk().flip_bit(name, offset);
    }
    FAIL() << "no file contains the bytes at chunk_offset " << chunk_offset;
  }

 private:
  simulation::Simulation simulation_;
  std::vector<std::string> contents_{std::string(kChunkBytes, '.')};  // By epoch.

 public:
  simulation::Random random;
  TestStore store;
};

TEST(ViewTest, OverlappingBoxesMatchAByteModelWithAnyCacheSize) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    ChunkFixture chunk(seed, {.memory_bytes = uint64_t{64} << 10 << seed % 10});
    for (EpochNumber epoch = 1; epoch <= 4; ++epoch) {
      std::vector<RunList> regions(chunk.random.pick_value({1, 4, 40, 100}));
      for (RunList& runs : regions) runs = chunk.generate_box();
      chunk.commit_regions(regions, 0.1);
      for (int count = 0; count < 8; ++count) {
        chunk.check_reads(chunk.random.generate_between(1, epoch),
                          {chunk.generate_box(), chunk.generate_box(), {{0, kChunkBytes}}});
      }
    }
  }
}

TEST(ViewTest, DividedOverlayOfSingleByteRunsMatchesAModel) {
  constexpr uint32_t kRunCount = 1'200'000;
  constexpr uint32_t kReadBytes = 3 * 1'700'001;
  simulation::Simulation simulation(1);
  simulation::Random random(1);
  TestStore store(simulation, "server");
  std::string expected;
  while (expected.size() < kReadBytes) expected += "abc";
  // The finely written record is first in the newest epoch, and then in an older one.
  EpochNumber epoch = 0;
  for (const Stride stride : {Stride{kRunCount, 2}, Stride{5000, 501}}) {
    std::vector<OwnedRecord> records{{RecordKind::kWrite, kObject, "chunk",
                                      encode_box_region({7, 1}, {&stride, 1}),
                                      generate_bytes(random, stride.count)}};
    for (size_t index = 0; index < stride.count; ++index) {
      expected[7 + index * stride.step] = records[0].payload[index];
    }
    const Batch batch = make_batch({kContainer, ++epoch, kReplica.group, {0, 1, 0}}, records);
    ASSERT_TRUE(store.commit_batches(kReplica, epoch, {batch}).is_ok());
    const std::shared_ptr<View> view = store->open_view(kReplica, epoch);
    const Result<Buffer> data =
        simulation.run_task(view->read_chunk(kObject, "chunk", {{0, kReadBytes}}, "abc"));
    EXPECT_TRUE(data->view() == expected) << "epoch " << epoch;
  }
}

TEST(ViewTest, ManySmallReadsOfOneChunkShareAnImage) {
  ChunkFixture chunk(1);
  std::vector<RunList> rows;
  rows.reserve(kRowCount);
  for (uint32_t row = 0; row < kRowCount; ++row) rows.push_back(make_box(row, 1, 0, kRowBytes));
  chunk.commit_regions(rows);
  for (uint32_t row = 0; row < 4; ++row) chunk.check_reads(1, {rows[row]});
  EXPECT_EQ(chunk.check_reads(1, rows), 0U);
  EXPECT_EQ(chunk.store.get_metric("storage_chunk_images_total"), 1);
}

TEST(ViewTest, NeighbouringBoxesShareOneDiskReadAndThenReleaseIt) {
  ChunkFixture chunk(1);
  chunk.commit_regions({{{0, kChunkBytes}}});
  chunk.check_reads(1, {{{0, kChunkBytes}}});
  const double index_bytes = chunk.store.get_metric("storage_index_memory_bytes");
  EXPECT_LT(index_bytes, kChunkBytes / 8);

  EXPECT_EQ(
      chunk.check_reads(1, {make_box(0, kRowCount, 0, 100), make_box(0, kRowCount, 100, 200)}),
      kChunkBytes);
  EXPECT_EQ(chunk.check_reads(1, {make_box(0, kRowCount, 300, kRowBytes - 300)}), 0U);
  EXPECT_EQ(chunk.store.get_metric("storage_index_memory_bytes"), index_bytes);
}

TEST(ViewTest, ReadersOfManySmallRecordsShareOneImagePerEpoch) {
  ChunkFixture chunk(1);
  std::vector<RunList> columns;
  for (uint32_t column = 0; column < kRowBytes; column += 8) {
    columns.push_back(make_box(0, kRowCount, column, 8));
  }
  chunk.commit_regions(columns);
  chunk.check_reads(1, {{{0, 8}}});
  EXPECT_EQ(chunk.store.get_metric("storage_chunk_images_total"), 0);
  chunk.check_reads(1, {make_box(0, 50, 0, kRowBytes), make_box(50, 50, 0, kRowBytes)});
  chunk.commit_regions(columns);
  EXPECT_EQ(chunk.check_reads(1, {make_box(100, 1, 0, kRowBytes)}), 0U);
  EXPECT_EQ(chunk.store.get_metric("storage_chunk_images_total"), 1);
  chunk.check_reads(2, {{{0, kChunkBytes}}, {{0, kChunkBytes / 2}}});
  EXPECT_EQ(chunk.store.get_metric("storage_chunk_images_total"), 2);
}

TEST(ViewTest, DamageInAnImageFlagsTheReplicaButSparesOtherRecords) {
  ChunkFixture chunk(1);
  std::vector<RunList> rows(kRowCount);
  for (uint32_t row = 0; row < kRowCount; ++row) rows[row] = make_box(row, 1, 0, kRowBytes);
  chunk.commit_regions(rows);
  chunk.flip_bit(0);
  chunk.check_reads(1, {make_box(1, kRowCount - 1, 0, kRowBytes)});
  EXPECT_TRUE(chunk.store->get_replica_state(kReplica).is_damaged);
  EXPECT_EQ(chunk.get_read_error(1, {{0, kChunkBytes}}), ErrorCode::kCorruption);
}

TEST(ChunkImageTest, RefusesChangedAndMissingBytes) {
  const Buffer data = Buffer::copy_from(std::string(kChunkBytes, 'x'));
  const ChunkImage image("identity", data);
  data.data()[kChunkBytes / 2] = 'y';
  std::string output(4, '.');
  EXPECT_TRUE(image.copy_runs({{0, 2}, {kChunkBytes - 2, 2}}, output.data()));
  EXPECT_EQ(output, "xxxx");
  EXPECT_FALSE(image.copy_runs({{0, 2}, {kChunkBytes / 2, 2}}, output.data()));
  EXPECT_FALSE(image.copy_runs({{kChunkBytes - 2, 4}}, output.data()));
}

TEST(ViewTest, ReadsNoIndexOfAnEpochThatTheNewestHides) {
  ChunkFixture chunk(1);
  for (int count = 0; count < 3; ++count) chunk.commit_regions({{{0, kRowBytes}}});
  chunk.check_reads(3, {{{0, kRowBytes}}});
  EXPECT_EQ(chunk.check_reads(3, {{{0, kRowBytes}}}), 0U);
  // The unwritten byte requires the older indexes, which the first read has not loaded.
  EXPECT_GT(chunk.check_reads(3, {{{0, kRowBytes + 1}}}), 0U);
}

TEST(ViewTest, PrefetchesANewIndexOnlyWhileThereAreReaders) {
  ChunkFixture chunk(1);
  const auto commit_and_read = [&](EpochNumber epoch) {
    chunk.commit_regions({{{0, 8}}});  // An inline payload, so a read needs only the index.
    chunk.run_for(std::chrono::seconds(1));
    return chunk.check_reads(epoch, {{{0, 8}}});
  };
  EXPECT_GT(commit_and_read(1), 0U);
  EXPECT_EQ(commit_and_read(2), 0U);
}

TEST(ViewTest, VerifiesCachedPiecesThatTheFirstReadDidNotUse) {
  ChunkFixture chunk(1);
  chunk.commit_regions({{{0, kChunkBytes}}});
  chunk.flip_bit(kChunkBytes - kRowBytes);
  chunk.check_reads(1, {make_box(0, kRowCount - 32, 0, 100)});
  EXPECT_EQ(chunk.get_read_error(1, make_box(32, kRowCount - 32, 0, 100)), ErrorCode::kCorruption);
  EXPECT_EQ(chunk.store.get_metric("storage_index_memory_bytes"), 0);
}

// Keys have versions from many ranks, which span index blocks, and in several segments.
TEST(ViewTest, BatchedGetsMatchAModel) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    simulation::Simulation simulation(seed);
    simulation::Random random(seed);
    TestStore store(simulation, "server", {.memory_bytes = uint64_t{64} << 10 << seed});
    const uint64_t key_count = random.pick_value({3, 300, 30'000});
    const auto generate_key = [&] { return std::to_string(random.generate_below(key_count)); };
    GroupModel model;
    for (EpochNumber epoch = 1; epoch <= 3; ++epoch) {
      std::vector<OwnedRecord> records(random.pick_value({10, 3000}));
      for (OwnedRecord& record : records) {
        record = {RecordKind::kDeleteKey, kObject, generate_key()};
        if (random.generate_bool(0.1)) continue;
        record.kind = RecordKind::kPut;
        record.payload = generate_bytes(random, random.generate_below(100));
      }
      const Batch batch = make_batch({kContainer, epoch, kReplica.group, {0, 1, 0}}, records);
      ASSERT_TRUE(store.commit_batches(kReplica, epoch, {batch}).is_ok());
      for (OwnedRecord& record : records) model.add_record(std::move(record));
    }
    for (EpochNumber epoch = 1; epoch <= 3; ++epoch) {
      constexpr size_t kMaxBytes = 90;
      std::vector<std::string> keys(random.pick_value({1, 20, 2000}));
      std::ranges::generate(keys, generate_key);
      const std::vector<std::string_view> key_views(keys.begin(), keys.end());
      const std::shared_ptr<View> view = store->open_view(kReplica, epoch);
      const auto values = simulation.run_task(view->get_values(kObject, key_views, kMaxBytes));
      const auto expected_values = model.list_values(kObject, epoch);
      for (size_t index = 0; index < keys.size(); ++index) {
        const View::ValueResult& value = values->at(index);
        if (const auto expected = expected_values.find(keys[index]);
            expected == expected_values.end()) {
          EXPECT_FALSE(*value) << keys[index];
        } else if (expected->second.size() > kMaxBytes) {
          EXPECT_EQ(value.status().code(), ErrorCode::kLimitExceeded) << keys[index];
        } else {
          EXPECT_TRUE(*value && (*value)->view() == expected->second) << keys[index];
        }
      }
    }
  }
}

}  // namespace
}  // namespace epochstore::storage::testing
