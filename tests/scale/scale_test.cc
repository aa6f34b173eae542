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

// A tenth of the 20,000 processes, with a tenth of the coordinators' speed and the whole map.
ScaleOptions make_overload_options(CoordinatorFault fault, bool is_fault_on_leader) {
  return {.process_count = 2000,
          .server_count = 40,
          .group_count = 4000,
          .coordinator_mbit = 100,
          .cost_factor = 10,
          .fault = fault,
          .is_fault_on_leader = is_fault_on_leader,
          .timeout_seconds = 20};
}

// The load of 80,000 processes. Pings then wait for longer than suspect_timeout, and the probes
// that follow must not keep them waiting.
TEST(ScaleTest, SaturatedCoordinatorsFinishTheLaunch) {
  const ScaleReport report = run_scale_scenario({.process_count = 2000,
                                                 .server_count = 12,
                                                 .group_count = 4000,
                                                 .cost_factor = 40,
                                                 .timeout_seconds = 30});
  ASSERT_EQ(report.status.to_string(), "ok");
  EXPECT_EQ(report.election_count, 0);
  EXPECT_EQ(report.server_session_count, 0);
}

class OverloadTest : public testing::TestWithParam<std::tuple<CoordinatorFault, bool>> {};

TEST_P(OverloadTest, OnlyAFailedLeaderCausesAnElection) {
  const auto [fault, is_fault_on_leader] = GetParam();
  const ScaleOptions options = make_overload_options(fault, is_fault_on_leader);
  const ScaleReport report = run_scale_scenario(options);
  ASSERT_EQ(report.status.to_string(), "ok");
  EXPECT_LT(report.launch_seconds, 5);
  EXPECT_LT(report.fault_commit_seconds, 2);
  EXPECT_EQ(report.election_count, is_fault_on_leader ? 1 : 0);
  EXPECT_EQ(report.server_session_count, is_fault_on_leader ? options.server_count : 0);
  EXPECT_LT(report.reconnect_count, options.process_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Faults, OverloadTest,
                         testing::Combine(testing::Values(CoordinatorFault::kKill,
                                                          CoordinatorFault::kPause,
                                                          CoordinatorFault::kIsolate),
                                          testing::Bool()));

}  // namespace
}  // namespace epochstore::simulation
