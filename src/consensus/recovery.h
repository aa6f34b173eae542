// The bookkeeping of the recovery rule. docs/internals/coordinator-recovery.md explains the rule.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "consensus/log_state.h"
#include "protocol/quorum.h"

namespace epochstore::consensus {

// A term is confirmed once this voter knows that a majority has stored it or a higher one. Only a
// confirmed term is ever incremented, so no term exceeds a majority's by more than one, and a round
// of probes bounds the terms of the voters that do not answer it.
class TermConfirmation {
 public:
  explicit TermConfirmation(uint32_t voter_count) : stored_terms_(voter_count) {}

  void record_stored_term(uint32_t other_voter, uint64_t term) {
    stored_terms_[other_voter] = std::max(stored_terms_[other_voter], term);
  }
  // A majority has voted in a term that has a leader.
  void record_leader_term(uint64_t term) { leader_term_ = std::max(leader_term_, term); }

  bool is_confirmed(uint64_t own_term) const {
    const auto other_count =
        std::ranges::count_if(stored_terms_, [&](uint64_t term) { return term >= own_term; });
    return leader_term_ >= own_term || other_count >= std::ssize(stored_terms_) / 2;
  }

 private:
  std::vector<uint64_t> stored_terms_;  // By voter.
  uint64_t leader_term_ = 0;
};

// Collects the answers to consecutive rounds of probes. Each round has a new nonce, so that an
// answer counts only if it was sent after the round began.
//
// A quorum suffices only while this voter is the only one that has lost data. A voter with an empty
// log therefore does not count answers from other empty logs, unless every voter has answered,
// or voters have just been added and a recovered majority of the earlier ones has answered.
class ProbeRounds {
 public:
  ProbeRounds(uint32_t voter, uint32_t voter_count, LogPosition own_position, uint64_t nonce)
      : voter_(voter), voter_count_(voter_count), is_log_empty_(own_position == kInitialPosition) {
    start_round(nonce);
    if (get_missing_answer_count() == 0) required_position_ = LogPosition();
  }

  uint64_t get_nonce() const { return nonce_; }
  // The voters that have not answered the current round, and how many of them have to.
  const std::vector<uint32_t>& get_missing_voters() const { return missing_voters_; }
  size_t get_missing_answer_count() const {
    const bool has_earlier_majority = voter_count_ > 2 && grown_count_ > (voter_count_ - 2) / 2;
    const size_t count =
        std::min(has_earlier_majority ? voter_count_ - 1 - missing_voters_.size() : answer_count_,
                 get_recovery_quorum(voter_count_));
    return std::min(get_recovery_quorum(voter_count_) - count, missing_voters_.size());
  }
  // The highest position of the last complete round. Rounds repeat, since that position may be
  // one that no later leader keeps.
  const std::optional<LogPosition>& get_required_position() const { return required_position_; }

  void add_answer(const wire::VoterMessage& message, uint64_t next_nonce) {
    const wire::VoterMessage::ProbeResult& result = message.probe_result();
    if (result.nonce() != nonce_ || std::erase(missing_voters_, message.sender()) == 0) return;
    const LogPosition position{result.last_term(), result.last_index()};
    round_position_ = std::max(round_position_, position);
    if (!is_log_empty_ || position != kInitialPosition) ++answer_count_;
    grown_count_ += result.has_grown();
    if (get_missing_answer_count() != 0) return;
    required_position_ = round_position_;
    start_round(next_nonce);
  }

 private:
  void start_round(uint64_t nonce) {
    nonce_ = nonce;
    round_position_ = {};
    answer_count_ = grown_count_ = 0;
    missing_voters_.clear();
    for (uint32_t voter = 0; voter < voter_count_; ++voter) {
      if (voter != voter_) missing_voters_.push_back(voter);
    }
  }

  uint32_t voter_;
  uint32_t voter_count_;
  bool is_log_empty_;
  uint64_t nonce_ = 0;
  size_t answer_count_ = 0;
  size_t grown_count_ = 0;  // Of the answers with `has_grown`.
  std::vector<uint32_t> missing_voters_;
  LogPosition round_position_;
  std::optional<LogPosition> required_position_;
};

}  // namespace epochstore::consensus
