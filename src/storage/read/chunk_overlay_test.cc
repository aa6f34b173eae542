#include "storage/read/chunk_overlay.h"

#include <gtest/gtest.h>

#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

TEST(ChunkOverlayTest, SlicesOfAMaskedReadDecodeAStoredListAboutOnce) {
  constexpr uint32_t kChunkBytes = 4 << 20;
  constexpr uint32_t kSliceBytes = kChunkBytes / 64;
  simulation::Simulation simulation(1);
  simulation::SimulatedNode& node = simulation.add_node("server");
  StoreContext context{node, node.get_disk()};
  const Segment segment(context, {});
  RunList mask;
  for (uint32_t offset = 0; offset < kChunkBytes; ++offset) {
    if (simulation.get_random().generate_bool()) append_run(mask, offset, 1);
  }
  const std::string region = encode_region(mask);
  const Entry write{.order = {1},
                    .region = region,
                    .payload_bytes = static_cast<uint32_t>(count_bytes(mask)),
                    .segment = &segment};
  const std::string sort_key = make_sort_key(GroupId(0), {}, "chunk");
  const ObjectRangeTombstones no_range_tombstones;
  ListPositionCache positions;
  const auto measure_cost = [&](epochstore::Run range) {
    ChunkOverlay overlay(sort_key, no_range_tombstones, 1, {range}, &positions);
    overlay.add_versions({&write, 1});
    uint64_t cost = 0;
    uint64_t byte_count = 0;
    while (const VisiblePart* const part = overlay.run_step()) {
      cost += overlay.get_step_cost();
      byte_count += count_bytes(part->runs);
      if (part->runs.empty()) continue;
      EXPECT_EQ(part->payload_offset,
                count_bytes(intersect_runs(mask, {{0, part->entry_runs.front().offset}})));
    }
    EXPECT_EQ(byte_count, count_bytes(intersect_runs(mask, {range})));
    return cost;
  };
  uint64_t sliced_cost = 0;
  for (uint32_t offset = 0; offset < kChunkBytes; offset += kSliceBytes) {
    sliced_cost += measure_cost({offset, kSliceBytes});
  }
  EXPECT_LT(sliced_cost, 2 * measure_cost({0, kChunkBytes}));
}

}  // namespace
}  // namespace epochstore::storage::testing
