#include "storage/manifest/manifest_file.h"

#include <gtest/gtest.h>

#include "simulated_runtime/simulation.h"

namespace epochstore::storage {
namespace {

// Each entry takes 3 bytes.
disk::Manifest make_manifest(int entry_count) {
  disk::Manifest manifest;
  for (int index = 0; index < entry_count; ++index) manifest.add_released_segments(1 << 20);
  return manifest;
}

TEST(ManifestFileTest, PreallocationKeepsManifestThatExtendedItsFileOnFullDisk) {
  simulation::Simulation simulation(1);
  simulation::SimulatedNode& node = simulation.add_node("server");
  simulation::SimulatedDisk& disk = node.get_disk();
  StoreContext context{node, disk};
  ManifestFile file(context);
  const auto write_snapshot = [&](int entry_count) {
    disk::Manifest snapshot = make_manifest(entry_count);
    return simulation.run_task(file.write_snapshot(snapshot));
  };
  ASSERT_TRUE(simulation.run_task(file.load_manifest({})).is_ok());
  ASSERT_TRUE(write_snapshot(1).is_ok());

  // Both files fit 32,400 bytes, but the preallocation of twice that size fails.
  disk.get_options().capacity_bytes = 64 << 10;
  ASSERT_TRUE(write_snapshot(10'800).is_ok());
  EXPECT_EQ(context.space.get_used_bytes(), disk.get_used_bytes());
  // The next one is smaller, but exceeds the last successful preallocation.
  disk.get_options() = {.write_failure_probability = 1};
  const simulation::DiskImage image = disk.capture_image();
  ASSERT_FALSE(write_snapshot(2'000).is_ok());

  // Only the two blocks of the failed write may have changed. They can hold the new snapshot.
  simulation::DiskImage new_image = disk.capture_image();
  new_image.at("MANIFEST-0")
      .replace(0, 2 * kDiskBlockBytes, image.at("MANIFEST-0"), 0, 2 * kDiskBlockBytes);
  EXPECT_TRUE(new_image == image);
  disk.restore_image(new_image);
  disk.flip_bit("MANIFEST-1", 0);  // The load must use the file that the update touched.
  const auto files = simulation.run_task(disk.list_files());
  ManifestFile reopened_file(context);
  const auto loaded = simulation.run_task(reopened_file.load_manifest(*files));
  ASSERT_TRUE(loaded.is_ok());
  EXPECT_EQ(loaded->released_segments_size(), 10'800);
}

}  // namespace
}  // namespace epochstore::storage
