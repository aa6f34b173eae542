// Chunks with many records, many runs or many retained epochs.
#include <gtest/gtest.h>

#include <ctime>

#include "storage/aggregation/test_aggregation.h"

namespace epochstore::storage::testing {
namespace {

// The longest step takes about 0.05 s, or 1 s with a sanitizer.
constexpr double kMaxStepCpuSeconds = 4;
constexpr int64_t kMaxHeapGrowthBytes = int64_t{192} << 20;
constexpr uint32_t kColumnCount = 1'200'000;

std::string make_chunk_key(size_t dimension_count) {
  return encode_chunk_key(Shape(dimension_count));
}

std::string encode_strided_region(uint32_t offset, Stride stride) {
  return encode_box_region({offset, 1}, {&stride, 1});
}

std::vector<OwnedRecord> make_single_byte_writes(uint32_t count) {
  std::vector<OwnedRecord> records;
  records.reserve(count);
  for (uint32_t offset = 0; offset < count; ++offset) records.push_back(make_write(0, offset, "a"));
  return records;
}

std::vector<OwnedRecord> make_column_writes() {
  std::vector<OwnedRecord> records;
  records.reserve(kColumnCount);
  for (uint32_t column = 0; column < kColumnCount; ++column) {
    records.push_back({RecordKind::kWrite, kObject, make_chunk_key(2),
                       encode_strided_region(column, {2, kColumnCount}), "ab"});
  }
  return records;
}

// Returns the size of the first parts of `stream`, which include data.
Task<Result<size_t>> read_until_data(Export& stream) {
  constexpr size_t kMinBytes = 4096;
  size_t byte_count = 0;
  while (byte_count < kMinBytes) {
    const Result<Buffer> part = co_await stream.read_part(kMinBytes);
    CO_RETURN_IF_ERROR(part);
    if (part->empty()) break;
    byte_count += part->size();
  }
  co_return byte_count;
}

class ChunkHistoryTest : public AggregationTest {
 protected:
  void commit_records(std::vector<OwnedRecord> records) {
    std::vector<Batch> batches;
    for (size_t index = 0; index < records.size(); index += 1000) {
      const auto part =
          std::span(records).subspan(index, std::min<size_t>(1000, records.size() - index));
      std::vector<OwnedRecord> batch_records(part.begin(), part.end());
      const BatchKey key{0, 1, static_cast<uint32_t>(batches.size())};
      batches.push_back(
          make_batch({kContainer, epoch_ + 1, kReplica.group, key}, batch_records, index));
    }
    ASSERT_TRUE(store_.commit_batches(kReplica, ++epoch_, batches).is_ok());
  }

  // Limits the processor time of each event, and the memory between events.
  void run_bounded_steps(absl::FunctionRef<bool()> is_finished) {
    const int64_t initial_heap_bytes = get_heap_bytes();
    int64_t max_heap_bytes = 0;
    std::clock_t max_step_ticks = 0;
    std::clock_t start_ticks = std::clock();
    size_t step_count = 0;
    ASSERT_TRUE(simulation_.run_until([&] {
      max_step_ticks = std::max(max_step_ticks, std::clock() - start_ticks);
      if (++step_count % 64 == 0) max_heap_bytes = std::max(max_heap_bytes, get_heap_bytes());
      start_ticks = std::clock();
      return is_finished();
    }));
    EXPECT_LT(static_cast<double>(max_step_ticks) / CLOCKS_PER_SEC, kMaxStepCpuSeconds);
    EXPECT_LE(max_heap_bytes, initial_heap_bytes + kMaxHeapGrowthBytes);
  }

  template <typename T>
  T run_bounded_task(Task<Result<T>> task) {
    std::optional<Result<T>> result;
    TaskScope tasks;
    tasks.spawn(start_later(std::move(task)), [&](Result<T> value) { result = std::move(value); });
    run_bounded_steps([&] { return result.has_value(); });
    return *std::move(result).value();
  }

  template <typename T>
  Task<T> start_later(Task<T> task) {
    co_await client_.sleep_for({});
    co_return co_await task;
  }

  // Reads and verifies the newest epoch before and after aggregation. `expected` has a '.' for each
  // unwritten byte.
  void check_chunk(const std::string& key, const std::string& expected) {
    const auto size = static_cast<uint32_t>(expected.size());
    const auto read_and_summarize = [&] {
      const std::shared_ptr<View> view = store_->open_view(kReplica, epoch_);
      const Buffer data = run_bounded_task(view->read_chunk(kObject, key, {{0, size}}, "."));
      EXPECT_TRUE(expand_chunk(data, size, ".") == expected);
      const ViewSummary summary = run_bounded_task(view->compute_summary());
      EXPECT_EQ(summary.byte_count, size - std::ranges::count(expected, '.'));
      return summary.digest;
    };
    const Digest digest = read_and_summarize();
    send_retention();
    run_bounded_steps([&] { return !store_->get_usage().has_background_work; });
    EXPECT_EQ(read_and_summarize(), digest);
  }

  simulation::SimulatedNode& client_ = simulation_.add_node("client");
};

TEST_F(ChunkHistoryTest, ManyWritesAndATruncation) {
  constexpr uint32_t kRowCount = 65'536;
  std::vector<OwnedRecord> records;
  std::string expected;
  for (uint32_t row = 0; row < kRowCount; ++row) {
    records.push_back(
        {RecordKind::kWrite, kObject, make_chunk_key(2), encode_region({{3 * row, 3}}), "abc"});
    expected += "ab.";
  }
  const OwnedRecord truncation{
      RecordKind::kTruncate, kObject, {}, encode_truncation({kRowCount, 2}, {kRowCount, 3}, 1)};
  commit_records(records);
  commit_records({truncation});
  check_chunk(make_chunk_key(2), expected);

  // A rank's truncation also applies to its own writes of the epoch.
  records.push_back(truncation);
  commit_records(records);
  check_chunk(make_chunk_key(2), expected);
}

TEST_F(ChunkHistoryTest, ManyWritesAndManyPunches) {
  constexpr uint32_t kChunkBytes = 100'000;
  std::vector<OwnedRecord> writes;
  std::vector<OwnedRecord> punches;
  std::string expected;
  for (uint32_t offset = 0; offset < kChunkBytes; ++offset) {
    writes.push_back(make_write(0, offset, "a"));
    expected += offset % 2 == 0 ? '.' : 'a';
    if (offset % 2 != 0) continue;
    punches.push_back({RecordKind::kPunch, kObject, make_chunk_key(1), writes.back().region});
  }
  commit_records(std::move(writes));
  commit_records(std::move(punches));
  check_chunk(make_chunk_key(1), expected);
}

TEST_F(ChunkHistoryTest, OverlappingStridedPunches) {
  constexpr uint32_t kChunkBytes = 4 << 20;
  std::vector<OwnedRecord> records{make_write(0, 0, std::string(kChunkBytes, 'a'))};
  for (uint32_t index = 0; index < 20; ++index) {
    records.push_back({RecordKind::kPunch, kObject, make_chunk_key(1),
                       encode_strided_region(2 * index, {kChunkBytes / 2 - index, 2})});
  }
  commit_records(std::move(records));
  std::string expected;
  while (expected.size() < kChunkBytes) expected += ".a";
  check_chunk(make_chunk_key(1), expected);
}

TEST_F(ChunkHistoryTest, AggregationOfALargeChunkInRunsOfOneByte) {
  if (get_heap_bytes() == 0) GTEST_SKIP() << "a sanitizer replaces the allocator";
  retain_count_ = 1;
  const auto write_bytes = [&](uint32_t offset, uint32_t stride) {
    const uint32_t count = kMaxChunkBytes / stride;
    commit_records({{RecordKind::kWrite, kObject, make_chunk_key(1),
                     encode_strided_region(offset, {count, stride}), std::string(count, 'a')}});
    send_retention();
    run_bounded_steps([&] { return !store_->get_usage().has_background_work; });
  };
  write_bytes(0, 2);
  write_bytes(1, 2);
  write_bytes(0, 4);  // Too many runs remain of the first write to trim it.
  write_bytes(2, 4);
  EXPECT_LT(store_->get_usage().used_bytes, kMaxChunkBytes / 4 * 5);
}

TEST_F(ChunkHistoryTest, MoreRecordsThanFitIntoMemory) {
  if (get_heap_bytes() == 0) GTEST_SKIP() << "a sanitizer replaces the allocator";
  constexpr uint32_t kChunkBytes = 1'200'000;
  commit_records(make_single_byte_writes(kChunkBytes));
  check_chunk(make_chunk_key(1), std::string(kChunkBytes, 'a'));
}

TEST_F(ChunkHistoryTest, MoreOverlappingRecordsThanFitIntoMemory) {
  if (get_heap_bytes() == 0) GTEST_SKIP() << "a sanitizer replaces the allocator";
  std::vector<OwnedRecord> records{make_write(0, 0, "abcd")};
  for (uint32_t index = 0; index < 1'200'000; ++index) {
    records.push_back(make_write(0, index % 2, index % 2 == 0 ? "xx" : "yy"));
  }
  commit_records(std::move(records));
  check_chunk(make_chunk_key(1), "xyyd");
}

TEST_F(ChunkHistoryTest, MoreColumnWritesThanFitIntoMemory) {
  if (get_heap_bytes() == 0) GTEST_SKIP() << "a sanitizer replaces the allocator";
  commit_records(make_column_writes());
  check_chunk(make_chunk_key(2), std::string(kColumnCount, 'a') + std::string(kColumnCount, 'b'));
}

TEST_F(ChunkHistoryTest, SalvageOfMoreColumnWritesThanFitIntoMemory) {
  if (get_heap_bytes() == 0) GTEST_SKIP() << "a sanitizer replaces the allocator";
  commit_records(make_column_writes());
  const std::unique_ptr<Export> stream = store_->open_salvage_export(kReplica, {{epoch_}});
  EXPECT_GT(run_bounded_task(read_until_data(*stream)), 0);
}

TEST_F(ChunkHistoryTest, TransferSendsAllOfManyRecords) {
  constexpr uint32_t kChunkBytes = 70'000;
  commit_records(make_single_byte_writes(kChunkBytes));
  TestStore target(simulation_, "target");
  ASSERT_TRUE(target.import_replica(store_, kReplica, 0).is_ok());
  EXPECT_EQ(run_bounded_task(target->open_view(kReplica, 1)->compute_summary()).byte_count,
            kChunkBytes);
}

TEST_F(ChunkHistoryTest, ConcurrentSummariesHoldOneLargeRecordAtATime) {
  const std::string data(size_t{12} << 20, 'a');
  commit_records({make_write(0, 0, data), {RecordKind::kPut, ObjectId{9, 9}, "key", {}, data}});
  const auto view = store_->open_view(kReplica, epoch_);
  const int64_t initial_heap_bytes = get_heap_bytes();
  TaskScope tasks;
  for (int index = 0; index < 8; ++index) {
    tasks.spawn(view->compute_summary(), [&](const Result<ViewSummary>& summary) {
      EXPECT_EQ(summary->byte_count, 2 * data.size());
    });
  }
  int64_t max_heap_bytes = 0;
  ASSERT_TRUE(simulation_.run_until([&] {
    max_heap_bytes = std::max(max_heap_bytes, get_heap_bytes());
    return tasks.get_task_count() == 0;
  }));
  EXPECT_LE(max_heap_bytes, initial_heap_bytes + 4 * std::ssize(data));
}

TEST_F(ChunkHistoryTest, ConcurrentReadsOfManyRecordsShareTheirMemory) {
  if (get_heap_bytes() == 0) GTEST_SKIP() << "a sanitizer replaces the allocator";
  constexpr uint32_t kRecordCount = 20'000;
  const std::string data(1000, 'a');
  std::vector<OwnedRecord> records;
  for (uint32_t index = 0; index < kRecordCount; ++index)
    records.push_back(make_write(0, index * 1000, data));
  commit_records(std::move(records));
  const auto view = store_->open_view(kReplica, epoch_);
  const std::string key = make_chunk_key(1);
  TaskScope tasks;
  for (uint32_t index = 0; index < 200; ++index) {
    tasks.spawn(start_later(view->read_chunk(kObject, key, {{index * 50'000, 1000}}, ".")),
                [&](const Result<Buffer>& result) { EXPECT_EQ(result->view(), data); });
  }
  run_bounded_steps([&] { return tasks.get_task_count() == 0; });
}

TEST_F(ChunkHistoryTest, PunchedBoxStaysAboveALoss) {
  commit_records({{RecordKind::kLostKeys, kObject}});
  commit_records({{RecordKind::kPunchBox, kObject, {}, encode_punched_box({0}, {8}, {8}, 1)}});
  pins_ = {2};
  while (epoch_ < 40) {
    commit_records({make_write(1, 0, "abcdefgh")});
    send_retention();
    store_.wait_until_idle();
  }
  const std::shared_ptr<View> view = store_->open_view(kReplica, 2);
  const auto read_first_byte = [&](uint64_t chunk_index) {
    const std::string key = encode_chunk_key(Shape{chunk_index});
    return simulation_.run_task(view->read_chunk(kObject, key, {{0, 1}}, ".")).status().code();
  };
  EXPECT_EQ(read_first_byte(0), ErrorCode::kOk);
  EXPECT_EQ(read_first_byte(1), ErrorCode::kDataLost);
}

TEST_F(ChunkHistoryTest, RetainedEpochsThatEachClearTheArray) {
  retain_count_ = 1000;
  while (epoch_ < retain_count_) {
    std::vector<OwnedRecord> records{{RecordKind::kEraseObject, kObject}};
    for (uint32_t index = 0; index < 20; ++index) {
      records.push_back(make_write(0, 2 * index + epoch_ % 2, "a"));
    }
    commit_records(std::move(records));
  }
  std::string expected;
  while (expected.size() < 40) expected += ".a";
  check_chunk(make_chunk_key(1), expected);
  EXPECT_EQ(read_chunk(1, 0, 4), "a.a.");
}

TEST_F(ChunkHistoryTest, TombstonesOfReleasedEpochsDoNotAccumulateBehindASnapshot) {
  constexpr ObjectId kTable{6, 6};
  commit_records({make_write(0, 0, "abcdefgh"), {RecordKind::kPut, kTable, "key", {}, "value"}});
  pins_ = {1};
  while (epoch_ < 300) {
    commit_records({{RecordKind::kPunchBox, kObject, {}, encode_punched_box({1}, {3}, {8}, 1)},
                    {RecordKind::kTruncate, kObject, {}, encode_truncation({6}, {8}, 1)},
                    {RecordKind::kEraseObject, kTable},
                    {RecordKind::kEraseKey, kTable, "key"}});
    send_retention();
  }
  store_.wait_until_idle();
  const double record_count = store_.get_metric("storage_aggregated_record_count_total");
  store_->set_retained_epochs(kContainer, epoch_, {1, epoch_});
  simulation_.run_for(std::chrono::seconds(10));
  const double analyzed_record_count =
      store_.get_metric("storage_aggregated_record_count_total") - record_count;
  EXPECT_GT(analyzed_record_count, 0);
  EXPECT_LT(analyzed_record_count, 200);
  EXPECT_EQ(read_chunk(1, 0, 8), "abcdefgh");
  EXPECT_EQ(read_chunk(epoch_, 0, 8), "a..def..");
}

// The rows are so short that each region is expanded in several slices.
TEST_F(ChunkHistoryTest, RegionsOfManyRunsMatchAModel) {
  constexpr uint32_t kRowCount = 50'000;
  constexpr uint32_t kRowBytes = 5;
  constexpr uint32_t kChunkBytes = kRowCount * kRowBytes;
  const Shape chunk_shape{kRowCount, kRowBytes};
  const auto generate_runs = [&] {
    const bool is_strided = random_.generate_bool();
    const uint64_t max_step = random_.pick_value<uint64_t>({1, 3, 6, 5000});
    RunList runs;
    for (uint64_t offset = random_.generate_below(9); offset < kChunkBytes;
         offset += is_strided ? max_step : random_.generate_between(1, max_step)) {
      append_run(runs, static_cast<uint32_t>(offset), 1);
    }
    return runs;
  };
  const auto generate_record = [&]() -> OwnedRecord {
    const Shape stop{kRowCount - random_.generate_below(9000), random_.generate_between(2, 5)};
    const RunList runs = generate_runs();
    switch (random_.generate_below(6)) {
      case 0:
        return {RecordKind::kTruncate, kObject, {}, encode_truncation(stop, chunk_shape, 1)};
      case 1:
        return {
            RecordKind::kPunchBox, kObject, {}, encode_punched_box({7, 1}, stop, chunk_shape, 1)};
      case 2:
        return {RecordKind::kPunch, kObject, make_chunk_key(2), encode_region(runs)};
      default:
        return {RecordKind::kWrite, kObject, make_chunk_key(2), encode_region(runs),
                generate_bytes(random_, count_bytes(runs))};
    }
  };
  GroupModel model;
  while (epoch_ < 12 && !HasFailure()) {
    std::vector<Batch> batches;
    for (uint32_t rank = 0; rank < 2; ++rank) {
      std::vector<OwnedRecord> records{generate_record(), generate_record()};
      batches.push_back(
          make_batch({kContainer, epoch_ + 1, kReplica.group, {rank, 1, 0}}, records));
      for (const OwnedRecord& record : records) model.add_record(record);
    }
    ASSERT_TRUE(store_.commit_batches(kReplica, ++epoch_, batches).is_ok());
    const auto compute_digest = [&] {
      return run_bounded_task(store_->open_view(kReplica, epoch_)->compute_summary()).digest;
    };
    const Digest digest = compute_digest();
    send_retention();
    store_.wait_until_idle();
    EXPECT_EQ(compute_digest(), digest);

    const auto chunk = model.read_chunk(kObject, make_chunk_key(2), kChunkBytes, epoch_);
    const RunList second_half{{kChunkBytes / 2, kChunkBytes / 2}};
    for (const RunList& runs : {RunList{{0, kChunkBytes}}, generate_runs(), second_half}) {
      std::string expected;
      for (const auto& run : runs) {
        for (const auto& byte : std::span(chunk).subspan(run.offset, run.length)) {
          expected += byte.value_or('.');
        }
      }
      const Buffer data = run_bounded_task(
          store_->open_view(kReplica, epoch_)->read_chunk(kObject, make_chunk_key(2), runs, "."));
      EXPECT_TRUE(expand_chunk(data, expected.size(), ".") == expected) << "epoch " << epoch_;
    }
  }
}

// With so little memory, a chunk is divided into windows at 1,024 versions.
TEST(WindowedChunkTest, ReadsAndAggregationMatchAStoreWithoutWindows) {
  constexpr uint32_t kChunkBytes = 60'000;
  const std::string key = make_chunk_key(1);
  double paged_read_count = 0;
  for (uint64_t seed = 1; seed <= 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    // Most records then overlap, on both sides of a possible window boundary.
    const double overlap_probability = seed > 6 ? 0.95 : 0;
    simulation::Simulation simulation(seed);
    simulation::Random& random = simulation.get_random();
    TestStore store(simulation, "server", {.memory_bytes = 512 << 10});
    TestStore reference(simulation, "reference");
    const double wide_probability = random.pick_value({0.0, 0.002, 0.05});
    const auto generate_record = [&]() -> OwnedRecord {
      const uint64_t begin = overlap_probability != 0 && random.generate_bool(overlap_probability)
                                 ? random.generate_between(32'000, 32'800)
                                 : random.generate_below(kChunkBytes - 1);
      const uint64_t max_length = random.generate_bool(wide_probability) ? 9000 : 20;
      const uint64_t end =
          std::min<uint64_t>(kChunkBytes, begin + random.generate_between(1, max_length));
      if (seed % 2 == 0 && random.generate_bool(0.001)) {
        if (random.generate_bool()) {
          return {RecordKind::kTruncate, kObject, {}, encode_truncation({end}, {kChunkBytes}, 1)};
        }
        return {RecordKind::kPunchBox,
                kObject,
                {},
                encode_punched_box({begin / 2}, {end}, {kChunkBytes}, 1)};
      }
      OwnedRecord record =
          make_write(0, static_cast<uint32_t>(begin), generate_bytes(random, end - begin));
      if (random.generate_bool(0.2)) return {RecordKind::kPunch, kObject, key, record.region};
      return record;
    };
    const auto read_view = [&](TestStore& source, EpochNumber epoch, const RunList& runs) {
      const std::shared_ptr<View> view = source->open_view(kReplica, epoch);
      const Buffer data = *simulation.run_task(view->read_chunk(kObject, key, runs, "."));
      return std::pair(expand_chunk(data, count_bytes(runs), "."),
                       simulation.run_task(view->compute_summary())->digest);
    };
    std::vector<EpochNumber> retained_epochs;
    const auto compare_views = [&](TestStore& source) {
      for (const EpochNumber epoch : retained_epochs) {
        for (const RunList& runs : {RunList{{0, kChunkBytes}}, {{9000, 10}, {30'000, 20'000}}}) {
          EXPECT_TRUE(read_view(source, epoch, runs) == read_view(reference, epoch, runs)) << epoch;
        }
      }
    };
    for (EpochNumber epoch = 1; epoch <= 6; ++epoch) {
      std::vector<Batch> batches;
      for (uint32_t rank = 0; rank < 2; ++rank) {
        std::vector<OwnedRecord> records(random.pick_value<size_t>({20, 1500}));
        std::ranges::generate(records, generate_record);
        batches.push_back(make_batch({kContainer, epoch, kReplica.group, {rank, 1, 0}}, records));
      }
      ASSERT_TRUE(store.commit_batches(kReplica, epoch, batches).is_ok());
      ASSERT_TRUE(reference.commit_batches(kReplica, epoch, batches).is_ok());
      std::erase_if(retained_epochs, [&](EpochNumber) { return random.generate_bool(0.6); });
      retained_epochs.push_back(epoch);
      compare_views(store);
      store->set_retained_epochs(kContainer, epoch, retained_epochs);
      store.wait_until_idle();
      compare_views(store);
    }
    EXPECT_GT(store.get_metric("storage_windowed_reads_total"), 0);
    paged_read_count += store.get_metric("storage_paged_reads_total");
    EXPECT_GT(store.get_metric("storage_compactions_total"), 0);
  }
  EXPECT_GT(paged_read_count, 0);
}

}  // namespace
}  // namespace epochstore::storage::testing
