#include "protocol/data/region_slice.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace epochstore {
namespace {

std::string generate_region() {
  const auto draw_number = [](uint32_t begin, uint32_t end) {
    return *rc::gen::resize(100, rc::gen::inRange(begin, end));
  };
  const Run first_run{draw_number(0, 9), draw_number(1, 5)};
  if (draw_number(0, 2) == 0) {
    RunList runs{first_run};
    for (uint32_t count = draw_number(0, 40); count != 0; --count) {
      append_run(runs, runs.back().get_end() + draw_number(0, 5), draw_number(1, 5));
    }
    return encode_region(runs);
  }
  std::vector<Stride> strides;
  for (uint32_t count = draw_number(0, 5), extent = first_run.length; count != 0; --count) {
    strides.insert(strides.begin(), {draw_number(1, 5), extent + draw_number(0, 3)});
    extent += (strides[0].count - 1) * strides[0].step;
  }
  return encode_box_region(first_run, strides);
}

RC_GTEST_PROP(RegionSlice, SlicesConcatenateToTheRegion, ()) {
  const std::string region = generate_region();
  const RunList expected = *decode_region(region);
  RC_ASSERT(estimate_run_count(region) >= expected.size());
  const size_t max_run_count = *rc::gen::inRange<size_t>(1, 9);
  RunList runs;
  for (uint32_t begin = 0; begin < expected.back().get_end(); begin = runs.back().get_end()) {
    RunList slice;
    RC_ASSERT(*decode_region_slice(region, {begin, 1 << 20}, max_run_count, slice) ==
              count_bytes(runs));
    RC_ASSERT(!slice.empty() && slice.size() <= max_run_count);
    for (const auto& run : slice) append_run(runs, run.offset, run.length);
  }
  RC_ASSERT(runs == expected);
}

RC_GTEST_PROP(RegionSlice, CoversAnyRange, ()) {
  const std::string region = generate_region();
  const RunList runs = *decode_region(region);
  const RunList range{
      {*rc::gen::inRange(0U, runs.back().get_end() + 2), *rc::gen::inRange(1U, 50U)}};
  RunList slice;
  const uint32_t data_offset = *decode_region_slice(region, range[0], SIZE_MAX, slice);
  RC_ASSERT(intersect_runs(slice, range) == intersect_runs(runs, range));
  RC_ASSERT(subtract_runs(slice, runs).empty());
  if (slice.empty()) return;
  RC_ASSERT(data_offset == count_bytes(subtract_runs(runs, {{slice[0].offset, 1 << 20}})));
}

}  // namespace
}  // namespace epochstore
