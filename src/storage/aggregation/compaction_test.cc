#include "storage/aggregation/test_aggregation.h"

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
  TestStore store_{simulation_, "server"};
  EpochNumber epoch_ = 0;
  std::vector<std::string> chunks_{kGroupCount};
};

TEST_F(CompactionTest, GroupsShareDiskReads) {
  overwrite_chunks(0, kChunkBytes);
  overwrite_chunks(1000, kChunkBytes / 2);
  store_.wait_until_idle();
  simulation_.run_for(10s);
  EXPECT_EQ(store_.get_metric("storage_trimmed_records_total"), kGroupCount);
  // Each index copy reads a directory and its blocks.
  EXPECT_LT(
      store_.get_disk().get_read_count() - 2 * store_.get_metric("storage_index_copies_total"),
      kGroupCount / 4);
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

TEST_F(CompactionTest, ReplicasCanBeDroppedWhileTheirRecordsAreQueued) {
  overwrite_chunks(0, kChunkBytes);
  overwrite_chunks(1000, kChunkBytes / 2);
  const auto is_copying = [&] { return store_.get_disk().get_read_bytes() > kChunkBytes; };
  ASSERT_TRUE(simulation_.run_until(is_copying, 10s));
  ASSERT_EQ(store_.get_metric("storage_trimmed_records_total"), 0);
  for (const ReplicaId replica : store_->list_replicas()) store_->drop_replica(replica);
  simulation_.run_for(10s);
  EXPECT_EQ(store_.get_metric("storage_checksum_errors_total"), 0);
  EXPECT_EQ(store_.get_metric("storage_segment_count"), 0);
}

// Each pinned epoch has a version of the same chunk, half of which its own epoch hides.
TEST(CompactionMemoryTest, VersionsOfOneChunkAreCopiedInSteps) {
  constexpr uint32_t kLargeChunkBytes = 4 << 20;
  simulation::Simulation simulation(1);
  TestStore store(simulation, "server", {.segment_bytes = uint64_t{256} << 20});
  std::vector<EpochNumber> epochs;
  for (EpochNumber epoch = 1; epoch <= 16; ++epoch) {
    std::vector records{make_write(0, 0, std::string(kLargeChunkBytes, 'a')),
                        make_write(0, 0, std::string(kLargeChunkBytes / 2, 'b'))};
    RunList runs;
    for (uint32_t offset = 0; offset < kLargeChunkBytes; offset += 2048)
      runs.push_back({offset, 1024});
    records[1].region = encode_region(runs);
    const Batch batch = make_batch({kContainer, epoch, kReplica.group, {0, 1, 0}}, records);
    ASSERT_TRUE(store.commit_batches(kReplica, epoch, {batch}).is_ok());
    epochs.push_back(epoch);
  }
  store->set_retained_epochs(kContainer, epochs.back(), epochs);
  const auto has_copied = [&] { return store.get_metric("storage_trimmed_records_total") != 0; };
  ASSERT_TRUE(simulation.run_until(has_copied, 10s));
  EXPECT_LT(store.get_disk().get_read_bytes(), 5 * kLargeChunkBytes);
}

}  // namespace
}  // namespace epochstore::storage::testing
