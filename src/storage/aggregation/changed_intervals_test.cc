#include "storage/aggregation/test_aggregation.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

constexpr size_t kChunkCount = 500;
constexpr size_t kChunkBytes = 600;
constexpr EpochNumber kHistoryLength = 40;

class PartialAnalysisTest : public AggregationTest {
 protected:
  void SetUp() override {
    retain_count_ = kHistoryLength;
    for (EpochNumber count = 0; count < kHistoryLength; ++count) commit_checkpoint();
    simulation_.run_for(1min);
    commit_checkpoint();  // The full analysis that is due by now follows this commit.
    simulation_.run_for(500ms);
  }

  void commit_checkpoint() { commit_epoch(generate_checkpoint(kChunkCount, kChunkBytes), 100); }
  double get_scanned_count() const {
    return store_.get_metric("storage_aggregated_record_count_total");
  }
  uint64_t get_stored_bytes() const { return store_->get_container_usage(kContainer).stored_bytes; }
};

TEST_F(PartialAnalysisTest, ReleaseFreesItsEpochAtTheCostOfTheChange) {
  const uint64_t stored_bytes = get_stored_bytes();
  const double scanned_count = get_scanned_count();
  commit_checkpoint();
  simulation_.run_for(500ms);
  EXPECT_LT(get_stored_bytes(), stored_bytes + kChunkCount * kChunkBytes / 2);
  EXPECT_LE(get_scanned_count() - scanned_count, 3 * kChunkCount);
}

TEST_F(PartialAnalysisTest, KeepsATombstoneWhoseDataIsInAnUnchangedInterval) {
  OwnedRecord punch = make_write(7, 0, std::string(kChunkBytes, '-'));
  punch.kind = RecordKind::kPunch;
  punch.payload.clear();
  const double analysis_count = store_.get_metric("storage_partial_analyses_total");
  commit_epoch({punch});
  simulation_.run_for(500ms);
  EXPECT_GT(store_.get_metric("storage_partial_analyses_total"), analysis_count);
  EXPECT_EQ(expand_chunk(Buffer::copy_from(read_chunk(epoch_, 7, kChunkBytes)), kChunkBytes, "."),
            std::string(kChunkBytes, '.'));
}

// The parameter says whether the replica catches up by a transfer, or by batches.
class LaggingReplicaTest : public AggregationTest, public ::testing::WithParamInterface<bool> {};

TEST_P(LaggingReplicaTest, DeletionThatIsInstalledAfterAnAnalysisFreesItsData) {
  constexpr size_t kArrayBytes = size_t{8} << 20;
  std::vector<OwnedRecord> keys;
  for (uint64_t index = 0; index < 200'000; ++index) {
    keys.emplace_back(make_put(index, "value")).object = {6, 6};
  }
  pins_ = {1};
  commit_epoch(std::move(keys), 1000);
  simulation_.run_for(5s);
  commit_epoch(generate_checkpoint(8, kArrayBytes / 8));
  simulation_.run_for(5s);
  store_->set_retained_epochs(kContainer, 3, {1, 3});
  simulation_.run_for(2s);
  const uint64_t stored_bytes = store_->get_container_usage(kContainer).stored_bytes;

  std::vector<OwnedRecord> deletion{{RecordKind::kEraseObject, kObject}};
  const Batch batch = make_batch({kContainer, 3, kReplica.group, {0, 1, 0}}, deletion);
  if (GetParam()) {
    TestStore peer(simulation_, "peer");
    ASSERT_TRUE(peer.commit_batches(kReplica, 3, {batch}).is_ok());
    ASSERT_TRUE(store_.import_replica(peer, kReplica, 2).is_ok());
  } else {
    ASSERT_TRUE(store_.commit_batches(kReplica, 3, {batch}).is_ok());
  }
  simulation_.run_for(4s);
  EXPECT_LT(store_->get_container_usage(kContainer).stored_bytes, stored_bytes - kArrayBytes / 2);
}

INSTANTIATE_TEST_SUITE_P(IsTransfer, LaggingReplicaTest, ::testing::Bool());

TEST_F(PartialAnalysisTest, LiveBytesFollowTheRelease) {
  const uint64_t live_bytes = store_->get_container_usage(kContainer).live_bytes;
  commit_checkpoint();
  EXPECT_GT(store_->get_container_usage(kContainer).live_bytes,
            live_bytes + kChunkCount * kChunkBytes);
  simulation_.run_for(500ms);
  EXPECT_NEAR(store_->get_container_usage(kContainer).live_bytes, live_bytes, 10'000);
}

}  // namespace
}  // namespace epochstore::storage::testing
