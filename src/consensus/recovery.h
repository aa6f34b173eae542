#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "consensus/log_state.h"

namespace epochstore::consensus {

// A voter cannot tell an old disk from a current one, so after every start it asks all other
// voters for their log positions. A majority is not enough: the voter left out can be a leader
// that still counts an acknowledgement which this voter has lost.
class Recovery {
 public:
  Recovery(uint32_t voter, uint32_t voter_count, uint64_t nonce)
      : voter_(voter), voter_count_(voter_count) {
    start_round(nonce);
  }

  uint64_t get_nonce() const { return nonce_; }
  // The voters that have not answered the current round.
  const std::vector<uint32_t>& get_missing_voters() const { return missing_voters_; }
  uint64_t get_highest_term() const { return highest_term_; }
  // The highest position of the last complete round. Rounds repeat, since that position may be
  // one that no later leader keeps.
  const std::optional<LogPosition>& get_required_position() const { return required_position_; }

  void add_answer(const wire::VoterMessage& message, uint64_t next_nonce) {
    const wire::VoterMessage::ProbeResult& result = message.probe_result();
    if (result.nonce() != nonce_ || std::erase(missing_voters_, message.sender()) == 0) return;
    highest_term_ = std::max(highest_term_, message.term());
    round_position_ = std::max(round_position_, {result.last_term(), result.last_index()});
    if (!missing_voters_.empty()) return;
    required_position_ = round_position_;
    start_round(next_nonce);
  }

 private:
  void start_round(uint64_t nonce) {
    nonce_ = nonce;
    round_position_ = {};
    for (uint32_t voter = 0; voter < voter_count_; ++voter) {
      if (voter != voter_) missing_voters_.push_back(voter);
    }
    if (missing_voters_.empty()) required_position_ = round_position_;
  }

  uint32_t voter_;
  uint32_t voter_count_;
  uint64_t nonce_ = 0;
  std::vector<uint32_t> missing_voters_;
  uint64_t highest_term_ = 0;
  LogPosition round_position_;
  std::optional<LogPosition> required_position_;
};

}  // namespace epochstore::consensus
