#include "consensus/replicated_log.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <set>

#include "consensus/test_term_checker.h"
#include "consensus/test_voter_group.h"

namespace epochstore::consensus {
namespace {

using namespace std::chrono_literals;
using simulation::CrashKind;
using simulation::DiskImage;
using simulation::Random;
using Voter = VoterGroup::Voter;
using wire::VoterMessage;

constexpr char kLogFileName[] = "raft.log";

// Random faults, with at most one voter at a time that has lost acknowledged data.
class FaultSchedule {
 public:
  explicit FaultSchedule(VoterGroup& group)
      : group_(group), random_(group.simulation.get_random()), old_images_(group.voters.size()) {
    group.should_drop = [this](uint32_t sender, uint32_t receiver, const VoterMessage& message) {
      checker_.check_message(sender, receiver, message);
      return blocked_links_.contains({sender, receiver});
    };
  }

  void inject_fault() {
    if (rolled_back_voter_ && rolled_back_voter_->has_recovered()) rolled_back_voter_ = nullptr;
    Voter* const leader = group_.find_leader();
    Voter& voter =
        leader && random_.generate_bool(0.3) ? *leader : random_.pick_element(group_.voters);
    switch (random_.generate_below(14)) {
      case 0:
        return voter.crash(random_.pick_value({CrashKind::kProcess, CrashKind::kPowerLoss}));
      case 1:
        return voter.get_node().pause();
      case 2:
        return block_links();
      case 3:
        old_images_[voter.get_index()] = voter.get_node().get_disk().capture_image();
        return;
      case 4:
      case 5:
        return roll_back_disk(voter);
      case 6:
        if (random_.generate_bool(0.7)) return;
        for (Voter& each : group_.voters) each.crash(CrashKind::kPowerLoss);
        return;
      case 7:
        voter.get_node().get_disk().get_options().sync_failure_probability = 0.3;
        return;
      case 8:
        return voter.get_node().advance_monotonic_clock(random_.generate_duration({}, 2s));
      case 9:
      case 10:
        return blocked_links_.clear();
      default:
        return repair_voters();
    }
  }

  void repair_voters() {
    for (Voter& voter : group_.voters) {
      voter.get_node().get_disk().get_options().sync_failure_probability = 0;
      voter.get_node().resume();
      voter.start();
    }
  }

 private:
  void block_links() {
    for (uint32_t sender = 0; sender < group_.voters.size(); ++sender) {
      for (uint32_t receiver = 0; receiver < group_.voters.size(); ++receiver) {
        if (random_.generate_bool(0.3)) blocked_links_.emplace(sender, receiver);
      }
    }
  }

  void roll_back_disk(Voter& voter) {
    if (group_.voters.size() == 1 || (rolled_back_voter_ && rolled_back_voter_ != &voter)) return;
    rolled_back_voter_ = &voter;
    voter.crash(CrashKind::kPowerLoss);
    simulation::SimulatedDisk& disk = voter.get_node().get_disk();
    const DiskImage image = disk.capture_image();
    if (image.contains(kLogFileName) && random_.generate_bool(0.3)) {
      const uint64_t block_count = image.at(kLogFileName).size() / kDiskBlockBytes;
      disk.flip_bit(kLogFileName, random_.generate_below(block_count) * kDiskBlockBytes +
                                      random_.generate_below(24));
    } else {
      disk.restore_image(random_.generate_bool() ? DiskImage() : old_images_[voter.get_index()]);
    }
    voter.start();
  }

  VoterGroup& group_;
  Random& random_;
  TermChecker checker_{group_.voters.size()};
  std::set<std::pair<uint32_t, uint32_t>> blocked_links_;
  std::vector<DiskImage> old_images_;
  Voter* rolled_back_voter_ = nullptr;
};

void run_fault_schedule(uint64_t seed, Metrics::Values& totals) {
  Random random(seed);
  VoterGroup group(seed, {.voter_count = random.pick_value({1U, 3U, 3U, 3U, 5U, 5U}),
                          .snapshot_entry_count = random.pick_value({1U, 6U, 30U, 4096U}),
                          .max_message_bytes = random.pick_value({5U, 30U, 4096U}),
                          .max_message_latency = random.pick_value<Duration>({500us, 20ms}),
                          .max_disk_latency = random.pick_value<Duration>({500us, 30ms}),
                          .loss_probability = random.pick_value({0.0, 0.02, 0.2}),
                          .duplication_probability = random.pick_value({0.0, 0.1}),
                          .long_delay_probability = random.pick_value({0.0, 0.01, 0.1})});
  if (std::getenv("EPOCHSTORE_TEST_LOG")) group.simulation.enable_logging(LogLevel::kDebug);
  FaultSchedule faults(group);
  const double fault_probability = random.pick_value({0.05, 0.3});
  for (int step = 0; step < 300; ++step) {
    if (random.generate_bool(fault_probability)) faults.inject_fault();
    if (Voter* leader = group.find_leader();
        leader && random.generate_bool(fault_probability / 10) && !leader->get_node().is_paused()) {
      leader->get_node().pause();  // Forces an election.
      group.simulation.run_for(2 * group.options.election_timeout);
      leader->get_node().resume();
    }
    group.submit_to_leaders();
    group.simulation.run_for(
        random.generate_duration({}, random.pick_value<Duration>({1ms, 150ms})));
  }

  faults.repair_voters();
  group.should_drop = nullptr;
  group.options.loss_probability = group.options.long_delay_probability = 0;
  ASSERT_TRUE(group.wait_for_convergence());
  ASSERT_TRUE(group.commit_command());
  ASSERT_TRUE(group.wait_for_convergence());
  for (const auto& [name, value] : group.simulation.sum_metrics()) totals[name] += value;
}

uint64_t get_environment_number(const char* name, uint64_t default_value) {
  const char* const text = std::getenv(name);
  return text ? std::stoull(text) : default_value;
}

TEST(ReplicatedLogTest, VotersAgreeAndRecoverUnderRandomFaults) {
  const uint64_t first_seed = get_environment_number("EPOCHSTORE_TEST_FIRST_SEED", 1);
  const uint64_t seed_count = get_environment_number("EPOCHSTORE_TEST_SEED_COUNT", 400);
  Metrics::Values totals;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_fault_schedule(seed, totals);
  }
  for (const char* name :
       {"raft_compactions_total", "raft_snapshot_installs_total", "raft_snapshot_parts_total",
        "raft_truncations_total", "raft_damaged_logs_total", "raft_recovery_refused_votes_total"}) {
    EXPECT_GT(totals[name], 0) << name;
  }
}

// The leader counts an acknowledgement that a follower has lost since. The three other followers
// end that follower's recovery, so none of them may complete the leader's majority afterwards.
TEST(ReplicatedLogTest, RecoveryDeposesALeaderThatCountsALostAcknowledgement) {
  for (uint64_t seed = 1; seed <= 50 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    VoterGroup group(seed, {.voter_count = 5});
    ASSERT_TRUE(group.wait_for_convergence() && group.commit_command());
    group.simulation.run_for(1s);
    const uint32_t leader = group.find_leader()->get_index();
    Voter& wiped = group.get_voter(leader + 1);
    const uint32_t second_follower = group.get_voter(leader + 2).get_index();

    const uint32_t entry_receiver = wiped.get_index();
    std::set<uint32_t> hidden_from_wiped;
    group.should_drop = [&](uint32_t sender, uint32_t receiver, const VoterMessage& message) {
      if (sender == wiped.get_index() && hidden_from_wiped.contains(receiver)) return true;
      if (receiver == wiped.get_index() && hidden_from_wiped.contains(sender)) return true;
      return message.append().entries_size() > 0 && receiver != entry_receiver;
    };
    const uint64_t initial_index = group.get_committed_index();
    group.submit_to_leaders();
    group.simulation.run_for(10ms);

    hidden_from_wiped = {leader};
    wiped.crash(CrashKind::kPowerLoss);
    wiped.get_node().get_disk().restore_image({});
    wiped.start();
    group.simulation.run_for(60ms);
    ASSERT_EQ(group.get_committed_index(), initial_index);

    group.should_drop = [&](uint32_t sender, uint32_t receiver, const VoterMessage&) {
      return (sender == leader || sender == second_follower) !=
             (receiver == leader || receiver == second_follower);
    };
    group.simulation.run_for(1s);
    EXPECT_EQ(group.get_committed_index(), initial_index);
    EXPECT_TRUE(group.commit_command(3s));
    group.should_drop = nullptr;
    EXPECT_TRUE(group.wait_for_convergence() && group.commit_command());
  }
}

TEST(ReplicatedLogTest, ClusterRecoversFromPowerLossWithOneEmptyDisk) {
  VoterGroup group(1, {.snapshot_entry_count = 8});
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(group.commit_command());
  for (Voter& voter : group.voters) voter.crash(CrashKind::kPowerLoss);
  group.get_voter(1).start();
  group.get_voter(2).start();
  EXPECT_FALSE(group.commit_command(3s));
  group.get_voter(0).get_node().get_disk().restore_image({});
  group.get_voter(0).start();
  EXPECT_TRUE(group.wait_for_convergence() && group.commit_command());
}

TEST(ReplicatedLogTest, FollowerCatchesUpFromASnapshotAndEntriesLargerThanAFrame) {
  constexpr size_t kFrameBytes = size_t{64} << 20;
  VoterGroup group(1, {.snapshot_entry_count = 16, .min_snapshot_bytes = kFrameBytes + 1});
  group.should_drop = [](uint32_t, uint32_t, const VoterMessage& message) {
    return message.ByteSizeLong() > kFrameBytes;
  };
  ASSERT_TRUE(group.wait_for_convergence());
  Voter& leader = *group.find_leader();
  Voter& follower = group.get_voter(leader.get_index() + 1);
  follower.crash(CrashKind::kProcess);
  Metrics& metrics = leader.get_node().get_metrics();
  while (metrics.get_series("raft_compactions_total") == 0) ASSERT_TRUE(group.commit_command());
  for (int index = 0; index < 5; ++index) leader.submit_command(std::string(kFrameBytes / 5, 'x'));
  leader.submit_command("last");
  follower.start();
  EXPECT_TRUE(group.wait_for_convergence());
  EXPECT_GT(group.simulation.sum_metrics()["raft_snapshot_parts_total"], 16);
}

TEST(ReplicatedLogTest, SlowSnapshotTransferEndsWhileCommandsCommit) {
  VoterGroup group(1, {.snapshot_entry_count = 40,
                       .max_message_bytes = 100,
                       .min_snapshot_bytes = 5000,
                       .max_message_latency = 20ms});
  ASSERT_TRUE(group.wait_for_convergence());
  Voter& follower = group.get_voter(group.find_leader()->get_index() + 1);
  const auto submit_commands = [&](int command_count) {
    for (int index = 0; index < command_count; ++index) {
      group.submit_to_leaders();
      group.simulation.run_for(20ms);
    }
  };
  follower.get_node().pause();
  group.should_drop = [&](uint32_t, uint32_t receiver, const VoterMessage&) {
    return receiver == follower.get_index() && follower.get_node().is_paused();
  };
  submit_commands(100);
  follower.get_node().resume();
  const uint64_t committed_index = group.get_committed_index();
  submit_commands(300);
  EXPECT_GT(follower.get_applied_index(), committed_index);
}

TEST(ReplicatedLogTest, SnapshotThatWasWrittenInSlicesSurvivesAPowerLoss) {
  VoterGroup group(1, {.voter_count = 1,
                       .snapshot_entry_count = 4,
                       .max_message_bytes = 4096,
                       .min_snapshot_bytes = 50'000});
  Voter& voter = group.get_voter(0);
  ASSERT_TRUE(group.wait_for_convergence());
  for (int index = 0; index < 10; ++index) ASSERT_TRUE(group.commit_command());
  ASSERT_GT(group.simulation.sum_metrics()["raft_compactions_total"], 0);
  const uint64_t committed_index = group.get_committed_index();
  voter.crash(simulation::CrashKind::kPowerLoss);
  voter.start();
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_GE(voter.get_applied_index(), committed_index);
}

TEST(ReplicatedLogTest, SoleVoterRefusesADamagedLog) {
  VoterGroup group(1, {.voter_count = 1});
  for (int count = 0; count < 5; ++count) ASSERT_TRUE(group.commit_command());
  Voter& voter = group.get_voter(0);
  voter.crash(CrashKind::kProcess);
  voter.get_node().get_disk().flip_bit(kLogFileName, 2 * kDiskBlockBytes + 17);
  voter.start();
  group.simulation.run_for(1s);
  EXPECT_EQ(voter.get_node().get_stop_error().code(), ErrorCode::kCorruption);
}

TEST(ReplicatedLogTest, SoleVoterDoesNotTakeADamagedLastEntryForATornWrite) {
  VoterGroup group(1, {.voter_count = 1});
  ASSERT_TRUE(group.wait_for_convergence());
  Voter& voter = group.get_voter(0);
  voter.submit_command("last command");
  ASSERT_TRUE(group.simulation.run_until([&] { return voter.get_applied_index() != 0; }, 1s));
  voter.crash(CrashKind::kPowerLoss);
  simulation::SimulatedDisk& disk = voter.get_node().get_disk();
  disk.flip_bit(kLogFileName, disk.capture_image().at(kLogFileName).find("last command"));
  voter.start();
  group.simulation.run_for(1s);
  EXPECT_EQ(voter.get_node().get_stop_error().code(), ErrorCode::kCorruption);
}

TEST(ReplicatedLogTest, VotersCommitAndRestartOnFullDrives) {
  for (const uint32_t voter_count : {1, 3}) {
    VoterGroup group(1, {.voter_count = voter_count, .reserve_bytes = 64 << 10});
    ASSERT_TRUE(group.commit_command());
    ASSERT_TRUE(group.wait_for_convergence());
    // Another program takes every free block, and each one that becomes free.
    for (Voter& voter : group.voters) voter.get_node().get_disk().get_options().capacity_bytes = 0;
    for (int round = 0; round < 20; ++round) {
      for (int count = 0; count < 300; ++count) ASSERT_TRUE(group.commit_command()) << round;
      for (Voter& voter : group.voters) {
        ASSERT_TRUE(voter.get_node().is_alive()) << voter.get_node().get_stop_error().to_string();
        voter.crash(round % 2 == 0 ? CrashKind::kProcess : CrashKind::kPowerLoss);
        voter.start();
      }
    }
    EXPECT_TRUE(group.commit_command());
  }
}

TEST(ReplicatedLogTest, VotersResumeAfterAnEntryHasExceededTheReserve) {
  for (const uint32_t voter_count : {1, 3}) {
    VoterGroup group(1, {.voter_count = voter_count, .reserve_bytes = 64 << 10});
    ASSERT_TRUE(group.commit_command());
    ASSERT_TRUE(group.wait_for_convergence());
    for (Voter& voter : group.voters) voter.get_node().get_disk().get_options().capacity_bytes = 0;
    group.find_leader()->submit_command(std::string(256 << 10, 'x'));
    EXPECT_FALSE(group.commit_command(5s));
    for (Voter& voter : group.voters) {
      ASSERT_TRUE(voter.get_node().is_alive()) << voter.get_node().get_stop_error().to_string();
      voter.get_node().get_disk().get_options().capacity_bytes = 1 << 30;
    }
    EXPECT_TRUE(group.commit_command());
    EXPECT_TRUE(group.wait_for_convergence());
  }
}

TEST(ReplicatedLogTest, SoleVoterKeepsItsLogIfARenameFindsNoSpace) {
  for (const char* source : {"raft.log", "raft.log.new", "raft.log.old"}) {
    SCOPED_TRACE(source);
    VoterGroup group(1, {.voter_count = 1});
    Voter& voter = group.get_voter(0);
    ASSERT_TRUE(group.commit_command());
    voter.get_node().get_disk().get_options().failing_rename_source = source;
    for (int round = 0; round < 2; ++round) {
      voter.crash(CrashKind::kPowerLoss);
      voter.start();
      ASSERT_TRUE(group.wait_for_convergence());
      ASSERT_TRUE(group.commit_command());
    }
    EXPECT_EQ(voter.get_node().get_disk().get_options().failing_rename_source, "");
  }
}

TEST(ReplicatedLogTest, IgnoresMalformedMessages) {
  VoterGroup group(1, {});
  ASSERT_TRUE(group.wait_for_convergence());
  VoterMessage unknown_sender;
  unknown_sender.set_sender(7);
  unknown_sender.set_voter_count(3);
  Voter& voter = group.get_voter(0);
  voter.get_log().receive_message("\xff\xff\xff");
  voter.get_log().receive_message(unknown_sender.SerializeAsString());
  EXPECT_EQ(voter.get_node().get_metrics().get_series("raft_invalid_messages_total"), 2);
  EXPECT_TRUE(group.commit_command());
}

// A host that is short of CPU stalls its voter often, most of all the busy leader.
TEST(ReplicatedLogTest, RepeatedStallsCauseFewElections) {
  double election_count = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    VoterGroup group(seed, {.voter_count = 5});
    Random& random = group.simulation.get_random();
    for (int stall = 0; stall < 60; ++stall) {
      ASSERT_TRUE(group.commit_command());
      group.simulation.run_for(random.generate_duration(100ms, 1s));
      Voter* const leader = group.find_leader();
      if (!leader) continue;
      leader->get_node().pause();
      group.simulation.run_for(random.generate_duration(100ms, 1s));
      leader->get_node().resume();
    }
    election_count += group.simulation.sum_metrics()["raft_elections_total"];

    group.simulation.run_for(60s);
    group.find_leader()->crash(CrashKind::kPowerLoss);
    EXPECT_TRUE(group.commit_command(2s)) << "the timeout did not shorten again";
  }
  RecordProperty("election_count", static_cast<int>(election_count));
  EXPECT_LT(election_count, 120);
}

// Returns the longest simulated time between two commits in the second after `inject_fault`.
Duration measure_commit_gap(uint64_t seed, uint32_t voter_count,
                            const std::function<void(VoterGroup&, Voter& leader)>& inject_fault) {
  VoterGroup group(seed, {.voter_count = voter_count, .snapshot_entry_count = 64});
  EXPECT_TRUE(group.wait_for_convergence());
  group.simulation.run_for(group.simulation.get_random().generate_duration(1s, 2s));
  EXPECT_TRUE(group.commit_command());
  inject_fault(group, *group.find_leader());
  Duration max_gap{};
  for (const Duration end = group.simulation.get_elapsed() + 1s;
       group.simulation.get_elapsed() < end;) {
    const Duration start = group.simulation.get_elapsed();
    EXPECT_TRUE(group.commit_command());
    max_gap = std::max(max_gap, group.simulation.get_elapsed() - start);
  }
  return max_gap;
}

std::vector<Duration> measure_commit_gaps(
    std::string_view fault_name, uint32_t voter_count,
    const std::function<void(VoterGroup&, Voter& leader)>& inject_fault) {
  std::vector<Duration> gaps(get_environment_number("EPOCHSTORE_TEST_SEED_COUNT", 20));
  for (size_t seed = 0; seed < gaps.size(); ++seed) {
    gaps[seed] = measure_commit_gap(seed, voter_count, inject_fault);
  }
  std::ranges::sort(gaps);
  fmt::print("{}, {} voters: commit gap median {} ms, p99 {} ms, max {} ms\n", fault_name,
             voter_count, gaps[gaps.size() / 2] / 1ms, gaps[gaps.size() * 99 / 100] / 1ms,
             gaps.back() / 1ms);
  return gaps;
}

// The durations are simulated, so they do not depend on the machine.
TEST(ReplicatedLogTest, FailoverTakesLessThanTwoElectionTimeouts) {
  for (const uint32_t voter_count : {3, 5}) {
    const auto gaps = measure_commit_gaps("leader crash", voter_count, [](auto&, Voter& leader) {
      leader.crash(CrashKind::kPowerLoss);
    });
    EXPECT_LT(gaps[gaps.size() / 2], 2 * VoterGroupOptions().election_timeout);
  }
}

TEST(ReplicatedLogTest, FollowerRestartCostsLessThanAnElectionTimeout) {
  for (const uint32_t voter_count : {3, 5}) {
    const auto gaps =
        measure_commit_gaps("follower restart", voter_count, [](VoterGroup& group, Voter& leader) {
          Voter& follower = group.get_voter(leader.get_index() + 1);
          follower.crash(CrashKind::kProcess);
          follower.start();
        });
    EXPECT_LT(gaps[gaps.size() / 2], VoterGroupOptions().election_timeout);
  }
}

}  // namespace
}  // namespace epochstore::consensus
