#include "storage/coding/test_coded_store.h"

namespace epochstore::storage::testing {
namespace {

// Each chunk has one record, whose fragments are two cells each.
class ReadAheadTest : public CodedStoreTest {
 protected:
  static constexpr uint32_t kDataCount = 2;
  static constexpr uint32_t kChunkCount = 4000;
  static constexpr uint32_t kChunkCellCount = 2 * kDataCount;

  struct Cell {
    uint32_t chunk_index = 0;
    uint32_t index = 0;
  };

  void write_chunks(uint64_t memory_bytes) {
    start_group(kDataCount, {.memory_bytes = memory_bytes, .segment_bytes = uint64_t{64} << 20});
    std::vector<OwnedRecord> records;
    for (uint32_t index = 0; index < kChunkCount; ++index) {
      chunks_.push_back(generate_bytes(random_, size_t{kChunkCellCount} * kCellBytes));
      records.push_back(make_write(index, 0, chunks_.back()));
      for (uint32_t cell = 0; cell < kChunkCellCount; ++cell) {
        if (get_owner(cell % kDataCount, index).slot == 0) own_cells_.push_back({index, cell});
      }
    }
    commit_epoch(records);
    get_store().wait_until_idle();
    for (size_t count = own_cells_.size(); count > 1; --count) {
      std::swap(own_cells_[count - 1], own_cells_[random_.generate() % count]);
    }
  }

  TestStore& get_store() { return members_[0]->store; }
  std::string get_bytes(Cell cell) const {
    return chunks_[cell.chunk_index].substr(size_t{cell.index} * kCellBytes, kCellBytes);
  }
  Result<std::string> read_cell(Cell cell) {
    return read_chunk(*members_[0], {{cell.index * kCellBytes, kCellBytes}}, {}, cell.chunk_index);
  }

  // Reads 16 cells at a time, and returns the number of disk reads.
  uint64_t read_cells(std::span<const Cell> cells) {
    const uint64_t initial_count = get_store().get_disk().get_read_count();
    const std::shared_ptr<View> view = get_store()->open_view(kReplica, epoch_);
    while (!cells.empty()) {
      std::vector<Task<Result<Buffer>>> reads;
      for (const Cell& cell : cells.first(std::min<size_t>(cells.size(), 16))) {
        reads.push_back(view->read_chunk(kObject, encode_chunk_key(Shape{cell.chunk_index}),
                                         {{cell.index * kCellBytes, kCellBytes}}, "."));
      }
      for (const Result<Buffer>& data : simulation_.run_task(wait_for_all(std::move(reads)))) {
        EXPECT_TRUE(data.is_ok() && data->view() == get_bytes(cells.front()));
        cells = cells.subspan(1);
      }
    }
    return get_store().get_disk().get_read_count() - initial_count;
  }

  std::vector<std::string> chunks_;
  std::vector<Cell> own_cells_;  // Those of slot 0, in random order: 4 MB in 8 MB of fragments.
};

TEST_F(ReadAheadTest, RestartReadsSpansIfOnlyTheDataFragmentsFitInMemory) {
  write_chunks(/*memory_bytes=*/uint64_t{8} << 20);
  EXPECT_LT(read_cells(own_cells_), own_cells_.size() / 16);
}

TEST_F(ReadAheadTest, RestartReusesTheMemoryOfFragmentsThatWereRead) {
  write_chunks(/*memory_bytes=*/uint64_t{5} << 20);
  EXPECT_LT(read_cells(own_cells_), own_cells_.size() / 4);
}

TEST_F(ReadAheadTest, OtherMembersFetchTheFragmentsThatClientsHaveRead) {
  write_chunks(/*memory_bytes=*/uint64_t{8} << 20);
  read_cells(own_cells_);
  const uint64_t initial_count = get_store().get_disk().get_read_count();
  for (const Cell& cell : std::span(own_cells_).first(500)) {
    const RunList runs{{cell.index * kCellBytes, kCellBytes}};
    EXPECT_EQ(*read_chunk(*members_[1], runs, {}, cell.chunk_index), get_bytes(cell));
  }
  EXPECT_LT(get_store().get_disk().get_read_count() - initial_count, 25);
}

TEST_F(ReadAheadTest, FragmentsThatWereReadLeaveTheCacheToFetchedOnes) {
  write_chunks(/*memory_bytes=*/uint64_t{5} << 20);
  read_cells(own_cells_);
  const auto read_other_cells = [&] {
    for (uint32_t index = 0; index < 400; ++index) {
      const Cell cell{index, get_owner(0, index).slot == 0 ? 1U : 0U};
      EXPECT_EQ(*read_cell(cell), get_bytes(cell));
    }
    return sum_metric("storage_fetched_fragments_total");
  };
  const double fetched_count = read_other_cells();
  EXPECT_EQ(read_other_cells(), fetched_count);
}

TEST_F(ReadAheadTest, StaysWithinItsMemoryAndFreesItWhenReadsStop) {
  constexpr int64_t kMemoryBytes = 3 << 20;
  write_chunks(kMemoryBytes);
  const int64_t initial_bytes = get_heap_bytes();
  read_cells(std::span(own_cells_).first(500));
  EXPECT_GT(get_store().get_metric("storage_read_ahead_hits_total"), 0);
  EXPECT_LT(get_heap_bytes() - initial_bytes, kMemoryBytes);
  simulation_.run_for(std::chrono::seconds(5));
  EXPECT_LT(get_heap_bytes() - initial_bytes, kMemoryBytes / 4);
}

TEST_F(ReadAheadTest, OccasionalReadsTakeOnlyTheirFragments) {
  write_chunks(/*memory_bytes=*/uint64_t{8} << 20);
  for (const Cell& cell : std::span(own_cells_).first(500)) {
    EXPECT_EQ(*read_cell(cell), get_bytes(cell));
    simulation_.run_for(std::chrono::milliseconds(100));
  }
  EXPECT_EQ(get_store().get_metric("storage_read_ahead_hits_total"), 0);
}

TEST_F(ReadAheadTest, DamagedFragmentFailsOnlyItsOwnReads) {
  write_chunks(/*memory_bytes=*/uint64_t{8} << 20);
  const Cell damaged_cell = own_cells_.back();
  get_store().flip_bit_in(get_bytes(damaged_cell));
  std::erase_if(own_cells_,
                [&](const Cell& cell) { return cell.chunk_index == damaged_cell.chunk_index; });
  EXPECT_LT(read_cells(own_cells_), own_cells_.size() / 16);
  EXPECT_FALSE(get_store()->get_replica_state(kReplica).is_damaged);
  EXPECT_EQ(read_cell(damaged_cell).status().code(), ErrorCode::kCorruption);
  EXPECT_TRUE(get_store()->get_replica_state(kReplica).is_damaged);
}

}  // namespace
}  // namespace epochstore::storage::testing
