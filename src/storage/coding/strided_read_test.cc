#include "simulated_runtime/step_watchdog.h"
#include "storage/coding/test_coded_store.h"

namespace epochstore::storage::testing {
namespace {

using simulation::StepWatchdog;

// One coded record with millions of runs of one byte.
class StridedReadTest : public CodedStoreTest {
 protected:
  static constexpr uint32_t kDataCount = 4;
  static constexpr uint32_t kChunkBytes = 16 << 20;
  static constexpr uint32_t kCellCount = kChunkBytes / kCellBytes;

  void write_runs(const RunList& runs) {
    start_group(kDataCount, {.memory_bytes = uint64_t{256} << 20});
    OwnedRecord record = make_write(0, 0, generate_bytes(random_, count_bytes(runs)));
    record.region = encode_region(runs);
    for (size_t index = 0; const auto [offset, length] : runs) {
      chunk_[offset] = record.payload[index++];
    }
    commit_epoch({record});
    for (const auto& member : members_) member->store.wait_until_idle();
  }

  // The watchdog sees only what runs within an event.
  Task<std::vector<Result<Buffer>>> run_reads(std::vector<Task<Result<Buffer>>> reads) {
    co_await node_.sleep_for({});
    co_return co_await wait_for_all(std::move(reads));
  }

  // Reads the cells concurrently from the owner of fragment 0.
  void check_cells(const std::vector<uint32_t>& cell_indexes) {
    const std::shared_ptr<View> view = get_owner(0).store->open_view(kReplica, epoch_);
    std::vector<Task<Result<Buffer>>> reads;
    reads.reserve(cell_indexes.size());
    for (const uint32_t index : cell_indexes) {
      reads.push_back(view->read_chunk(kObject, encode_chunk_key(Shape{0}),
                                       {{index * kCellBytes, kCellBytes}}, "."));
    }
    auto index = cell_indexes.begin();
    for (const Result<Buffer>& data : simulation_.run_task(run_reads(std::move(reads)))) {
      ASSERT_TRUE(data.is_ok()) << data.status().to_string();
      EXPECT_TRUE(data->view() == chunk_.substr(size_t{*index++} * kCellBytes, kCellBytes));
    }
  }

  void check_reads() {
    std::vector<uint32_t> last_cells;
    for (uint32_t count = 100; count != 0; --count) {
      last_cells.push_back(kCellCount - count * kDataCount);
    }
    {
      const StepWatchdog watchdog(simulation_);
      check_cells(last_cells);
      EXPECT_LT(watchdog.get_longest_step_ms(), StepWatchdog::kMaxStepMs);
      EXPECT_LT(watchdog.get_total_ms(), 10 * StepWatchdog::kMaxStepMs);
      fmt::print("longest step {:.1f} ms, total {:.0f} ms\n", watchdog.get_longest_step_ms(),
                 watchdog.get_total_ms());
    }
    // These start at cached positions, and most need other members' fragments.
    for (int count = 0; count < 40; ++count) {
      check_cells({static_cast<uint32_t>(random_.generate_below(kCellCount))});
    }
    const Result<std::string> data = read_chunk(get_owner(0), {{kChunkBytes / 2, 1 << 20}});
    EXPECT_TRUE(data.is_ok() && *data == chunk_.substr(kChunkBytes / 2, 1 << 20));
  }

  Runtime& node_ = simulation_.add_node("reader");
  std::string chunk_ = std::string(kChunkBytes, '.');
};

TEST_F(StridedReadTest, DenseBoxIsReadInShortSteps) {
  RunList runs;
  for (uint32_t offset = 1; offset < kChunkBytes; offset += 3) runs.push_back({offset, 1});
  write_runs(runs);
  check_reads();
}

TEST_F(StridedReadTest, SparseBoxIsReadInShortSteps) {
  RunList runs;
  for (uint32_t offset = 1; offset < kChunkBytes; offset += 101) runs.push_back({offset, 1});
  write_runs(runs);
  check_reads();
}

TEST_F(StridedReadTest, ListIsReadInShortSteps) {
  RunList runs;
  for (uint32_t offset = 0; offset < kChunkBytes; offset += 2 + random_.generate_below(12)) {
    runs.push_back({offset, 1});
  }
  write_runs(runs);
  check_reads();
}

}  // namespace
}  // namespace epochstore::storage::testing
