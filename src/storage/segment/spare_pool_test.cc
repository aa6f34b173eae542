#include <gtest/gtest.h>

#include <set>

#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

constexpr ReplicaId kReplica{kContainer, GroupId(0)};
constexpr size_t kMebibyte = size_t{1} << 20;

class SparePoolTest : public ::testing::Test {
 protected:
  Batch make_random_batch(EpochNumber epoch, size_t value_bytes) {
    last_value_ = generate_bytes(simulation_.get_random(), value_bytes);
    return make_put_batch(kReplica, epoch, 0, "key", last_value_);
  }

  // Frees the segment of the previous epoch.
  void overwrite_value(EpochNumber epoch, size_t value_bytes) {
    ASSERT_TRUE(
        store_.commit_batches(kReplica, epoch, {make_random_batch(epoch, value_bytes)}).is_ok());
    store_->set_retained_epochs(kContainer, epoch, {epoch});
    simulation_.run_for(3s);
  }

  bool has_last_value(EpochNumber epoch) {
    const auto view = store_->open_view(kReplica, epoch);
    const auto value = simulation_.run_task(view->get_value(kPutObject, "key"));
    return value.is_ok() && value->value_or(Buffer()).view() == last_value_;
  }

  uint64_t get_used_mebibytes() const { return store_.get_disk().get_used_bytes() / kMebibyte; }

  simulation::Simulation simulation_{1};
  TestStore store_{simulation_, "server", {.spare_file_retention = 15min}};
  std::string last_value_;
};

TEST_F(SparePoolTest, SpaceOutlastsAPauseBelowTheRetention) {
  for (EpochNumber epoch = 1; epoch <= 6; ++epoch) {
    overwrite_value(epoch, (1 + epoch % 3) * kMebibyte);
    simulation_.run_for(10min);
  }
  EXPECT_EQ(store_.get_metric("storage_recycled_segments_total"), 5);
  EXPECT_EQ(get_used_mebibytes(), 5);
  EXPECT_EQ(store_->get_usage().used_bytes / kMebibyte, 5);
  simulation_.run_for(6min);
  EXPECT_EQ(get_used_mebibytes(), 1);
  EXPECT_EQ(store_->get_usage().used_bytes / kMebibyte, 1);
  EXPECT_TRUE(has_last_value(6));
}

// Each epoch has a full segment of 4 MiB, and one of 1/4 MiB.
TEST_F(SparePoolTest, ShortSegmentsLeaveLargeFilesToFullOnes) {
  for (EpochNumber epoch = 1; epoch <= 4; ++epoch) {
    std::vector<Batch> batches;
    for (uint32_t rank = 0; rank < 17; ++rank) {
      batches.push_back(make_put_batch(kReplica, epoch, rank, std::to_string(rank),
                                       std::string(kMebibyte / 4, 'x')));
    }
    ASSERT_TRUE(store_.commit_batches(kReplica, epoch, batches).is_ok());
    if (epoch != 3) continue;
    store_->set_retained_epochs(kContainer, epoch, {epoch});
    simulation_.run_for(3s);
    ASSERT_EQ(store_.get_metric("storage_recycled_segments_total"), 4);
  }
  std::multiset<size_t> mebibyte_counts;
  for (const auto& [name, contents] : store_.get_disk().capture_image()) {
    if (name.ends_with("-4.segment")) mebibyte_counts.insert(contents.size() / kMebibyte);
  }
  EXPECT_EQ(mebibyte_counts, (std::multiset<size_t>{0, 4}));
}

TEST_F(SparePoolTest, SmallSegmentTakesNoFarLargerFile) {
  overwrite_value(1, 2 * kMebibyte);
  overwrite_value(2, 1000);
  overwrite_value(3, 1000);
  EXPECT_EQ(get_used_mebibytes(), 2);
}

TEST_F(SparePoolTest, PreallocatesWhatThePreviousEpochNeeded) {
  constexpr size_t kValueBytes = 2 * kMebibyte;
  ASSERT_TRUE(store_.commit_batches(kReplica, 1, {make_random_batch(1, kValueBytes)}).is_ok());
  const uint64_t used_bytes = store_.get_disk().get_used_bytes();
  ASSERT_TRUE(store_.commit_batches(kReplica, 2, {make_random_batch(2, kValueBytes)}).is_ok());
  EXPECT_LT(store_.get_disk().get_used_bytes() - used_bytes, kValueBytes * 11 / 10);
  EXPECT_TRUE(has_last_value(2));
}

TEST_F(SparePoolTest, ReleasesSpaceWhenAnotherStoreFillsTheFileSystem) {
  store_.get_disk().get_options().capacity_bytes = 400 * kMebibyte;
  store_.crash_node();
  store_.restart_node();
  overwrite_value(1, kMebibyte);
  overwrite_value(2, kMebibyte);
  ASSERT_EQ(get_used_mebibytes(), 2);
  store_.get_disk().get_options().capacity_bytes = 90 * kMebibyte;
  simulation_.run_for(500ms);
  EXPECT_EQ(get_used_mebibytes(), 1);
}

TEST_F(SparePoolTest, RestartTruncatesTailsAndKeepsPendingBatches) {
  overwrite_value(1, kMebibyte);
  overwrite_value(2, kMebibyte);
  const Batch batch = make_random_batch(3, 10'000);
  ASSERT_TRUE(store_->append_batch(batch).is_ok());
  ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 3)).is_ok());
  ASSERT_EQ(get_used_mebibytes(), 2);
  for (int restart = 0; restart < 2; ++restart) {
    store_.crash_node(simulation::CrashKind::kProcess);
    store_.restart_node();
    store_.wait_until_idle();
    EXPECT_EQ(get_used_mebibytes(), 1);
  }
  ASSERT_TRUE(store_->install_epoch(kReplica, 3, compute_digest({batch})));
  EXPECT_TRUE(has_last_value(3));
}

TEST_F(SparePoolTest, ScanFindsNoDiscardedBatchOfTheSameEpoch) {
  // Both batches fill whole blocks, so that one overwrites exactly the other.
  const auto make_aligned_batch = [](uint32_t rank) {
    for (std::string value(200'000, 'x');; value += 'x') {
      Batch batch = make_put_batch(kReplica, 1, rank, "key", value);
      if (batch.bytes.size() % kDiskBlockBytes == 0) return batch;
    }
  };
  const Batch batch = make_aligned_batch(1);
  ASSERT_TRUE(store_->append_batch(make_aligned_batch(0)).is_ok());
  ASSERT_TRUE(store_->append_batch(batch).is_ok());
  ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 1)).is_ok());
  store_->discard_epoch(kReplica, 1);
  simulation_.run_for(1s);
  ASSERT_EQ(store_.get_metric("storage_recycled_segments_total"), 1);

  ASSERT_TRUE(store_->append_batch(batch).is_ok());
  simulation_.run_for(1s);
  store_.crash_node(simulation::CrashKind::kProcess);
  store_.restart_node();
  EXPECT_EQ(store_->get_durable_digest(kReplica, 1), compute_digest({batch}));
}

TEST_F(SparePoolTest, ImportLeavesSpareFilesToEpochs) {
  overwrite_value(1, kMebibyte);
  overwrite_value(2, kMebibyte);
  TestStore source(simulation_, "source");
  const ReplicaId imported{kContainer, GroupId(1)};
  const Batch batch = make_put_batch(imported, 1, 0, "key", last_value_);
  ASSERT_TRUE(source.commit_batches(imported, 1, {batch}).is_ok());
  ASSERT_EQ(get_used_mebibytes(), 2);
  ASSERT_TRUE(store_.import_replica(source, imported, 0).is_ok());
  EXPECT_GT(get_used_mebibytes(), 2);
}

}  // namespace
}  // namespace epochstore::storage::testing
