// Values that have a version in each of many segments, like the definition of a growing array.
#include "storage/aggregation/test_aggregation.h"

namespace epochstore::storage::testing {
namespace {

constexpr ObjectId kTable{1, 1};
constexpr int64_t kMemoryBytes = 4 << 20;
constexpr EpochNumber kEpochCount = 800;

// No retained epochs are set, so no segments are merged.
class LongHistoryTest : public ::testing::Test {
 protected:
  static OwnedRecord make_value(EpochNumber epoch) {
    return {RecordKind::kPut, kTable, "key", {}, fmt::format("{:30}", epoch)};
  }

  // `records` has those of each group.
  void commit_records(std::vector<std::vector<OwnedRecord>> records) {
    ++epoch_;
    std::vector<Batch> batches;
    for (uint32_t group = 0; group < records.size(); ++group) {
      batches.push_back(
          make_batch({kContainer, epoch_, GroupId(group), {0, 1, 0}}, records[group]));
      ASSERT_TRUE(store_->append_batch(batches.back()).is_ok());
    }
    ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, epoch_)).is_ok());
    for (const Batch& batch : batches) {
      ASSERT_TRUE(
          store_->install_epoch({kContainer, batch.header.group}, epoch_, compute_digest({batch})));
    }
  }

  // Each version of the value lies in a full index block.
  void commit_versions() {
    while (epoch_ < kEpochCount) {
      std::vector<OwnedRecord> records{make_value(epoch_ + 1)};
      for (int index = 0; index < 16; ++index) {
        records.push_back(
            {RecordKind::kPut, kTable, std::to_string(index) + std::string(900, 'k')});
      }
      commit_records({records});
    }
  }

  // The caches are empty before.
  template <typename T>
  std::vector<T> run_within_budget(std::vector<Task<T>> tasks) {
    const int64_t initial_heap_bytes = get_heap_bytes();
    int64_t max_heap_bytes = 0;
    std::optional<std::vector<T>> results;
    TaskScope scope;
    scope.spawn(wait_for_all(std::move(tasks)),
                [&](std::vector<T> all) { results = std::move(all); });
    size_t step_count = 0;
    EXPECT_TRUE(simulation_.run_until([&] {
      if (step_count++ % 64 == 0) max_heap_bytes = std::max(max_heap_bytes, get_heap_bytes());
      return results.has_value();
    }));
    EXPECT_LE(max_heap_bytes - initial_heap_bytes, 2 * kMemoryBytes);
    return std::move(results).value();
  }

  std::optional<std::string> get_value() {
    const std::shared_ptr<View> view = store_->open_view(kReplica, epoch_);
    std::vector<Task<View::ValueResult>> tasks;
    tasks.push_back(view->get_value(kTable, "key", kMaxValueBytes));
    const std::optional<Buffer> value = *run_within_budget(std::move(tasks)).front();
    return value ? std::optional(std::string(value->view())) : std::nullopt;
  }

  std::vector<Result<KeyPage>> list_groups(uint32_t group_count) {
    std::vector<std::shared_ptr<View>> views;
    std::vector<Task<Result<KeyPage>>> tasks;
    for (uint32_t group = 0; group < group_count; ++group) {
      views.push_back(store_->open_view({kContainer, GroupId(group)}, epoch_));
      tasks.push_back(views.back()->list_keys(
          {.object = kTable, .limit = 10, .include_values = true, .max_bytes = 1000}));
    }
    return run_within_budget(std::move(tasks));
  }

  simulation::Simulation simulation_{1};
  // As in a server, the store has half of the budget.
  TestStore store_{simulation_, "server", {.memory_bytes = kMemoryBytes}};
  EpochNumber epoch_ = 0;
};

TEST_F(LongHistoryTest, LookupEndsAtTheNewestVersion) {
  commit_versions();
  commit_records({{make_write(0, 0, "a")}});
  const uint64_t initial_read_bytes = store_.get_disk().get_read_bytes();
  EXPECT_EQ(get_value(), make_value(kEpochCount).payload);
  EXPECT_LT(store_.get_disk().get_read_bytes() - initial_read_bytes, 1 << 20);
}

TEST_F(LongHistoryTest, LookupHoldsNoErasedVersions) {
  commit_versions();
  commit_records({{{RecordKind::kEraseKey, kTable, "key"}}});
  commit_records({{make_write(0, 0, "a")}});
  EXPECT_EQ(get_value(), std::nullopt);
}

TEST_F(LongHistoryTest, ConcurrentListingsStayWithinTheBudget) {
  constexpr uint32_t kGroupCount = 24;
  while (epoch_ < kEpochCount) {
    commit_records(std::vector(kGroupCount, std::vector{make_value(epoch_ + 1)}));
  }
  for (const Result<KeyPage>& page : list_groups(kGroupCount)) {
    ASSERT_EQ(page->entries.size(), 1);
    EXPECT_EQ(page->entries.front().value, make_value(kEpochCount).payload);
  }
}

TEST_F(LongHistoryTest, ListingSkipsTheSegmentsWithOnlyChunksOfItsGroup) {
  constexpr EpochNumber kRowCount = 20;
  while (epoch_ < kRowCount) {
    commit_records(
        {{make_write(epoch_, 0, "a")}, {make_value(epoch_ + 1)}, {make_write(epoch_, 0, "a")}});
  }
  const std::vector<Result<KeyPage>> pages = list_groups(3);
  EXPECT_EQ(pages[0]->entries.size() + pages[2]->entries.size(), 0);
  EXPECT_EQ(pages[1]->entries.size(), 1);
  EXPECT_EQ(store_.get_metric("storage_segment_probes_total"), kRowCount);
}

}  // namespace
}  // namespace epochstore::storage::testing
