#include "protocol/data/epoch_ranges.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace epochstore {
namespace {

TEST(EpochRangesTest, AgreesWithABitSet) {
  constexpr size_t kEpochCount = 40;
  std::mt19937_64 random(1);
  EpochRanges ranges;
  std::bitset<kEpochCount> expected;
  for (int step = 0; step < 5000; ++step) {
    const EpochNumber first = random() % kEpochCount;
    const EpochNumber last = random() % 4 == 0 ? random() % kEpochCount : first;
    const bool is_added = random() % 2 == 0;
    is_added ? ranges.add_range(first, last) : ranges.remove_range(first, last);
    for (EpochNumber epoch = first; epoch <= last; ++epoch) expected[epoch] = is_added;
    for (EpochNumber epoch = 0; epoch < kEpochCount; ++epoch) {
      ASSERT_EQ(ranges.contains_epoch(epoch), expected[epoch]) << "step " << step;
    }
    google::protobuf::RepeatedPtrField<wire::EpochRange> encoded;
    ranges.encode_ranges(encoded);
    ASSERT_EQ(encoded.size(), (expected & ~(expected << 1)).count());
  }
}

TEST(EpochRangesTest, MergingAddsOnlyTheLowestGaps) {
  EpochRanges ranges;
  for (const EpochNumber epoch : {1U, 3U, 5U}) ranges.add_range(epoch, epoch);
  ranges.merge_lowest_ranges(2);
  for (EpochNumber epoch = 1; epoch <= 5; ++epoch) {
    EXPECT_EQ(ranges.contains_epoch(epoch), epoch != 4);
  }
}

}  // namespace
}  // namespace epochstore
