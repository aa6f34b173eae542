#include "protocol/data/region.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <array>
#include <random>
#include <set>

#include "protocol/data/record.h"
#include "protocol/data/region_slice.h"

namespace epochstore {
namespace {

using ByteSet = std::set<uint8_t>;

RunList make_runs(const ByteSet& bytes, uint32_t unit = 1) {
  RunList runs;
  for (const uint8_t byte : bytes) append_run(runs, byte * unit, unit);
  return runs;
}

rc::Gen<ByteSet> generate_dense_set() {
  return rc::gen::map(rc::gen::container<std::vector<uint8_t>>(rc::gen::inRange<uint8_t>(0, 64)),
                      [](const auto& bytes) { return ByteSet(bytes.begin(), bytes.end()); });
}

RC_GTEST_PROP(Region, SetOperationsMatchStdSet, ()) {
  const ByteSet left = *generate_dense_set();
  const ByteSet right = *generate_dense_set();
  ByteSet both;
  ByteSet left_only;
  std::ranges::set_intersection(left, right, std::inserter(both, both.end()));
  std::ranges::set_difference(left, right, std::inserter(left_only, left_only.end()));
  RC_ASSERT(intersect_runs(make_runs(left), make_runs(right)) == make_runs(both));
  RC_ASSERT(subtract_runs(make_runs(left), make_runs(right)) == make_runs(left_only));
}

RC_GTEST_PROP(Region, RunListRoundTrips, ()) {
  const RunList runs =
      make_runs(*rc::gen::nonEmpty(generate_dense_set()), *rc::gen::element(1U, 8U, 24U));
  const std::string encoded = encode_region(runs);
  RC_ASSERT(*decode_region(encoded) == runs);
  const RegionBounds bounds = *get_region_bounds(encoded);
  RC_ASSERT(bounds.begin == runs.front().offset);
  RC_ASSERT(bounds.end == runs.back().get_end());
  RC_ASSERT(bounds.byte_count == count_bytes(runs));
}

RC_GTEST_PROP(Region, BoxMatchesNestedLoops, ()) {
  const auto draw = [](uint32_t limit) { return *rc::gen::inRange<uint32_t>(0, limit); };
  const epochstore::Run first_run{draw(5), 1 + draw(4)};
  const Stride inner{1 + draw(5), first_run.length + draw(3)};
  const Stride outer{1 + draw(5), (inner.count - 1) * inner.step + first_run.length + draw(3)};
  RunList expected;
  for (uint32_t plane = 0; plane < outer.count; ++plane) {
    for (uint32_t row = 0; row < inner.count; ++row) {
      append_run(expected, first_run.offset + plane * outer.step + row * inner.step,
                 first_run.length);
    }
  }
  RC_ASSERT(*decode_region(encode_box_region(first_run, std::array{outer, inner})) == expected);
  RC_ASSERT(*decode_region(encode_region(expected)) == expected);
}

RC_GTEST_PROP(Region, DecodingAgreesWithBoundsOnArbitraryBytes, ()) {
  const auto encoded = *rc::gen::resize(
      8, rc::gen::container<std::string>(rc::gen::resize(100, rc::gen::inRange<char>(0, 9))));
  const Result<RegionBounds> bounds = get_region_bounds(encoded);
  const Result<RunList> runs = decode_region(encoded);
  RC_ASSERT(bounds.is_ok() == runs.is_ok());
  if (runs.is_ok()) RC_ASSERT(count_bytes(*runs) == bounds->byte_count);
}

TEST(Region, RecognizesBoxInRunList) {
  const std::string box = encode_box_region({16, 720}, {{{50, 65536}, {30, 1024}}});
  EXPECT_EQ(encode_region(*decode_region(box)), box);
}

TEST(Region, DisjointnessTestIsSoundAndRecognizesTiles) {
  std::mt19937 generator(1);
  const auto generate_box = [&] {
    epochstore::Run first_run{0, 1};
    std::vector<Stride> strides;
    for (const uint32_t step : {64, 8, 1}) {
      const uint32_t start = generator() % 8;
      first_run.offset += start * step;
      strides.push_back({static_cast<uint32_t>(1 + generator() % (8 - start)), step});
    }
    return encode_box_region(first_run, strides);
  };
  for (int round = 0; round < 100'000; ++round) {
    const std::string left = generate_box();
    const std::string right = generate_box();
    if (!are_disjoint_boxes(left, right)) continue;
    ASSERT_EQ(intersect_runs(*decode_region(left), *decode_region(right)), RunList()) << round;
  }
  const auto make_tile = [](uint32_t level, uint32_t row, uint32_t column) {
    return encode_box_region({level * 256 + row * 32 + column * 4, 4}, {{{4, 64}, {4, 8}}});
  };
  for (uint32_t index = 0; index < 8; ++index) {
    EXPECT_EQ(
        are_disjoint_boxes(make_tile(1, 1, 0), make_tile(index / 4, index / 2 % 2, index % 2)),
        index != 6);
  }
}

TEST(Region, RefusesRegionBeyondChunkLimit) {
  EXPECT_FALSE(decode_region(encode_box_region({0, 8}, {{{1U << 20, 1U << 20}}})).is_ok());
  EXPECT_FALSE(decode_region("").is_ok());
}

TEST(Truncation, KeepsOnlyElementsInsideTheShape) {
  const std::string truncation = encode_truncation({6, 5}, {4, 4}, 2);
  const auto get_runs = [&](const Shape& coordinates) {
    const std::string region = get_kept_region(truncation, encode_chunk_key(coordinates));
    return region.empty() ? RunList() : *decode_region(region);
  };
  EXPECT_EQ(get_runs({0, 0}), (RunList{{0, 32}}));
  EXPECT_EQ(get_runs({1, 1}), (RunList{{0, 2}, {8, 2}}));
  EXPECT_EQ(get_runs({2, 0}), RunList{});
  EXPECT_EQ(get_runs({0}), RunList{});
  EXPECT_EQ(get_runs({0, 0, 0}), RunList{});
}

}  // namespace
}  // namespace epochstore
