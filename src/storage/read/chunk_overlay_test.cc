#include "storage/read/chunk_overlay.h"

#include <gtest/gtest.h>

#include <deque>

#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

// Each step removes a row, appends a column, and writes that column.
TEST(ChunkOverlayTest, CostOfARunDoesNotGrowWithUnnestedTruncations) {
  constexpr uint32_t kColumnCount = 300;
  constexpr uint32_t kRowCount = 2 * kColumnCount;
  std::deque<std::string> regions;
  std::vector<Entry> writes;
  KeyVersions truncations;
  for (uint32_t column = kColumnCount; column-- != 0;) {
    const Stride stride{kRowCount - column, kColumnCount};
    writes.push_back({.kind = RecordKind::kWrite,
                      .order = {1, 0, 2 * column + 1},
                      .region = regions.emplace_back(encode_box_region({column, 1}, {&stride, 1})),
                      .payload_bytes = stride.count});
    regions.push_back(encode_truncation({stride.count, column}, {kRowCount, kColumnCount}, 1));
    truncations.entries.push_back({.kind = RecordKind::kTruncate,
                                   .order = {1, 0, uint64_t{2} * column},
                                   .region = regions.back()});
  }
  const std::string sort_key = make_sort_key(GroupId(0), {}, encode_chunk_key(Shape(2)));
  const ObjectRangeTombstones range_tombstones(std::move(truncations));
  ChunkOverlay overlay(sort_key, range_tombstones, 1, {{0, kRowCount * kColumnCount}});
  overlay.add_versions(writes);
  uint64_t cost = 0;
  uint64_t byte_count = 0;
  while (const VisiblePart* const part = overlay.run_step()) {
    cost += overlay.get_step_cost();
    byte_count += count_bytes(part->runs);
  }
  EXPECT_EQ(byte_count, (kRowCount - kColumnCount + 1) * kColumnCount);
  EXPECT_LT(cost, 64 * kRunWorkCost * kRowCount * kColumnCount);
}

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
