// Random overwrites of whole chunks, whose space aggregation frees by punching holes.
#include "storage/aggregation/test_aggregation.h"

namespace epochstore::storage::testing {
namespace {

class HoleTest : public AggregationTest {
 protected:
  static constexpr uint32_t kChunkBytes = 100'003;
  static constexpr size_t kChunkCount = 100;

  void SetUp() override {
    retain_count_ = 1;
    expected_ = generate_checkpoint(kChunkCount, kChunkBytes);
    commit_epoch(expected_);
  }

  void overwrite_chunks(size_t count) {
    std::vector<OwnedRecord> records;
    while (records.size() < count) {
      const uint64_t index = random_.generate_below(kChunkCount);
      expected_[index].payload = generate_bytes(random_, kChunkBytes);
      records.push_back(expected_[index]);
    }
    commit_epoch(records);
  }

  void check_space_and_data() {
    EXPECT_LE(get_space_amplification(kChunkCount * kChunkBytes), 1.2) << "epoch " << epoch_;
    EXPECT_EQ(store_->get_usage().used_bytes, store_.get_disk().get_used_bytes());
    for (size_t index = epoch_ % 10; index < kChunkCount; index += 10) {
      EXPECT_TRUE(read_chunk(epoch_, index, kChunkBytes) == expected_[index].payload) << index;
    }
  }

  void run_paused_epochs() {
    while (epoch_ < 96) {
      overwrite_chunks(4);
      check_space_and_data();
    }
    RecordProperty("write_amplification", fmt::format("{:.2f}", get_write_amplification()));
  }

  std::vector<OwnedRecord> expected_;
};

TEST_F(HoleTest, PunchesHolesInsteadOfCopying) {
  run_paused_epochs();
  EXPECT_LE(get_write_amplification(), 1.2);
  TestStore target(simulation_, "target");
  EXPECT_TRUE(target.import_replica(store_, kReplica, 0).is_ok());
}

TEST_F(HoleTest, CompactsWhereFileSystemHasNoHoles) {
  store_.get_disk().get_options().can_punch_holes = false;
  run_paused_epochs();
  EXPECT_EQ(store_.get_metric("storage_punched_segments_total"), 0);
}

TEST_F(HoleTest, PunchesNoHoleUnderOpenView) {
  const std::vector<OwnedRecord> first_records = expected_;
  std::shared_ptr<View> view = store_->open_view(kReplica, epoch_);
  for (int count = 0; count < 3; ++count) {
    overwrite_chunks(30);
    store_.wait_until_idle();
  }
  for (const OwnedRecord& record : first_records) {
    const Result<Buffer> data =
        simulation_.run_task(view->read_chunk(kObject, record.key, {{0, kChunkBytes}}, "."));
    ASSERT_TRUE(data.is_ok() && data->view() == record.payload);
  }
  view.reset();
  check_space_and_data();
  EXPECT_EQ(store_.get_metric("storage_compactions_total"), 0);
}

TEST_F(HoleTest, RestartPunchesHolesThatCrashInterrupted) {
  std::shared_ptr<View> view = store_->open_view(kReplica, epoch_);
  overwrite_chunks(60);
  store_.wait_until_idle();
  view.reset();
  store_.crash_node();
  ASSERT_GT(store_.get_disk().get_used_bytes(), kChunkCount * kChunkBytes * 5 / 4);
  store_.restart_node();
  check_space_and_data();
}

TEST_F(HoleTest, PunchesNoHoleInPendingBatches) {
  constexpr ReplicaId kLateReplica{kContainer, GroupId(1)};
  std::vector<OwnedRecord> records = generate_checkpoint(20, kChunkBytes);
  const Batch batch = make_batch({kContainer, 2, kLateReplica.group, {0, 1, 0}}, records);
  ASSERT_TRUE(store_->append_batch(batch).is_ok());
  overwrite_chunks(60);
  store_.wait_until_idle();
  ASSERT_GT(store_.get_metric("storage_punched_segments_total"), 0);

  ASSERT_TRUE(store_->install_epoch(kLateReplica, 2, compute_digest({batch})));
  const std::shared_ptr<View> view = store_->open_view(kLateReplica, 2);
  const Result<ViewSummary> summary = simulation_.run_task(view->compute_summary());
  ASSERT_TRUE(summary.is_ok());
  EXPECT_EQ(summary->byte_count, 20 * kChunkBytes);
}

}  // namespace
}  // namespace epochstore::storage::testing
