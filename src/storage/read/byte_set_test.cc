#include "storage/read/byte_set.h"

#include <gtest/gtest.h>

#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

constexpr uint32_t kChunkBytes = 40 << 10;

RunList generate_runs(simulation::Random& random, uint32_t unit_bytes, uint32_t max_gap_bytes,
                      uint32_t max_run_bytes) {
  const auto generate_size = [&](uint32_t max_bytes) {
    return static_cast<uint32_t>(round_up(random.generate_between(1, max_bytes), unit_bytes));
  };
  RunList runs;
  for (uint32_t offset = generate_size(max_gap_bytes) - unit_bytes; offset < kChunkBytes;
       offset = runs.back().get_end() + generate_size(max_gap_bytes)) {
    runs.push_back({offset, std::min(generate_size(max_run_bytes), kChunkBytes - offset)});
  }
  return runs;
}

// Sets the bytes of `runs` to `value`, and returns those that changed.
RunList assign_bytes(const RunList& runs, bool value, std::vector<bool>& bytes) {
  RunList changed;
  for (const Run& run : runs) {
    for (uint32_t offset = run.offset; offset < run.get_end(); ++offset) {
      if (bytes[offset] != value) append_run(changed, offset, 1);
      bytes[offset] = value;
    }
  }
  return changed;
}

TEST(ByteSetTest, MatchesAByteModelWhileTheAlignmentShrinks) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    simulation::Random random(seed);
    uint32_t unit_bytes = 1U << random.generate_below(9);
    const RunList initial_runs =
        generate_runs(random, unit_bytes, 500, random.pick_value({100U, kChunkBytes}));
    std::vector<bool> is_unclaimed(kChunkBytes);
    uint64_t remaining_bytes = count_bytes(assign_bytes(initial_runs, true, is_unclaimed));
    ByteSet unclaimed(initial_runs);
    RunList claimed;
    for (int count = 0; remaining_bytes != 0; ++count) {
      if (unit_bytes > 1 && random.generate_bool(0.1)) unit_bytes /= 2;
      const RunList runs = count == 60 ? RunList{{0, kChunkBytes}}
                                       : generate_runs(random, unit_bytes, 9000,
                                                       random.pick_value({9U, 90U, 5000U}));
      ASSERT_TRUE(unclaimed.claim_runs(runs, claimed));
      ASSERT_EQ(claimed, assign_bytes(runs, false, is_unclaimed));
      remaining_bytes -= count_bytes(claimed);
      ASSERT_EQ(unclaimed.is_empty(), remaining_bytes == 0);
    }
  }
}

TEST(ByteSetTest, AdditionsAndRemovalsMatchAByteModel) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    SCOPED_TRACE(seed);
    simulation::Random random(seed);
    uint32_t unit_bytes = 1U << random.generate_below(9);
    ByteSet set(epochstore::Run{0, kChunkBytes});
    std::vector<bool> is_member(kChunkBytes);
    for (int count = 0; count < 40; ++count) {
      if (unit_bytes > 1 && random.generate_bool(0.1)) unit_bytes /= 2;
      const RunList runs = generate_runs(random, unit_bytes, 9000, random.pick_value({9U, 5000U}));
      std::vector<bool> copy = is_member;
      ASSERT_EQ(set.overlaps_runs(runs), !assign_bytes(runs, false, copy).empty());
      const bool is_addition = random.generate_bool();
      is_addition ? set.add_runs(runs) : set.remove_runs(runs);
      assign_bytes(runs, is_addition, is_member);
      ASSERT_EQ(set.get_byte_count(), std::count(is_member.begin(), is_member.end(), true));
    }
  }
}

}  // namespace
}  // namespace epochstore::storage::testing
