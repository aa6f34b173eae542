#include "storage/test_aggregation.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kGroupCount = 64;
constexpr uint32_t kChunkBytes = 40'000;

// Each group has one chunk, and each epoch's segment has a record of every group.
class CompactionTest : public ::testing::Test {
 protected:
  void overwrite_chunks(uint32_t offset, uint32_t size) {
    ++epoch_;
    std::vector<Batch> batches;
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      std::vector records{make_write(0, offset, generate_bytes(simulation_.get_random(), size))};
      chunks_[group].replace(offset, size, records[0].payload);
      batches.push_back(make_batch({kContainer, epoch_, GroupId(group), {0, 1, group}}, records));
      ASSERT_TRUE(store_->append_batch(batches.back()).is_ok());
    }
    for (const Batch& batch : batches) {
      ASSERT_TRUE(store_.commit_batches({kContainer, batch.header.group}, epoch_, {batch}).is_ok());
    }
    store_->set_retained_epochs(kContainer, epoch_, {epoch_});
  }

  std::vector<uint32_t> list_unreadable_groups() {
    std::vector<uint32_t> groups;
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      const std::shared_ptr<View> view = store_->open_view({kContainer, GroupId(group)}, epoch_);
      const Result<Buffer> data = simulation_.run_task(
          view->read_chunk(kObject, encode_chunk_key(Shape{0}), {{0, kChunkBytes}}, "."));
      if (!data.is_ok() || data->view() != chunks_[group]) groups.push_back(group);
    }
    return groups;
  }

  simulation::Simulation simulation_{1};
  TestStore store_{simulation_, "server", {.spare_file_retention = {}}};
  EpochNumber epoch_ = 0;
  std::vector<std::string> chunks_{kGroupCount};
};

TEST_F(CompactionTest, GroupsShareDiskReads) {
  overwrite_chunks(0, kChunkBytes);
  overwrite_chunks(1000, kChunkBytes / 2);
  store_.wait_until_idle();
  simulation_.run_for(10s);
  EXPECT_EQ(store_.get_metric("storage_trimmed_records_total"), kGroupCount);
  EXPECT_LT(store_.get_disk().get_read_count(), kGroupCount / 4);
  EXPECT_TRUE(list_unreadable_groups().empty());
}

TEST_F(CompactionTest, BoundsSpaceWithoutPausesBetweenEpochs) {
  constexpr uint32_t kWindowBytes = kChunkBytes / 4;
  overwrite_chunks(0, kChunkBytes);
  // The first bytes of each window stay visible, so no segment dies as a whole.
  for (uint32_t offset = 0; offset < 200 * 64; offset += 64) {
    overwrite_chunks(offset, kWindowBytes);
    simulation_.run_for(30ms);
    ASSERT_LE(store_.get_disk().get_used_bytes(), 5U * kGroupCount * kChunkBytes) << epoch_;
  }
  EXPECT_TRUE(list_unreadable_groups().empty());
}

TEST_F(CompactionTest, CorruptRecordFlagsOnlyItsOwnReplica) {
  constexpr uint32_t kCorruptGroup = 20;
  overwrite_chunks(0, kChunkBytes);
  store_.flip_bit_in(chunks_[kCorruptGroup].substr(0, 100));
  overwrite_chunks(1000, kChunkBytes / 2);
  simulation_.run_for(10s);
  for (uint32_t group = 0; group < kGroupCount; ++group) {
    const ReplicaState state = store_->get_replica_state({kContainer, GroupId(group)});
    EXPECT_EQ(state.is_damaged, group == kCorruptGroup) << group;
  }
  EXPECT_EQ(list_unreadable_groups(), std::vector{kCorruptGroup});
}

}  // namespace
}  // namespace epochstore::storage::testing
