#pragma once

#include "protocol/rpc/coordinator_list.h"

namespace epochstore {

// Keeps a storage server connected to the coordinator leader. The connection is direct, so that
// the server's liveness depends on no follower; a follower relays it only if the leader is
// unreachable. After kNotLeader or a closed connection the search follows the hint, or tries the
// coordinators in turn. It keeps one connection to every coordinator, on which they announce each
// new leader. So a failover waits neither for the server to notice a silence, nor for a handshake.
class LeaderSearch {
 public:
  // No handler may destroy the search.
  struct Handlers {
    Callback<> on_move;  // The previous connection has ended, and with it any session on it.
    Callback<Envelope> on_message;
    Callback<Status> on_refusal;  // A majority of the coordinators refused the handshake.
  };

  // `cluster` outlives the search.
  LeaderSearch(Runtime& runtime, const ClusterDefinition& cluster, Handlers handlers);

  // `on_response` receives a leader's response. It is dropped if the search moves on first.
  void call(wire::Message request, Callback<Response> on_response);
  // Dropped unless there has been a call since the last move.
  void send(wire::Message message);
  // Moves on from a leader whose state is older than the caller's.
  void leave_stale_leader();

 private:
  struct Link {
    std::unique_ptr<PeerConnection> connection;
    std::optional<uint64_t> term;  // Of the last announcement on this connection.
  };

  bool carries_calls(size_t index) const { return index == target_ && is_target_used_; }
  void handle_message(size_t index, Envelope envelope);
  void handle_close(size_t index, const Status& reason);
  void handle_silence(size_t index, PeerHealth health);
  void follow_hint(const Status& redirect);
  void move_to(size_t index);
  void start_move(size_t index, Duration delay);

  void add_links();
  std::unique_ptr<PeerConnection> make_connection(size_t index);
  void request_announcement(size_t index);
  void handle_announcement(size_t sender, const wire::LeaderAnnouncement& announcement);

  Runtime& runtime_;
  const Settings& settings_;
  const Timeouts timeouts_{settings_};
  Handlers handlers_;
  CoordinatorList coordinators_;
  size_t target_;
  bool is_target_used_ = false;           // Its connection may have a session, so a move closes it.
  std::unique_ptr<Timer> move_timer_;     // While it runs, the target is not in use yet.
  std::optional<size_t> relayed_leader_;  // The unreachable leader to which the target relays.
  bool has_found_leader_ = false;         // At any time.
  // While the target was in use. A refusal from before its election may then still arrive.
  bool is_target_announced_ = false;
  // The coordinator whose connection failed last, and how many times in a row.
  size_t failed_target_ = 0;
  uint32_t target_failure_count_ = 0;
  std::vector<Link> links_;  // By coordinator.
};

}  // namespace epochstore
