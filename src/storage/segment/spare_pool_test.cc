#include <gtest/gtest.h>

#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

constexpr ReplicaId kReplica{kContainer, GroupId(0)};
constexpr size_t kMebibyte = size_t{1} << 20;
constexpr size_t kBatchBytes = kMebibyte / 8;

// All batches have the same size, a multiple of the block size. A scan that passes the last new
// batch of a reused file therefore arrives at the start of a stale one.
std::vector<Batch> make_batches(ReplicaId replica, EpochNumber epoch, uint32_t count) {
  std::vector<Batch> batches;
  for (uint32_t rank = 0; rank < count; ++rank) {
    const auto make_batch = [&](size_t value_bytes) {
      return make_put_batch(replica, epoch, rank, std::to_string(rank),
                            std::string(value_bytes, static_cast<char>(epoch)));
    };
    batches.push_back(make_batch(2 * kBatchBytes - make_batch(kBatchBytes).bytes.size()));
  }
  return batches;
}

class SparePoolFixture {
 public:
  explicit SparePoolFixture(uint64_t seed = 1) : simulation_(seed) {}

  // Overwrites the first `batch_count` keys, and frees what that hides.
  void commit_epoch(EpochNumber epoch, uint32_t batch_count) {
    ASSERT_TRUE(
        store_.commit_batches(kReplica, epoch, make_batches(kReplica, epoch, batch_count)).is_ok());
    store_->set_retained_epochs(kContainer, epoch, {epoch});
    simulation_.run_for(300ms);
  }

  // Leaves one spare file of `epoch`.
  void discard_epoch(EpochNumber epoch) {
    append_batches(make_batches(kReplica, epoch, 4));
    ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, epoch)).is_ok());
    store_->discard_epoch(kReplica, epoch);
    simulation_.run_for(100ms);
    ASSERT_EQ(store_.get_metric("storage_deleted_segments_total"), 0);
  }

  void append_batches(const std::vector<Batch>& batches) {
    for (const Batch& batch : batches) ASSERT_TRUE(store_->append_batch(batch).is_ok());
  }

  double get_reuse_count() const { return store_.get_metric("storage_reused_files_total"); }
  uint64_t get_disk_mebibytes() const { return store_.get_disk().get_used_bytes() / kMebibyte; }

  simulation::Simulation simulation_;
  TestStore store_{simulation_, "server"};
};

class SparePoolTest : public SparePoolFixture, public ::testing::Test {};

// An epoch has segments of 1, 4 and 2 MiB.
TEST_F(SparePoolTest, BackToBackEpochsDeleteNoFileUntilTheyEnd) {
  for (EpochNumber epoch = 1; epoch <= 6; ++epoch) commit_epoch(epoch, 56);
  EXPECT_EQ(get_reuse_count(), 4 * 3);
  EXPECT_EQ(store_.get_metric("storage_deleted_segments_total"), 0);
  EXPECT_EQ(get_disk_mebibytes(), 14);
  EXPECT_EQ(store_->get_usage().used_bytes / kMebibyte, 14);
  store_.wait_until_idle();
  EXPECT_EQ(get_disk_mebibytes(), 7);
  EXPECT_EQ(store_->get_usage().used_bytes / kMebibyte, 7);
}

TEST_F(SparePoolTest, ShorterSegmentFreesTheRestOfItsFile) {
  commit_epoch(1, 40);
  commit_epoch(2, 40);
  append_batches(make_batches(kReplica, 3, 9));
  ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 3)).is_ok());
  simulation_.run_for(100ms);
  EXPECT_EQ(get_reuse_count(), 2);
  EXPECT_EQ(get_disk_mebibytes(), 6);
  EXPECT_EQ(store_->get_usage().used_bytes / kMebibyte, 6);
}

TEST_F(SparePoolTest, ReleasesFilesWhenAnotherProgramFillsTheFileSystem) {
  commit_epoch(1, 16);
  commit_epoch(2, 16);
  ASSERT_EQ(get_disk_mebibytes(), 4);
  store_.get_disk().get_options().capacity_bytes /= 5;
  simulation_.run_for(250ms);
  EXPECT_EQ(get_disk_mebibytes(), 2);
}

TEST_F(SparePoolTest, RestartDeletesSpareFilesWithoutScanningThem) {
  discard_epoch(1);
  store_.crash_node(simulation::CrashKind::kProcess);
  store_.restart_node();
  store_.wait_until_idle();
  EXPECT_EQ(store_.get_metric("storage_recovered_batches_total"), 0);
  EXPECT_LT(store_.get_disk().get_used_bytes(), kBatchBytes);
}

// A catch-up appends to epochs below the newest, and can repeat a discarded one.
TEST(SparePoolCrashTest, ScanFindsNoStaleBatch) {
  constexpr EpochNumber kSpareEpoch = 2;
  for (const EpochNumber epoch : {1, 2, 3}) {
    SCOPED_TRACE(epoch);
    SparePoolFixture fixture;
    fixture.discard_epoch(kSpareEpoch);
    const std::vector<Batch> batches = make_batches(kReplica, epoch, 1);
    fixture.append_batches(batches);
    fixture.simulation_.run_for(200ms);
    EXPECT_EQ(fixture.get_reuse_count(), epoch > kSpareEpoch ? 1 : 0);
    fixture.store_.crash_node(simulation::CrashKind::kProcess);
    fixture.store_.restart_node();
    EXPECT_EQ(fixture.store_->list_pending_epochs(kContainer).size(), 1);
    EXPECT_EQ(fixture.store_->get_durable_digest(kReplica, epoch), compute_digest(batches));
  }
}

TEST(SparePoolCrashTest, PowerLossKeepsDurableEpochsAndAddsNoBatch) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    SparePoolFixture fixture(seed);
    TestStore& store = fixture.store_;
    simulation::Random random(seed);
    fixture.commit_epoch(1, 12);
    fixture.commit_epoch(2, 12);
    const auto batches =
        make_batches(kReplica, 3, 1 + static_cast<uint32_t>(random.generate_below(14)));
    fixture.append_batches(batches);
    const bool is_flushed = random.generate_bool();
    if (is_flushed) {
      ASSERT_TRUE(fixture.simulation_.run_task(store->flush_epoch(kContainer, 3)).is_ok());
    }
    fixture.simulation_.run_for(std::chrono::microseconds(random.generate_below(2000)));
    store.crash_node();
    store.restart_node();

    const auto recovered = store.export_batches(kReplica, 3);
    size_t matching_count = 0;
    for (const Batch& batch : batches) {
      const auto found = recovered->find(batch.header.key);
      if (found != recovered->end() && found->second.view() == batch.encoding) ++matching_count;
    }
    EXPECT_EQ(recovered->size(), matching_count);
    EXPECT_TRUE(!is_flushed || matching_count == batches.size());
    const auto view = store->open_view(kReplica, 2);
    const auto value = fixture.simulation_.run_task(view->get_value(kPutObject, "11"));
    EXPECT_EQ(value->value_or(Buffer()).view().substr(0, 1), "\2");
  }
}

// The manifest lists a full segment until its next write, and a restart trusts that segment's batch
// table. So its file must not be overwritten while a power loss could restore the name.
TEST(SparePoolCrashTest, PowerLossRestoresNoOverwrittenSegment) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    SparePoolFixture fixture(seed);
    TestStore& store = fixture.store_;
    // Lets a rename that has started finish, and delays the directory sync that follows it.
    const auto delay_directory_sync = [&] {
      simulation::DiskOptions& options = store.get_disk().get_options();
      fixture.simulation_.run_for(1us);
      options.min_latency = options.max_latency = 1h;
      fixture.simulation_.run_for(10ms);
      options = {};
    };
    fixture.append_batches(make_batches(kReplica, 1, 8));
    fixture.simulation_.run_for(100ms);
    store->discard_epoch(kReplica, 1);
    delay_directory_sync();
    fixture.append_batches(make_batches(kReplica, 2, 4));
    delay_directory_sync();
    fixture.simulation_.run_for(200ms);
    store.crash_node();
    store.restart_node();

    const Digest digest = store->get_durable_digest(kReplica, 1);
    const auto batches = store.export_batches(kReplica, 1);
    ASSERT_EQ(batches.status().to_string(), "ok");
    EXPECT_EQ(batches->size(), digest.batch_count);
  }
}

}  // namespace
}  // namespace epochstore::storage::testing
