#include "storage/aggregation/test_aggregation.h"

namespace epochstore::storage::testing {
namespace {

constexpr uint64_t kRowCount = 100;
constexpr uint64_t kColumnCount = 300;
constexpr uint32_t kChunkBytes = 100;

// Each epoch appends one row. No retained epochs are set, so no segments are merged.
class AppendedRowsTest : public ::testing::Test {
 protected:
  static std::string make_chunk(uint64_t row, uint64_t column) {
    return fmt::format("{:50}{:50}", row, column);
  }

  void append_rows(TestStore& store) {
    for (uint64_t row = 0; row < kRowCount; ++row) {
      std::vector<OwnedRecord> records;
      for (uint64_t column = 0; column < kColumnCount; ++column) {
        records.push_back({RecordKind::kWrite, ObjectId{5, column % 7},
                           encode_chunk_key(Shape{row, column}), encode_region({{0, kChunkBytes}}),
                           make_chunk(row, column)});
      }
      const Batch batch = make_batch({kContainer, row + 1, kReplica.group, {0, 1, 0}}, records);
      ASSERT_TRUE(store.commit_batches(kReplica, row + 1, {batch}).is_ok());
    }
  }

  simulation::Simulation simulation_{1};
};

TEST_F(AppendedRowsTest, ScanOfPartsOfBlocksEqualsOneOfWholeBlocks) {
  std::vector<ViewSummary> summaries;
  for (const uint64_t memory_bytes : {64 << 20, 1 << 20, 64 << 10}) {
    TestStore store(simulation_, std::to_string(memory_bytes), {.memory_bytes = memory_bytes});
    append_rows(store);
    summaries.push_back(
        *simulation_.run_task(store->open_view(kReplica, kRowCount)->compute_summary()));
    EXPECT_EQ(summaries.back().byte_count, kRowCount * kColumnCount * kChunkBytes);
    EXPECT_EQ(summaries.back().digest, summaries.front().digest);
  }
}

TEST_F(AppendedRowsTest, ReadOfAnOldRowProbesOnlyItsSegment) {
  TestStore store(simulation_, "server");
  append_rows(store);
  const std::shared_ptr<View> view = store->open_view(kReplica, kRowCount);
  const Result<Buffer> data = simulation_.run_task(
      view->read_chunk({5, 3}, encode_chunk_key(Shape{40, 3}), {{0, kChunkBytes}}, "."));
  EXPECT_EQ(data->view(), make_chunk(40, 3));
  EXPECT_EQ(store.get_metric("storage_segment_probes_total"), 1);
}

}  // namespace
}  // namespace epochstore::storage::testing
