#include <gtest/gtest.h>

#include "scale/scale_scenario.h"

namespace epochstore::simulation {
namespace {

TEST(ScaleTest, RanksThatWriteCommitWithoutAnElection) {
  const ScaleReport report =
      run_scale_scenario({.process_count = 300, .server_count = 6, .rank_bytes = 50'000});
  ASSERT_EQ(report.status.to_string(), "ok");
  EXPECT_EQ(report.election_count, 0);
  EXPECT_EQ(report.server_session_count, 0);
}

}  // namespace
}  // namespace epochstore::simulation
