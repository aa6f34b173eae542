#include <set>

#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

// Each epoch overwrites the same keys, and only the newest one is retained.
class InstalledBatchesTest : public ::testing::Test {
 protected:
  static constexpr ReplicaId kReplica{kContainer, GroupId(0)};
  static constexpr uint32_t kBatchCount = 10;

  void commit_epoch(EpochNumber epoch, EpochNumber held_through) {
    std::vector<Batch> batches;
    batches.reserve(kBatchCount);
    for (uint32_t rank = 0; rank < kBatchCount; ++rank) {
      batches.push_back(make_put_batch(kReplica, epoch, rank, std::to_string(rank),
                                       generate_bytes(simulation_.get_random(), 50'000)));
    }
    ASSERT_TRUE(store_.commit_batches(kReplica, epoch, batches).is_ok());
    store_->set_retained_epochs(kContainer, epoch, {epoch});
    store_->retain_batches(kReplica, 0, held_through);
    simulation_.run_for(10s);
  }

  size_t count_exported_batches(EpochNumber epoch) {
    const size_t count = store_.export_batches(kReplica, epoch)->size();
    EXPECT_EQ(store_->measure_exportable_batches(kReplica, epoch).batch_count, count);
    return count;
  }

  simulation::Simulation simulation_{1};
  TestStore store_{simulation_, "store"};
};

TEST_F(InstalledBatchesTest, EpochIsExportableUntilAggregationFreesIt) {
  commit_epoch(1, 0);
  EXPECT_EQ(count_exported_batches(1), kBatchCount);
  commit_epoch(2, 0);
  EXPECT_EQ(count_exported_batches(1), 0U);
  EXPECT_EQ(count_exported_batches(2), kBatchCount);
}

TEST_F(InstalledBatchesTest, HoldKeepsAnOverwrittenEpochUntilItIsReleased) {
  commit_epoch(1, 0);
  commit_epoch(2, 1);
  EXPECT_EQ(count_exported_batches(1), kBatchCount);
  const uint64_t used_bytes = store_->get_usage().used_bytes;
  store_->retain_batches(kReplica, 1, 1);
  store_.wait_until_idle();
  EXPECT_LT(store_->get_usage().used_bytes, used_bytes * 2 / 3);
}

TEST_F(InstalledBatchesTest, HoldsEndOnceTheyExceedTheInstalledBytes) {
  for (EpochNumber epoch = 1; epoch <= 3; ++epoch) commit_epoch(epoch, epoch - 1);
  EXPECT_EQ(count_exported_batches(1) + count_exported_batches(2), 0U);
  EXPECT_EQ(store_.get_metric("storage_released_batch_holds_total"), 1);
}

TEST_F(InstalledBatchesTest, HoldsEndWhenSpaceIsShort) {
  commit_epoch(1, 0);
  commit_epoch(2, 1);
  store_.get_disk().get_options().capacity_bytes = store_.get_disk().get_used_bytes() + 500'000;
  simulation_.run_for(3s);
  EXPECT_EQ(count_exported_batches(1), 0U);
}

// The server tells the writer to retry only while has_background_work is set.
TEST_F(InstalledBatchesTest, HoldsEndAtOnceIfAWriteFindsNoSpace) {
  commit_epoch(1, 0);
  commit_epoch(2, 1);
  store_.get_disk().get_options().capacity_bytes = store_.get_disk().get_used_bytes() + 2'000'000;
  simulation_.run_for(3s);
  ASSERT_EQ(count_exported_batches(1), kBatchCount);
  const Batch batch = make_put_batch(kReplica, 3, 0, "key",
                                     std::string(store_->get_usage().available_bytes + 1, 'x'));
  EXPECT_EQ(store_->append_batch(batch).code(), ErrorCode::kNoSpace);
  EXPECT_TRUE(store_->get_usage().has_background_work);
  store_.wait_until_idle();
  EXPECT_TRUE(store_->append_batch(batch).is_ok());
}

TEST_F(InstalledBatchesTest, SharesPartitionTheBatches) {
  commit_epoch(1, 0);
  std::set<BatchKey> keys;
  for (const uint32_t share_index : {0U, 1U}) {
    const auto source = store_->open_batch_export(kContainer);
    source->select_batches({1, kReplica.group, share_index, 2}, {});
    const BufferList encodings = *simulation_.run_task(source->read_part(SIZE_MAX));
    EXPECT_EQ(encodings.size(), kBatchCount / 2);
    for (const Buffer& encoding : encodings) keys.insert(decode_batch(encoding)->header.key);
  }
  EXPECT_EQ(keys.size(), kBatchCount);
}

}  // namespace
}  // namespace epochstore::storage::testing
