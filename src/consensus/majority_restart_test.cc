#include <gmock/gmock.h>

#include "consensus/test_voter_group.h"

namespace epochstore::consensus {
namespace {

using namespace std::chrono_literals;
using simulation::CrashKind;
using ::testing::HasSubstr;
using Voter = VoterGroup::Voter;

constexpr Duration kRestartDelay = 5s;

VoterGroupOptions make_options(uint32_t voter_count, uint64_t snapshot_entry_count = 8) {
  return {.voter_count = voter_count,
          .snapshot_entry_count = snapshot_entry_count,
          .majority_restart_delay = kRestartDelay};
}

void commit_commands(VoterGroup& group, uint64_t count) {
  for (; count > 0; --count) ASSERT_TRUE(group.commit_command());
}

void crash_all_voters(VoterGroup& group) {
  for (Voter& voter : group.voters) voter.crash(CrashKind::kPowerLoss);
}

double count_discarded_logs(VoterGroup& group) {
  return group.simulation.sum_metrics()["raft_discarded_logs_total"];
}

// The group fails the test if a committed command is lost.
TEST(MajorityRestartTest, IntactMajoritiesTakeTurnsAndLoseNoCommand) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const auto voter_count = static_cast<uint32_t>(3 + 2 * (seed % 3));
    VoterGroup group(seed, make_options(voter_count));
    ASSERT_TRUE(group.commit_command() && group.wait_for_convergence());
    simulation::Random& random = group.simulation.get_random();
    for (int round = 0; round < 6; ++round) {
      group.submit_to_leaders();
      crash_all_voters(group);
      const auto first_voter = static_cast<uint32_t>(random.generate_below(voter_count));
      for (uint32_t offset = 0; offset <= voter_count / 2; ++offset) {
        group.get_voter(first_voter + offset).start();
      }
      ASSERT_FALSE(group.commit_command(kRestartDelay - 100ms));
      if (random.generate_bool()) {
        group.simulation.run_for(random.generate_duration({}, 800ms));  // Interrupts the restart.
      } else {
        const size_t restart_count = group.restart_indexes.size();
        commit_commands(group, 10);
        EXPECT_GT(group.restart_indexes.size(), restart_count);
      }
    }
    for (Voter& voter : group.voters) voter.start();
    ASSERT_TRUE(group.commit_command() && group.wait_for_convergence());
    EXPECT_EQ(count_discarded_logs(group), 0);
  }
}

TEST(MajorityRestartTest, OneVoterRestartsWhileTwoAreDownAndLaterElectionsAreOrdinary) {
  for (uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    VoterGroup group(seed, make_options(5));
    ASSERT_TRUE(group.commit_command() && group.wait_for_convergence());
    for (const uint32_t voter : {2, 3, 4}) group.get_voter(voter).crash(CrashKind::kProcess);
    group.get_voter(2).start();
    ASSERT_TRUE(group.commit_command(2 * kRestartDelay));
    group.simulation.run_for(1s);
    simulation::SimulatedNode& leader = group.find_leader()->get_node();
    leader.pause();
    group.simulation.run_for(2s);
    leader.resume();
    commit_commands(group, 3);
    EXPECT_EQ(group.restart_indexes.size(), 1);
  }
}

TEST(MajorityRestartTest, EmptyDamagedAndUnapprovedLogsWait) {
  for (const std::string_view fault : {"empty", "damaged", "unapproved"}) {
    SCOPED_TRACE(fault);
    VoterGroup group(1, make_options(3, /*snapshot_entry_count=*/4096));
    commit_commands(group, 10);
    ASSERT_TRUE(group.wait_for_convergence());
    crash_all_voters(group);
    simulation::SimulatedDisk& disk = group.get_voter(0).get_node().get_disk();
    if (fault == "empty") disk.restore_image({});
    if (fault == "damaged") disk.flip_bit("raft.log", 8 * kDiskBlockBytes, 0);
    if (fault == "unapproved") group.approval = {ErrorCode::kUnavailable, "no witness"};
    for (const uint32_t voter : {0, 1}) group.get_voter(voter).start();
    EXPECT_FALSE(group.commit_command(4 * kRestartDelay));
    if (fault == "unapproved") {
      EXPECT_THAT(group.get_voter(1).get_log().describe_recovery().value_or(""),
                  HasSubstr("because no witness"));
    }
    group.get_voter(2).start();
    EXPECT_TRUE(group.commit_command());
    EXPECT_TRUE(group.restart_indexes.empty());
  }
}

// Voter 0 gets an old disk, and voter 1 has missed the same commands. Voter 2 has applied them, and
// either keeps running or restarts.
TEST(MajorityRestartTest, AbsentVoterDiscardsTheCommandsThatAnOldDiskLost) {
  double discarded_count = 0;
  for (uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    VoterGroup group(seed, make_options(3, seed % 2 == 0 ? 8 : 4096));
    simulation::Random& random = group.simulation.get_random();
    ASSERT_TRUE(group.commit_command() && group.wait_for_convergence());
    group.simulation.run_for(1s);
    const uint64_t common_index = group.get_committed_index();
    simulation::SimulatedDisk& disk = group.get_voter(0).get_node().get_disk();
    const simulation::DiskImage old_image = disk.capture_image();
    group.get_voter(1).crash(CrashKind::kPowerLoss);
    commit_commands(group, random.generate_between(1, 30));
    group.simulation.run_for(1s);

    Voter& absent_voter = group.get_voter(2);
    absent_voter.get_node().pause();
    if (random.generate_bool()) absent_voter.crash(CrashKind::kPowerLoss);
    group.get_voter(0).crash(CrashKind::kPowerLoss);
    disk.restore_image(old_image);
    group.forget_commands_after(common_index);
    for (const uint32_t voter : {0, 1}) group.get_voter(voter).start();
    commit_commands(group, random.generate_between(1, 30));

    absent_voter.get_node().resume();
    absent_voter.start();
    group.simulation.run_for(2s);
    ASSERT_TRUE(group.commit_command() && group.wait_for_convergence());
    discarded_count += count_discarded_logs(group);
  }
  EXPECT_GT(discarded_count, 20);
}

// Voter 0 takes part in a restart with voter 1, forgets it, and restarts with voter 2.
TEST(MajorityRestartTest, TwoRestartsWithTheSameTermDoNotMixTheirLogs) {
  for (uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    VoterGroup group(seed, make_options(3, /*snapshot_entry_count=*/4096));
    ASSERT_TRUE(group.commit_command() && group.wait_for_convergence());
    group.simulation.run_for(1s);
    const uint64_t common_index = group.get_committed_index();
    crash_all_voters(group);
    simulation::SimulatedDisk& disk = group.get_voter(0).get_node().get_disk();
    const simulation::DiskImage old_image = disk.capture_image();
    for (const uint32_t voter : {0, 1}) group.get_voter(voter).start();
    commit_commands(group, 3);
    const uint64_t first_term = group.find_leader()->get_log().get_term();

    crash_all_voters(group);
    disk.restore_image(old_image);
    group.forget_commands_after(common_index);
    for (const uint32_t voter : {0, 2}) group.get_voter(voter).start();
    commit_commands(group, 10);
    if (group.find_leader()->get_log().get_term() != first_term) continue;
    group.get_voter(1).start();
    ASSERT_TRUE(group.commit_command() && group.wait_for_convergence());
    EXPECT_EQ(count_discarded_logs(group), 1);
    return;
  }
  ADD_FAILURE() << "no seed used a term twice";
}

}  // namespace
}  // namespace epochstore::consensus
