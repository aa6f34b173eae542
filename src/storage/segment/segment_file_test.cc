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
