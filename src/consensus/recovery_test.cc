// Scripted schedules of five voters. Each one breaks the log if one safeguard of the recovery rule
// is removed; tests/simulator/mutations.py lists those removals.
#include <gmock/gmock.h>

#include "consensus/test_term_checker.h"
#include "consensus/test_voter_group.h"

namespace epochstore::consensus {
namespace {

using namespace std::chrono_literals;
using simulation::CrashKind;
using ::testing::HasSubstr;
using wire::VoterMessage;
using Voters = std::vector<uint32_t>;

enum : uint8_t { kA, kB, kC, kD, kE, kVoterCount };

// A message waits in its link's queue until the script delivers it, and the election timeout is so
// long that only the script makes it expire.
class RecoveryScheduleTest : public ::testing::Test {
 protected:
  // Ends with equal logs and terms, and with no voter that knows a leader.
  void SetUp() override {
    group_.should_drop = [this](uint32_t sender, uint32_t receiver, const VoterMessage& message) {
      checker_.check_message(sender, receiver, message);
      queues_[{sender, receiver}].push_back(message);
      return true;
    };
    run_pending_events();
    exchange_all_messages();
    run_election(kE, {kA, kB, kC, kD});
    ASSERT_TRUE(is_leader(kE));
    while (is_leader(kE)) expire_timeout(kE);
    for (uint32_t voter = 0; voter < kVoterCount; ++voter) {
      ASSERT_TRUE(has_recovered(voter));
      expire_timeout(voter);
      initial_images_.push_back(group_.get_voter(voter).get_node().get_disk().capture_image());
    }
    queues_.clear();
  }

  void TearDown() override {
    for (uint32_t voter = 0; voter < 2 * kVoterCount; ++voter) {
      exchange_all_messages();
      if (!group_.find_leader()) expire_timeout(voter % kVoterCount);
    }
    const uint64_t committed_index = group_.get_committed_index();
    submit_command();
    exchange_all_messages();
    EXPECT_GT(group_.get_committed_index(), committed_index);
  }

  void run_pending_events() { group_.simulation.run_for(20ms); }
  bool is_leader(uint32_t voter) { return group_.get_voter(voter).is_leader(); }
  bool has_recovered(uint32_t voter) { return group_.get_voter(voter).has_recovered(); }

  void submit_command() {
    group_.submit_to_leaders();
    run_pending_events();
  }

  // Returns the number of messages.
  size_t deliver_messages(uint32_t sender, uint32_t receiver) {
    const std::vector<VoterMessage> messages = std::exchange(queues_[{sender, receiver}], {});
    for (const VoterMessage& message : messages) {
      last_messages_[receiver] = message;
      group_.get_voter(receiver).get_log().receive_message(message.SerializeAsString());
      run_pending_events();
    }
    return messages.size();
  }

  // Every peer receives only what `voter` had sent before the call.
  size_t run_round_trip(uint32_t voter, const Voters& peers) {
    size_t message_count = 0;
    for (const uint32_t peer : peers) message_count += deliver_messages(voter, peer);
    for (const uint32_t peer : peers) message_count += deliver_messages(peer, voter);
    return message_count;
  }

  void exchange_messages(uint32_t voter, const Voters& peers) {
    while (run_round_trip(voter, peers) != 0) {
    }
  }

  void exchange_all_messages() {
    for (uint32_t step = 0; step < 3 * kVoterCount; ++step) {
      exchange_messages(step % kVoterCount, {kA, kB, kC, kD, kE});
    }
  }

  uint64_t get_highest_queued_term(uint32_t sender, uint32_t receiver) {
    const std::vector<VoterMessage>& messages = queues_[{sender, receiver}];
    return messages.empty() ? 0 : messages.back().term();
  }

  void drop_messages_of(uint32_t voter) {
    std::erase_if(queues_, [&](const auto& queue) {
      return queue.first.first == voter || queue.first.second == voter;
    });
  }

  void drop_probes() {
    for (auto& [link, messages] : queues_) {
      std::erase_if(messages, [](const VoterMessage& message) { return message.has_probe(); });
    }
  }

  void expire_timeout(uint32_t voter) {
    const Duration timeout = group_.options.election_timeout;
    group_.get_voter(voter).get_node().advance_monotonic_clock(20 * timeout);
    if (is_leader(voter)) {
      group_.simulation.run_for(timeout / 5);
      return;
    }
    // Any message, even one without a body, makes a voter that does not lead check its timeout.
    VoterMessage message = last_messages_.at(voter);
    message.clear_body();
    group_.get_voter(voter).get_log().receive_message(message.SerializeAsString());
    run_pending_events();
  }

  // Wins the pre-vote, which leaves the vote requests of the next term queued. No probe is
  // delivered, so a voter whose term is unconfirmed stays in that term.
  void start_candidacy(uint32_t voter, const Voters& peers) {
    drop_messages_of(voter);
    expire_timeout(voter);
    drop_probes();
    run_round_trip(voter, peers);
  }

  void run_election(uint32_t voter, const Voters& peers) {
    for (int attempt = 0; attempt < 4 && !is_leader(voter); ++attempt) {
      expire_timeout(voter);
      exchange_messages(voter, peers);
    }
  }

  void restart_voter(uint32_t voter, bool should_roll_back = false) {
    group_.get_voter(voter).crash(CrashKind::kPowerLoss);
    drop_messages_of(voter);
    if (should_roll_back) {
      group_.get_voter(voter).get_node().get_disk().restore_image(initial_images_[voter]);
    }
    group_.get_voter(voter).start();
    run_pending_events();
  }
  void roll_back_voter(uint32_t voter) { restart_voter(voter, /*should_roll_back=*/true); }

  VoterGroup group_{1, {.voter_count = kVoterCount, .election_timeout = 1h}};
  TermChecker checker_{kVoterCount};
  std::map<std::pair<uint32_t, uint32_t>, std::vector<VoterMessage>> queues_;
  std::map<uint32_t, VoterMessage> last_messages_;  // By receiver.
  std::vector<simulation::DiskImage> initial_images_;
};

TEST_F(RecoveryScheduleTest, LostAcknowledgementCompletesNoMajority) {
  run_election(kA, {kB, kC, kD, kE});
  submit_command();
  exchange_messages(kA, {kB});
  roll_back_voter(kB);
  exchange_messages(kB, {kC, kD, kE});
  exchange_messages(kA, {kC});
  EXPECT_EQ(group_.get_committed_index(), 0);
  EXPECT_FALSE(is_leader(kA));
}

TEST_F(RecoveryScheduleTest, EntryThatCommitsBetweenTheTwoRoundsSurvives) {
  run_election(kA, {kB, kC, kD, kE});
  submit_command();
  exchange_messages(kA, {kB});
  roll_back_voter(kB);
  run_round_trip(kB, {kC, kD, kE});
  exchange_messages(kA, {kC});
  ASSERT_GT(group_.get_committed_index(), 0);

  expire_timeout(kE);
  run_election(kD, {kB, kE});
  EXPECT_FALSE(is_leader(kD)) << "B voted before its second round";
  exchange_messages(kB, {kC, kD, kE});
  expire_timeout(kE);
  run_election(kD, {kB, kE});
  EXPECT_FALSE(is_leader(kD)) << "B voted for a log without the entry";
}

// Only the vote for itself keeps B from a second vote, since its new term is that of its lost vote.
TEST_F(RecoveryScheduleTest, LostVoteIsNotCastAgain) {
  start_candidacy(kA, {kB, kC});
  exchange_messages(kA, {kB});
  roll_back_voter(kB);
  run_round_trip(kB, {kC, kD, kE});
  expire_timeout(kD);
  run_round_trip(kD, {kC, kE});
  const std::vector<VoterMessage> vote_requests = std::exchange(queues_[{kD, kB}], {});
  exchange_messages(kB, {kC, kD, kE});
  ASSERT_TRUE(has_recovered(kB));
  queues_[{kD, kB}] = vote_requests;
  run_round_trip(kD, {kB, kE});
  exchange_messages(kA, {kC, kE});
  EXPECT_TRUE(is_leader(kA));
}

// A second increment would put B's lost vote above the term that its recovery selects.
TEST_F(RecoveryScheduleTest, CandidateDoesNotIncrementAnUnconfirmedTerm) {
  start_candidacy(kA, {kB, kC});
  start_candidacy(kA, {kB, kC});
  exchange_messages(kA, {kB});
  roll_back_voter(kB);
  exchange_messages(kB, {kC, kD, kE});
  run_election(kD, {kB, kE});
  exchange_messages(kA, {kC});
  EXPECT_TRUE(is_leader(kD));
}

// Each recovery is interrupted once its new term has reached A alone.
TEST_F(RecoveryScheduleTest, InterruptedRecoveriesDoNotIncrementAnUnconfirmedTerm) {
  for (int attempt = 0; attempt < 3; ++attempt) {
    roll_back_voter(kB);
    run_round_trip(kB, {kC, kD, kA});
    run_round_trip(kB, {kA});
  }
  roll_back_voter(kB);
  exchange_messages(kB, {kC, kD, kE});
  ASSERT_TRUE(has_recovered(kB));
  start_candidacy(kA, {kB, kC});
  exchange_messages(kA, {kC});
  roll_back_voter(kC);
  exchange_messages(kC, {kB, kD, kE});
  run_election(kD, {kC, kE});
  exchange_messages(kA, {kB});
  EXPECT_TRUE(is_leader(kD));
}

// C and D confirm A's term, so they must still have it after a restart on intact disks.
TEST_F(RecoveryScheduleTest, TermFromAProbeSurvivesARestart) {
  restart_voter(kA);
  exchange_messages(kA, {kB, kC, kD});
  start_candidacy(kA, {kB, kC});
  exchange_messages(kA, {kB});
  const std::vector<VoterMessage> vote_requests = queues_[{kA, kC}];
  roll_back_voter(kB);
  restart_voter(kC);
  restart_voter(kD);
  for (const uint32_t voter : {kB, kC, kD, kB, kC, kD}) exchange_messages(voter, {kB, kC, kD, kE});
  run_election(kD, {kB, kE});
  queues_[{kA, kC}] = vote_requests;
  exchange_messages(kA, {kC});
  EXPECT_TRUE(is_leader(kD));
}

TEST_F(RecoveryScheduleTest, ProbeIsAnsweredOnlyOnceItsTermIsDurable) {
  restart_voter(kA);
  run_round_trip(kA, {kB, kC, kD});
  auto& disk_options = group_.get_voter(kB).get_node().get_disk().get_options();
  const Duration max_latency = std::exchange(disk_options.max_latency, 1min);
  const uint64_t new_term = get_highest_queued_term(kA, kB);
  deliver_messages(kA, kB);
  EXPECT_LT(get_highest_queued_term(kB, kA), new_term);
  disk_options.max_latency = max_latency;
  group_.simulation.run_for(2min);
  EXPECT_EQ(get_highest_queued_term(kB, kA), new_term);
}

TEST_F(RecoveryScheduleTest, AnswerToAnEarlierProcessDoesNotCount) {
  restart_voter(kB);
  for (const uint32_t peer : {kC, kD, kE}) deliver_messages(kB, peer);
  const auto delayed_messages = queues_;
  restart_voter(kB);
  const uint64_t initial_term = get_highest_queued_term(kB, kC);
  queues_ = delayed_messages;
  for (const uint32_t peer : {kC, kD, kE}) deliver_messages(peer, kB);
  EXPECT_LE(get_highest_queued_term(kB, kC), initial_term) << "B began its second round";
  EXPECT_THAT(group_.get_voter(kB).get_log().describe_recovery().value_or(""),
              HasSubstr("3 of coordinators [0, 2, 3, 4]"));
}

TEST_F(RecoveryScheduleTest, TwoEmptyDisksWaitForTheLastCopyOfAnEntry) {
  run_election(kA, {kB, kC, kD, kE});
  submit_command();
  exchange_messages(kA, {kB, kC});
  ASSERT_GT(group_.get_committed_index(), 0);
  initial_images_[kA] = initial_images_[kB] = {};
  roll_back_voter(kA);
  roll_back_voter(kB);
  for (const uint32_t voter : {kA, kB}) exchange_messages(voter, {kA, kB, kD, kE});
  expire_timeout(kE);
  run_election(kD, {kA, kB, kE});
  EXPECT_FALSE(is_leader(kD));
}

TEST(RecoveryTest, OneMoreThanAMajorityRecoversFromPowerLoss) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const uint32_t voter_count = seed % 2 == 0 ? 5 : 7;
    const uint32_t majority = voter_count / 2 + 1;
    VoterGroup group(seed, {.voter_count = voter_count, .snapshot_entry_count = 8});
    for (int count = 0; count < 20; ++count) ASSERT_TRUE(group.commit_command());
    ASSERT_TRUE(group.wait_for_convergence());
    for (auto& voter : group.voters) voter.crash(CrashKind::kPowerLoss);
    if (seed % 3 == 0) group.get_voter(1).get_node().get_disk().restore_image({});
    for (uint32_t voter = 0; voter < majority; ++voter) group.get_voter(voter).start();
    EXPECT_FALSE(group.commit_command(2s));
    group.get_voter(majority).start();
    EXPECT_TRUE(group.commit_command(5s));
  }
}

}  // namespace
}  // namespace epochstore::consensus
