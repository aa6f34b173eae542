#include "runtime/disk/disk_quota.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace epochstore {
namespace {

// Returns the total and the available KiB of a file system that has 1,000 and 600 without a quota.
std::pair<uint64_t, uint64_t> apply_limits(uint64_t soft_kib, uint64_t hard_kib, uint64_t used_kib,
                                           uint64_t grace_end_seconds = 0) {
  DiskSpace space{1000 << 10, 600 << 10};
  apply_disk_quota({.dqb_bhardlimit = hard_kib,
                    .dqb_bsoftlimit = soft_kib,
                    .dqb_curspace = used_kib << 10,
                    .dqb_btime = grace_end_seconds},
                   /*unix_seconds=*/50, space);
  return {space.capacity_bytes >> 10, space.available_bytes >> 10};
}

TEST(DiskQuota, LowestLimitBoundsTheSpace) {
  using testing::Pair;
  EXPECT_THAT(apply_limits(0, 0, 300), Pair(1000, 600));
  EXPECT_THAT(apply_limits(0, 5000, 300), Pair(1000, 600));
  EXPECT_THAT(apply_limits(0, 500, 300), Pair(500, 200));
  EXPECT_THAT(apply_limits(400, 500, 300), Pair(500, 200));
  EXPECT_THAT(apply_limits(200, 500, 300, /*grace_end_seconds=*/60), Pair(500, 200));
  EXPECT_THAT(apply_limits(200, 500, 300, /*grace_end_seconds=*/40), Pair(200, 0));
}

}  // namespace
}  // namespace epochstore
