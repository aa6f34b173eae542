#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "consensus/log_options.h"
#include "consensus/log_state.h"
#include "protocol/rpc/adaptive_timeout.h"

struct raft;
struct raft_event;
struct raft_message;

namespace epochstore::consensus {

// The library's id of a voter, as in LogState::voted_for. It reserves 0 for none.
constexpr uint64_t get_raft_id(uint32_t voter) { return uint64_t{voter} + 1; }

struct OutgoingMessage {
  uint32_t voter = 0;
  wire::VoterMessage message;
};

// What the calls to a RaftCore ask of its owner.
struct RaftOutput {
  // May be sent once the term and vote in the LogState are durable.
  std::vector<OutgoingMessage> messages;
  // Entries from this index on were replaced or appended.
  std::optional<uint64_t> changed_index;
  // The leader's snapshot replaced the log. No call but confirm_snapshot() may follow.
  bool has_received_snapshot = false;
};

// The only user of libraft: translates its events, owns its memory rules and works around its
// defects (journal/design/consensus-library.md). It updates a LogState and does no I/O.
class RaftCore {
 public:
  // `state` is durable, and outlives the core.
  RaftCore(Runtime& runtime, const LogOptions& options, LogState& state);
  ~RaftCore();

  void receive_message(wire::VoterMessage message);
  // Becomes a follower without a vote in `term`, a higher term that `sender` has.
  void raise_term(uint64_t term, uint32_t sender);
  // Whether this voter's votes are provisional; see wire::Entry::is_majority_restart.
  void set_provisional(bool is_provisional) { is_provisional_ = is_provisional; }
  void submit_entry(std::string command);
  void handle_timeout();
  void confirm_entries(uint64_t durable_index);
  void confirm_snapshot();
  // Replaces the entries through `index`, except a few for slow followers.
  void compact_log(uint64_t index, BufferList snapshot);
  RaftOutput take_output();

  // Up to `max_bytes` of the snapshot's state, from an `offset` within it.
  wire::VoterMessage make_snapshot_part(uint64_t offset, size_t max_bytes) const;

  bool is_leader() const;
  std::optional<uint32_t> get_leader() const;
  // May decrease.
  uint64_t get_commit_index() const;
  uint64_t get_durable_index() const;
  // 0 for another voter, unless this one leads.
  uint64_t get_stored_index(uint32_t voter) const;
  Duration get_time_to_timeout() const;

 private:
  struct Heartbeat {
    uint64_t term = 0;
    Duration time{};
  };

  uint64_t get_milliseconds() const;
  // `source` holds the entries or the snapshot that the event may add to the log.
  void run_step(raft_event& event, wire::VoterMessage* source = nullptr);
  // Completes the last entry, which this voter has made as the leader.
  void mark_own_entry();
  void receive_append(raft_event& event, wire::VoterMessage& message);
  bool should_accept_rejection(raft_message& message) const;
  void adapt_election_timeout(const wire::VoterMessage& heartbeat);
  bool has_lost_leader(uint32_t candidate) const;
  void expire_election_timeout();
  void stagger_election_timeout();
  void add_output_message(const raft_message& message, bool answers_stale_request);

  Runtime& runtime_;
  const LogOptions options_;
  LogState& state_;
  std::unique_ptr<raft> raft_;
  AdaptiveTimeout election_timeout_;
  std::vector<Heartbeat> last_heartbeats_;  // By voter.
  RaftOutput output_;
  bool is_provisional_ = false;
  uint64_t provisional_vote_term_ = 0;  // The last in which another voter's vote was provisional.
  EntryOrigin own_origin_;              // Of the last leadership.
  uint64_t term_start_index_ = 0;       // Likewise.
};

}  // namespace epochstore::consensus
