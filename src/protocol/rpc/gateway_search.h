#pragma once

#include "protocol/rpc/coordinator_list.h"

namespace epochstore {

// Selects the coordinator whose gateway relays a client's calls to the leader. The first one is
// random, which spreads the clients. After kNotLeader or a closed connection it tries the next.
// A congested link or a busy coordinator is silent too, and a reconnection would add to its load.
// So after a silence the search probes the others, and moves only when one delivers a response.
class GatewaySearch {
 public:
  // A handler may destroy the search.
  struct Handlers {
    Callback<> on_move;           // The owner sends its outstanding calls again.
    Callback<Status> on_refusal;  // A majority of the coordinators refused the handshake.
  };

  // `cluster` outlives the search.
  GatewaySearch(Runtime& runtime, const ClusterDefinition& cluster, Handlers handlers);

  // `on_response` receives a leader's response. It is dropped if the search moves on first.
  void call(wire::Message request, Callback<Response> on_response);
  // Called every heartbeat_interval while the owner has calls.
  void handle_tick();

  // The gateway answers pings, and has held the calls for long enough to have refused them.
  bool is_responsive() const;
  // The gateway is responsive, and is known to reach a leader.
  bool has_leader() const;
  const CoordinatorList& get_coordinators() const { return coordinators_; }

 private:
  PeerConnection& get_connection(size_t index);
  void send_call(wire::Message request, Callback<Response> on_response);
  void limit_failover_time(const wire::Message& response);
  void request_leader_wait();
  void forget_failures();
  void handle_close(size_t index, const Status& reason);
  // If `is_probed`, a leader has just answered on the open connection to `index`.
  void move_to(size_t index, bool is_probed = false);
  void probe_next_coordinator();
  void handle_probe_response(size_t index, const Response& response);
  void stop_probing(std::optional<size_t> kept_index);
  void suspend_probing();

  Runtime& runtime_;
  const Settings& settings_;
  const Timeouts timeouts_{settings_};
  Handlers handlers_;
  CoordinatorList coordinators_;
  std::vector<std::unique_ptr<PeerConnection>> connections_;  // By coordinator; made on demand.
  size_t target_;
  std::unique_ptr<Timer> move_timer_;  // While it runs, the target is not in use yet.
  Time connect_time_;
  bool has_answer_ = false;             // A leader has answered through the target.
  bool has_only_probe_answer_ = false;  // The target has answered a probe, and no call since.
  bool is_awaiting_leader_ = false;     // The target was asked to hold the calls until it has one.
  uint32_t leaderless_count_ = 0;       // Refusals since the last answer from a leader.
  Duration max_probe_pass_duration_ = Duration::max();  // Until every other one has had a probe.

  // These belong to one silence of the target.
  uint32_t probe_count_ = 0;
  size_t probe_index_ = 0;
  Time next_probe_time_ = Time::min();
};

}  // namespace epochstore
