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
