#include "protocol/coding/cells.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "protocol/data/placement.h"

namespace epochstore {
namespace {

uint32_t compute_fragment_index(const CellGrid& grid, uint32_t offset) {
  if (!grid.is_rotated()) return offset / grid.cell_bytes % grid.data_count;
  const uint32_t row_step = std::array{0, 0, 1, 1, 1, 2, 1, 3, 3, 4, 3, 4, 5}[grid.data_count];
  const uint32_t row = offset / grid.row_bytes;
  return (row / grid.plane_row_count + row % grid.plane_row_count * row_step +
          offset % grid.row_bytes / grid.cell_bytes) %
         grid.data_count;
}

CellGrid generate_grid() {
  CellGrid grid{*rc::gen::inRange(1U, kMaxDataCount + 1), *rc::gen::inRange(1U, 20U)};
  if (*rc::gen::arbitrary<bool>()) {
    grid.row_bytes = grid.cell_bytes + *rc::gen::inRange(0U, 100U);
    grid.plane_row_count = *rc::gen::inRange(1U, 30U);
  }
  return grid;
}

RC_GTEST_PROP(CellGrid, CountsTheBytesOfEachFragment, ()) {
  const CellGrid grid = generate_grid();
  const uint32_t begin = *rc::gen::inRange(0U, 5000U);
  const uint32_t end = *rc::gen::inRange(0U, 2U << *rc::gen::inRange(0, 16));
  std::array<uint32_t, kMaxDataCount> expected{1};
  std::array actual = expected;
  for (uint32_t offset = begin; offset < end; ++offset) {
    ++expected[compute_fragment_index(grid, offset)];
  }
  grid.count_fragment_bytes(begin, end, actual);
  RC_ASSERT(actual == expected);
}

RC_GTEST_PROP(CellGrid, MatchesTheRuleForEachByte, ()) {
  const CellGrid grid = generate_grid();
  const auto lengths = *rc::gen::container<std::vector<uint32_t>>(rc::gen::inRange(0U, 200U));
  RunList runs;
  std::vector<RunList> expected(grid.data_count);
  for (uint32_t offset = 0, position = 0; const uint32_t length : lengths) {
    const bool is_selected = ++position % 2 == 0;
    for (const uint32_t end = offset + length; offset < end; ++offset) {
      if (!is_selected) continue;
      const uint32_t index = compute_fragment_index(grid, offset);
      RC_ASSERT(grid.get_fragment_index(offset) == index);
      append_run(runs, offset, 1);
      append_run(expected[index], offset, 1);
    }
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
                           8, /*has_rotated_cells=*/false)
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

CellGrid make_rotated_grid(Shape chunk_shape, uint32_t element_bytes, uint32_t data_count = 8) {
  return make_chunk_grid({.chunk_shape = std::move(chunk_shape), .element_bytes = element_bytes},
                         data_count, /*has_rotated_cells=*/true);
}

TEST(CellGrid, HasFixedRotatedSizes) {
  EXPECT_EQ(make_rotated_grid({64, 16, 32}, 8), (CellGrid{8, 256, 256, 16}));
  EXPECT_EQ(make_rotated_grid({50, 90, 90}, 8), (CellGrid{8, 720, 720, 90})) << "many planes";
  EXPECT_EQ(make_rotated_grid({5, 10, 64, 256}, 8), (CellGrid{8, 1024, 2048, 64}));
  EXPECT_EQ(make_rotated_grid({39, 90, 90}, 8), (CellGrid{8, 360, 720, 90}));
  EXPECT_EQ(make_rotated_grid({50, 32, 32}, 4), (CellGrid{8, 256, 4096, 50})) << "short rows";
  EXPECT_EQ(make_rotated_grid({9, 7, 1, 100, 3, 1}, 4), (CellGrid{8, 300, 1200, 7}));
  EXPECT_EQ(make_rotated_grid({100'000}, 24), (CellGrid{8, 264, 2'400'000, 1})) << "whole elements";
  EXPECT_EQ(make_rotated_grid({4, 3}, 2500), (CellGrid{8, 2500, 2500, 3})) << "large elements";
  EXPECT_EQ(make_rotated_grid({}, 4096), (CellGrid{8, 4096, 4096, 1})) << "a large scalar";
  EXPECT_EQ(make_rotated_grid({3}, 8), (CellGrid{8, 256, 256, 1})) << "less than a cell";
}

TEST(CellGrid, RejectsInvalidRotations) {
  EXPECT_TRUE(make_rotated_grid({8192, 8192}, 1).has_valid_rotation());
  for (const CellGrid& grid : {CellGrid{8, 256, 0, 1}, CellGrid{8, 256, 256, 0},
                               CellGrid{8, 256, 255, 1}, CellGrid{8, 256, 1 << 16, 1 << 16}}) {
    EXPECT_FALSE(grid.has_valid_rotation()) << grid.row_bytes << " " << grid.plane_row_count;
  }
}

// Returns the bytes of all fragments per byte of the box that `count` and `start` select.
double compute_coded_ratio(const CellGrid& grid, const Shape& chunk_shape, uint32_t element_bytes,
                           const Shape& start, const Shape& count) {
  std::array<uint32_t, kMaxDataCount> byte_counts{};
  for (uint64_t row = 0; row < count[0] * count[1]; ++row) {
    const uint64_t chunk_row =
        (start[0] + row / count[1]) * chunk_shape[1] + start[1] + row % count[1];
    const auto begin =
        static_cast<uint32_t>((chunk_row * chunk_shape[2] + start[2]) * element_bytes);
    grid.count_fragment_bytes(begin, static_cast<uint32_t>(begin + count[2] * element_bytes),
                              byte_counts);
  }
  return 1 + 1.0 * kParityCount * std::ranges::max(byte_counts) /
                 static_cast<double>(count[0] * count[1] * count[2] * element_bytes);
}

// Each dimension of a box is whole, short or of any length, which gives bands, columns and tiles.
TEST(CellGrid, RotatedCellsGiveEveryLargeBoxTheGainOfTheCode) {
  std::mt19937 random(1);
  const std::vector<Shape> chunk_shapes = {
      {64, 16, 32},  {50, 32, 32},  {50, 64, 128},  {72, 24, 40},  {1, 256, 256},
      {1, 64, 4096}, {10, 64, 512}, {32, 16, 64},   {128, 128, 3}, {512, 64, 8},
      {39, 90, 90},  {41, 90, 90},  {1, 1, 1 << 19}};
  for (uint32_t data_count = 2; data_count <= kMaxDataCount; ++data_count) {
    const double code_ratio = 1 + 1.0 * kParityCount / data_count;
    std::vector<double> excesses;
    while (excesses.size() < 2000) {
      const Shape& chunk_shape = chunk_shapes[random() % chunk_shapes.size()];
      const uint32_t element_bytes = 4 << random() % 2;
      Shape start;
      Shape count;
      for (const uint64_t length : chunk_shape) {
        const uint64_t max_count = random() % 2 == 0 ? length : std::min<uint64_t>(length, 9);
        count.push_back(random() % 3 == 0 ? length : 1 + random() % max_count);
        start.push_back(random() % (length - count.back() + 1));
      }
      if (chunk_shape[0] >= 40) {  // A rank has all levels of such a chunk.
        start[0] = 0;
        count[0] = chunk_shape[0];
      }
      if (count[0] * count[1] * count[2] * element_bytes <= 16 << 10) continue;
      excesses.push_back(
          compute_coded_ratio(make_rotated_grid(chunk_shape, element_bytes, data_count),
                              chunk_shape, element_bytes, start, count) -
          code_ratio);
    }
    std::ranges::sort(excesses);
    fmt::print("{}+2: parity above the code's: median {:.3f}, 99% {:.3f}, maximum {:.3f}\n",
               data_count, excesses[1000], excesses[1980], excesses.back());
    EXPECT_LT(excesses[1980], 0.04) << data_count;
    EXPECT_LT(excesses.back(), 0.08) << data_count;
  }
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
