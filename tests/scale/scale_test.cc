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

TEST(ScaleTest, IdleServersSendTheLeaderOneFrameASecond) {
  const ScaleReport report = run_scale_scenario({.process_count = 1});
  ASSERT_EQ(report.status.to_string(), "ok");
  // Each of four followers adds 20 Raft responses, 10 relay heartbeats, and pings in both
  // directions.
  EXPECT_NEAR(report.idle.leader_received_frame_count, 400 + 4 * 37, 20);
  EXPECT_EQ(report.idle.log_entry_count, 0);
}

class FailoverTest : public testing::TestWithParam<std::tuple<Fault, FaultTarget, bool, bool>> {};

// The seeds vary the time since the last heartbeats, and the election timeouts.
TEST_P(FailoverTest, OneFaultAddsAtMostOneSecond) {
  const auto [fault, target, is_at_seal, uses_agents] = GetParam();
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    const ScaleReport report = run_scale_scenario({.seed = seed,
                                                   .process_count = 60,
                                                   .uses_agents = uses_agents,
                                                   .server_count = 12,
                                                   .rank_bytes = 2000,
                                                   .fault = fault,
                                                   .fault_target = target,
                                                   .is_fault_at_seal = is_at_seal});
    ASSERT_EQ(report.status.to_string(), "ok");
    EXPECT_LT(report.fault_commit.seconds - report.commit.seconds, 1);
    EXPECT_EQ(report.election_count != 0, target == FaultTarget::kLeader);
    EXPECT_EQ(report.degraded_commit_count, target == FaultTarget::kServer ? 1 : 0);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Faults, FailoverTest,
    testing::Combine(testing::Values(Fault::kKill, Fault::kPause, Fault::kIsolate),
                     testing::Values(FaultTarget::kLeader, FaultTarget::kFollower,
                                     FaultTarget::kServer),
                     testing::Bool(), testing::Bool()));

// A tenth of the 20,000 processes, with a tenth of the coordinators' speed.
TEST(ScaleTest, AgentsMakeTheControlTrafficGrowWithHosts) {
  const ScaleReport report = run_scale_scenario({.process_count = 2000,
                                                 .uses_agents = true,
                                                 .server_count = 40,
                                                 .group_count = 4000,
                                                 .cost_factor = 10});
  ASSERT_EQ(report.status.to_string(), "ok");
  EXPECT_LT(report.launch.seconds, 0.5);
  EXPECT_LT(report.commit.seconds, 0.25);
  EXPECT_LT(report.wait.leader_received_frame_count,
            report.idle.leader_received_frame_count + 10 * 15);
  EXPECT_EQ(report.agent_failure_count + report.election_count, 0);
}

TEST(ScaleTest, RanksThatFinishOneByOneShareLogEntries) {
  const ScaleReport report = run_scale_scenario({.process_count = 1000,
                                                 .uses_agents = true,
                                                 .server_count = 12,
                                                 .rank_bytes = 100,
                                                 .commit_spread_ms = 10'000});
  ASSERT_EQ(report.status.to_string(), "ok");
  EXPECT_LT(report.commit.seconds, 10.1);
  EXPECT_LT(report.commit.log_entry_count, 5 * (10 * 3));  // Three per host and second.
}

TEST(ScaleTest, HostsThatStartedAtDifferentTimesShareLogEntries) {
  const ScaleReport report = run_scale_scenario({.process_count = 2000,
                                                 .uses_agents = true,
                                                 .server_count = 12,
                                                 .rank_bytes = 100,
                                                 .launch_spread_ms = 500,
                                                 .commit_spread_ms = 10'000});
  ASSERT_EQ(report.status.to_string(), "ok");
  // Each of ten hosts sends 20 bursts, which would otherwise be 200 entries.
  EXPECT_LT(report.commit.log_entry_count, 150);
}

TEST(ScaleTest, AFailedAgentAbortsNoEpoch) {
  for (const auto& [fault, max_seconds] : {std::pair(Fault::kKill, 1.0), {Fault::kPause, 7.0}}) {
    const ScaleReport report = run_scale_scenario({.process_count = 400,
                                                   .uses_agents = true,
                                                   .server_count = 12,
                                                   .rank_bytes = 2000,
                                                   .fault = fault,
                                                   .fault_target = FaultTarget::kAgent});
    ASSERT_EQ(report.status.to_string(), "ok");
    EXPECT_LT(report.fault_commit.seconds, max_seconds);
    EXPECT_EQ(report.agent_failure_count, 200);
  }
}

// A tenth of the 20,000 processes, with a tenth of the coordinators' speed and the whole map.
ScaleOptions make_overload_options(Fault fault, bool is_fault_on_leader) {
  return {.process_count = 2000,
          .server_count = 40,
          .group_count = 4000,
          .coordinator_mbit = 100,
          .cost_factor = 10,
          .fault = fault,
          .fault_target = is_fault_on_leader ? FaultTarget::kLeader : FaultTarget::kFollower,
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

class OverloadTest : public testing::TestWithParam<std::tuple<Fault, bool>> {};

TEST_P(OverloadTest, OnlyAFailedLeaderCausesAnElection) {
  const auto [fault, is_fault_on_leader] = GetParam();
  const ScaleOptions options = make_overload_options(fault, is_fault_on_leader);
  const ScaleReport report = run_scale_scenario(options);
  ASSERT_EQ(report.status.to_string(), "ok");
  EXPECT_LT(report.launch.seconds, 5);
  EXPECT_LT(report.fault_commit.seconds, 2);
  EXPECT_EQ(report.election_count, is_fault_on_leader ? 1 : 0);
  EXPECT_EQ(report.server_session_count, is_fault_on_leader ? options.server_count : 0);
  EXPECT_LT(report.reconnect_count, options.process_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Faults, OverloadTest,
                         testing::Combine(testing::Values(Fault::kKill, Fault::kPause,
                                                          Fault::kIsolate),
                                          testing::Bool()));

}  // namespace
}  // namespace epochstore::simulation
