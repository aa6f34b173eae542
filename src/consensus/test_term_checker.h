#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <vector>

#include "consensus/log_state.h"

namespace epochstore::consensus {

// Checks the messages that voters send against what the recovery rule guarantees across disk
// rollbacks. These invariants break long before a committed entry is lost.
class TermChecker {
 public:
  explicit TermChecker(size_t voter_count)
      : highest_terms_(voter_count, kInitialPosition.term), vote_terms_(voter_count) {}

  void check_message(uint32_t sender, uint32_t receiver, const wire::VoterMessage& message) {
    if (message.vote_result().is_pre_vote()) return;  // It may echo the candidate's term.
    const uint64_t term = message.term() - (message.vote().is_pre_vote() ? 1 : 0);
    highest_terms_[sender] = std::max(highest_terms_[sender], term);
    const auto is_adjacent = [&](uint64_t other_term) { return other_term + 1 >= term; };
    EXPECT_GT(2 * std::ranges::count_if(highest_terms_, is_adjacent), std::ssize(highest_terms_))
        << "voter " << sender << " incremented the unconfirmed term " << term - 1;

    if (message.has_append()) {
      EXPECT_EQ(leaders_.emplace(term, sender).first->second, sender)
          << "term " << term << " has two leaders";
    } else if (message.has_append_result()) {
      EXPECT_GE(term, vote_terms_[sender]) << "voter " << sender << " is below its vote's term";
    } else if (message.vote_result().is_granted()) {
      record_vote(sender, term, receiver);
    } else if (message.has_vote() && !message.vote().is_pre_vote()) {
      record_vote(sender, term, sender);
    }
  }

 private:
  void record_vote(uint32_t voter, uint64_t term, uint32_t candidate) {
    vote_terms_[voter] = std::max(vote_terms_[voter], term);
    EXPECT_EQ(votes_.emplace(std::pair(voter, term), candidate).first->second, candidate)
        << "voter " << voter << " voted twice in term " << term;
  }

  std::vector<uint64_t> highest_terms_;  // By voter.
  std::vector<uint64_t> vote_terms_;     // By voter.
  std::map<uint64_t /*term*/, uint32_t> leaders_;
  std::map<std::pair<uint32_t /*voter*/, uint64_t /*term*/>, uint32_t /*candidate*/> votes_;
};

}  // namespace epochstore::consensus
