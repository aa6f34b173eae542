#pragma once

#include <optional>
#include <string>

#include "consensus/consensus.pb.h"
#include "runtime/runtime.h"

namespace epochstore::consensus {

// Assembles a snapshot that exceeds one message. The leader repeats its offer, an empty first part,
// until the follower has the snapshot. The follower requests one part at a time, and an offer
// repeats a request that has timed out.
class SnapshotReceiver {
 public:
  explicit SnapshotReceiver(Duration request_timeout) : request_timeout_(request_timeout) {}

  // Returns a request for the sender, a complete snapshot message from it, or nothing.
  std::optional<wire::VoterMessage> add_part(const wire::VoterMessage& message, Time now) {
    const wire::VoterMessage::SnapshotPart& part = message.snapshot_part();
    // A term has one leader, and that has one snapshot per index.
    const std::pair identity(message.term(), part.index());
    if (identity < identity_) return std::nullopt;
    if (std::exchange(identity_, identity) != identity) discard_parts();
    const bool is_next = !part.data().empty() && part.offset() == state_.size();
    if (!is_next && now < retry_time_) return std::nullopt;
    if (is_next) state_ += part.data();

    wire::VoterMessage result;
    result.set_term(message.term());
    if (state_.size() < part.total_bytes()) {
      result.mutable_snapshot_request()->set_index(part.index());
      result.mutable_snapshot_request()->set_offset(state_.size());
    } else {
      result.set_sender(message.sender());
      result.mutable_snapshot()->set_index(part.index());
      result.mutable_snapshot()->set_term(part.term());
      result.mutable_snapshot()->set_leader_id(part.leader_id());
      result.mutable_snapshot()->set_state(std::exchange(state_, {}));
    }
    retry_time_ = now + request_timeout_;
    return result;
  }

 private:
  void discard_parts() {
    state_ = std::string();
    retry_time_ = Time::min();
  }

  const Duration request_timeout_;
  std::pair<uint64_t /*leader term*/, uint64_t /*index*/> identity_;
  std::string state_;
  Time retry_time_ = Time::min();
};

}  // namespace epochstore::consensus
