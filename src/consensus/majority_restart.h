// Decides when a bare majority of the voters resumes without a complete recovery.
// docs/internals/coordinator-recovery.md explains the rule.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "consensus/log_options.h"
#include "consensus/log_state.h"

namespace epochstore::consensus {

// Tracks the peers' latest answers to probes. The owner is a voter with an intact log that cannot
// complete its recovery, and knows no leader.
class MajorityRestart {
 public:
  explicit MajorityRestart(const LogOptions& options)
      : options_(options), answers_(options.voter_count) {}

  void record_answer(const wire::VoterMessage& message, Time now) {
    const wire::VoterMessage::ProbeResult& result = message.probe_result();
    if (!result.can_restart()) return answers_[message.sender()].reset();
    answers_[message.sender()] = {
        {result.last_term(), result.last_index()}, result.is_log_approved(), now};
  }

  // Called on each tick. `is_waiting`: the owner fulfils the conditions above.
  void update_majority(bool is_waiting, Time now) {
    const Time min_time = now - kAnswerTimeoutFactor * options_.election_timeout;
    size_t voter_count = 1;
    for (std::optional<Answer>& answer : answers_) {
      if (answer && answer->time < min_time) answer.reset();
      voter_count += answer.has_value();
    }
    if (!is_waiting || voter_count <= options_.voter_count / 2) {
      majority_time_.reset();
    } else if (!majority_time_) {
      majority_time_ = now;
    }
  }

  bool has_majority() const { return majority_time_.has_value(); }
  bool is_due(Time now) const {
    return majority_time_ && now - *majority_time_ >= options_.majority_restart_delay;
  }

  // Returns the highest position of the majority, if a voter that has it also has its approval.
  std::optional<LogPosition> find_approved_position(LogPosition own_position,
                                                    bool is_own_log_approved) const {
    std::pair best(own_position, is_own_log_approved);
    for (const std::optional<Answer>& answer : answers_) {
      if (answer) best = std::max(best, {answer->position, answer->is_approved});
    }
    return best.second ? std::optional(best.first) : std::nullopt;
  }

 private:
  static constexpr int kAnswerTimeoutFactor = 8;

  struct Answer {
    LogPosition position;
    bool is_approved = false;
    Time time;
  };

  LogOptions options_;
  std::vector<std::optional<Answer>> answers_;  // By voter; only of those that can restart.
  std::optional<Time> majority_time_;           // Since when a majority could restart.
};

// Whether the leader that sent `message`, an Append, lacks an entry that `log` has at or below
// `commit_index`, or has another leader's entry in the same term. Raft excludes both. They occur
// once a majority has restarted with an old disk, which had lost an acknowledgement or a vote.
inline bool has_diverged(const LogState& log, uint64_t commit_index,
                         const wire::VoterMessage& message) {
  const wire::VoterMessage::Append& append = message.append();
  const auto conflicts = [&](uint64_t index, EntryOrigin origin) {
    const std::optional<EntryOrigin> own = log.find_origin(index);
    return own && *own != origin && (index <= commit_index || own->term == origin.term);
  };
  if (commit_index >= append.term_start_index() &&
      log.find_origin(commit_index).value().term != message.term()) {
    return true;
  }
  uint64_t index = append.previous_index();
  if (conflicts(index, {append.previous_term(), append.previous_leader_id()})) return true;
  return std::ranges::any_of(append.entries(), [&](const wire::Entry& entry) {
    return conflicts(++index, {entry.term(), entry.leader_id()});
  });
}

}  // namespace epochstore::consensus
