#include "storage/segment/segment_file.h"

#include <gtest/gtest.h>

#include "storage/test_store.h"

namespace epochstore::storage {
namespace {

// Appends of several MiB span several writes, which run concurrently with the preallocation.
TEST(SegmentFileTest, FileEqualsTheAppendedBytes) {
  for (uint64_t seed = 1; seed <= 64; ++seed) {
    simulation::Simulation simulation(seed);
    simulation::SimulatedNode& node = simulation.add_node("server");
    simulation::SimulatedDisk& disk = node.get_disk();
    simulation::Random random(seed);
    StoreContext context{node,
                         disk,
                         {.memory_bytes = uint64_t{256} << 20,
                          .segment_bytes = uint64_t{1} << (seed % 2 == 0 ? 20 : 28)}};
    context.on_drain = [] {};
    simulation.run_task(context.space.measure_file_system());
    SegmentFile file(context, {ContainerId(1), 1}, IoClass::kWrite);

    std::string expected;
    for (int step = 0; step < 4; ++step) {
      simulation.run_for(std::chrono::microseconds(random.generate_below(3000)));
      const size_t block_count = 1 + random.generate_below(step % 2 == 0 ? 16 : 800);
      const Buffer bytes = Buffer::allocate_aligned(block_count * kDiskBlockBytes);
      for (size_t offset = 0; offset < bytes.size(); offset += kDiskBlockBytes) {
        std::fill_n(bytes.data() + offset, kDiskBlockBytes,
                    static_cast<char>(1 + random.generate_below(255)));
      }
      expected += bytes.view();
      if (random.generate_bool(0.75)) {
        file.append_without_copy(bytes);
      } else {
        file.append_bytes(bytes.view());
      }
    }
    ASSERT_TRUE(simulation.run_task(file.finish()).is_ok());
    const auto stored =
        simulation.run_task(disk.read_file(file.get_segment()->get_name(), 0, expected.size() + 1));
    EXPECT_TRUE(stored->view() == expected) << "seed " << seed;
  }
}

// The parameter says whether `capacity_bytes` limits the store, or the size of the drive.
class PreallocationTest : public ::testing::TestWithParam<bool> {
 protected:
  static constexpr uint64_t kCapacityBytes = uint64_t{128} << 20;
  static constexpr size_t kValueBytes = size_t{256} << 10;

  PreallocationTest() {
    if (!GetParam()) store_.get_disk().get_options().capacity_bytes = kCapacityBytes;
    simulation_.run_for(std::chrono::seconds(2));
  }

  static ReplicaId get_replica(uint64_t index) { return {ContainerId(index + 1), GroupId(0)}; }

  Status append_value(uint64_t index) {
    const Batch batch =
        testing::make_put_batch(get_replica(index), 1, batch_count_++, "key",
                                testing::generate_bytes(simulation_.get_random(), kValueBytes));
    RETURN_IF_ERROR(store_->append_batch(batch));
    batches_[index].push_back(batch);
    simulation_.run_for(std::chrono::milliseconds(20));
    max_used_bytes_ = std::max(max_used_bytes_, store_.get_disk().get_used_bytes());
    return {};
  }

  void expect_full_store_with_intact_batches() {
    const uint64_t usable_bytes = kCapacityBytes / 8 * 7;
    EXPECT_GT(batch_count_ * kValueBytes, usable_bytes / 100 * 97);
    EXPECT_LT(max_used_bytes_, usable_bytes / 100 * 101);
    ASSERT_EQ(simulation_.run_task(store_->flush_all()).to_string(), "ok");
    store_.crash_node();
    store_.restart_node();
    for (const auto& [index, batches] : batches_) {
      EXPECT_EQ(store_->get_durable_digest(get_replica(index), 1),
                testing::compute_digest(batches));
    }
  }

  simulation::Simulation simulation_{1};
  testing::TestStore store_{
      simulation_,
      "server",
      {.segment_bytes = 256 << 20, .capacity_bytes = GetParam() ? kCapacityBytes : 0}};
  std::map<uint64_t, std::vector<Batch>> batches_;
  uint32_t batch_count_ = 0;
  uint64_t max_used_bytes_ = 0;
};

TEST_P(PreallocationTest, ConcurrentEpochsUseTheWholeCapacity) {
  while (append_value(batch_count_ % 40).is_ok()) {
  }
  expect_full_store_with_intact_batches();
}

TEST_P(PreallocationTest, IdleEpochsReturnTheirBlocks) {
  for (int count = 0; count < 20 * 5; ++count) ASSERT_TRUE(append_value(count % 20).is_ok());
  while (append_value(20).is_ok()) {
  }
  expect_full_store_with_intact_batches();
}

INSTANTIATE_TEST_SUITE_P(HasCapacityLimit, PreallocationTest, ::testing::Bool());

// Storage format 4 reused files without truncating them.
TEST(SegmentFileTest, RestartTruncatesUnusedBytesAndKeepsPendingBatches) {
  constexpr ReplicaId kReplica{testing::kContainer, GroupId(0)};
  constexpr size_t kUnusedBytes = size_t{1} << 20;
  simulation::Simulation simulation(1);
  testing::TestStore store(simulation, "server");
  const Batch batch = testing::make_put_batch(kReplica, 1, 0, "key", std::string(10'000, 'v'));
  ASSERT_TRUE(store->append_batch(batch).is_ok());
  ASSERT_TRUE(simulation.run_task(store->flush_epoch(kReplica.container, 1)).is_ok());
  store.crash_node();
  simulation::DiskImage image = store.get_disk().capture_image();
  image.at("1-7-1.segment").append(kUnusedBytes, 'x');
  image["2-0-0.segment"].append(kUnusedBytes, 'x');
  store.get_disk().restore_image(image);
  store.restart_node();
  store.wait_until_idle();
  EXPECT_LT(store.get_disk().get_used_bytes(), kUnusedBytes);
  store.crash_node(simulation::CrashKind::kProcess);
  store.restart_node();
  EXPECT_EQ(store.export_batches(kReplica, 1)->at(batch.header.key).view(), batch.bytes.view());
}

}  // namespace
}  // namespace epochstore::storage
