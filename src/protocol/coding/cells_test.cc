#include "protocol/coding/cells.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "protocol/data/placement.h"

namespace epochstore {
namespace {

RC_GTEST_PROP(CellGrid, MatchesTheRuleForEachByte, ()) {
  const CellGrid grid{*rc::gen::inRange(1U, 9U), *rc::gen::inRange(1U, 20U)};
  const auto is_selected = *rc::gen::container<std::vector<int>>(rc::gen::inRange(0, 8));
  RunList runs;
  std::vector<RunList> expected(grid.data_count);
  for (uint32_t offset = 0; offset < is_selected.size(); ++offset) {
    const uint32_t index = offset / grid.cell_bytes % grid.data_count;
    if (is_selected[offset] == 0) continue;
    append_run(runs, offset, 1);
    append_run(expected[index], offset, 1);
  }
  std::vector<RunList> visited(grid.data_count);
  grid.visit_cells(runs, [&](uint32_t index, const epochstore::Run& run) {
    append_run(visited[index], run.offset, run.length);
  });
  for (uint32_t index = 0; index < grid.data_count; ++index) {
    RC_ASSERT_FALSE(visited[index] != expected[index]);
    RC_ASSERT_FALSE(grid.filter_runs(runs, index) != expected[index]);
  }
}

TEST(CellGrid, HasFixedCellSizes) {
  const auto get_cell_bytes = [](Shape chunk_shape, uint32_t element_bytes) {
    return make_chunk_grid({.chunk_shape = std::move(chunk_shape), .element_bytes = element_bytes},
                           8)
        .cell_bytes;
  };
  EXPECT_EQ(get_cell_bytes({50, 90, 90}, 8), 720U) << "one row";
  EXPECT_EQ(get_cell_bytes({1000, 25}, 4), 300U) << "three rows";
  EXPECT_EQ(get_cell_bytes({64, 4096}, 8), 32768U) << "eight rows per fragment";
  EXPECT_EQ(get_cell_bytes({63, 4096}, 8), 1024U) << "too few rows";
  EXPECT_EQ(get_cell_bytes({100'000}, 24), 1032U) << "whole elements";
  EXPECT_EQ(get_cell_bytes({}, 4096), 4096U) << "a scalar";
  EXPECT_EQ(make_value_grid(1024, 8).cell_bytes, 128U);
  EXPECT_EQ(make_value_grid(1025, 8).cell_bytes, 136U);
}

TEST(SlotRotation, HasFixedResults) {
  std::string first_slots;
  for (const uint32_t data_count : {2, 4, 8}) {
    for (const std::string_view key : {"", "a", "b", "c", "chunk", "a longer key of a value"}) {
      first_slots += std::to_string(SlotRotation({0x1234, 0x5678}, key, data_count).get_slot(0));
    }
  }
  EXPECT_EQ(first_slots, "021331043535429171");
}

TEST(SlotRotation, SpreadsTheKeysOfOneGroupEvenly) {
  const ObjectId object = get_object_id("temperature");
  std::array<int, 10> counts{};
  for (int number = 0; number < 100'000; ++number) {
    const std::string key = std::to_string(number);
    if (get_group(object, key, {0, 10}) != GroupId(3)) continue;
    const SlotRotation rotation(object, key, 8);
    ++counts[rotation.get_slot(0)];
    ASSERT_EQ(rotation.get_fragment_index(rotation.get_slot(number % 10)), number % 10U);
  }
  for (const int count : counts) EXPECT_NEAR(count, 1000, 150);
}

}  // namespace
}  // namespace epochstore
