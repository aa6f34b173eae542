#pragma once

#include "protocol/rpc/coordinator_list.h"

namespace epochstore {

// Keeps a storage server connected to the coordinator leader. The connection is direct, so that
// the server's liveness depends on no follower; a follower relays it only if the leader is
// unreachable. After kNotLeader or a closed connection the search follows the hint, or tries the
// coordinators in turn. It also keeps an idle connection to every coordinator, on which they
// announce each new leader, so a failover does not wait for the server to notice a silence.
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
  // Dropped unless a call has opened the current connection.
  void send(wire::Message message);
  // Moves on from a leader whose state is older than the caller's.
  void leave_stale_leader();

 private:
  struct Watch {
    std::unique_ptr<PeerConnection> connection;
    std::optional<uint64_t> term;  // Of the last announcement on this connection.
  };

  void handle_message(Envelope envelope);
  void handle_close(const Status& reason);
  void follow_hint(const Status& redirect);
  void move_to(size_t index);
  void start_move(size_t index, Duration delay);

  void start_watch(size_t index);
  void request_announcement(size_t index);
  void handle_announcement(size_t sender, const wire::LeaderAnnouncement& announcement);

  Runtime& runtime_;
  const Settings& settings_;
  const Timeouts timeouts_{settings_};
  Handlers handlers_;
  CoordinatorList coordinators_;
  size_t target_;
  PeerConnection connection_;
  std::unique_ptr<Timer> move_timer_;     // While it runs, the target is not in use yet.
  std::optional<size_t> relayed_leader_;  // The unreachable leader to which the target relays.
  bool has_found_leader_ = false;         // At any time.
  // While the target was in use. A refusal from before its election may then still arrive.
  bool is_target_announced_ = false;
  // The coordinator whose connection failed last, and how many times in a row.
  size_t failed_target_ = 0;
  uint32_t target_failure_count_ = 0;
  std::vector<Watch> watches_;  // By coordinator; empty if there is only one.
};

}  // namespace epochstore
