#pragma once

#include <map>
#include <memory>

#include "client/agent/agent_connection.h"
#include "client/session/coordinator_transport.h"

namespace epochstore::client {

// The coordinator transport through the host's agent. If the agent fails, the outstanding calls are
// repeated in order over this process's own connection, which also carries later ones until another
// agent has answered and none of them can overtake an earlier one. The log then refuses what the
// failed agent still holds; see wire::Route.
class AgentSession final : public CoordinatorTransport {
 public:
  AgentSession(Runtime& runtime, ClusterDefinition cluster, AgentConnection& agent,
               uint64_t client_id);

  CallId call(wire::Message request, std::optional<Duration> unreachable_timeout,
              Callback<Response> on_response) override;
  void cancel_call(CallId id) override;

 private:
  struct Call {
    wire::Message request;
    std::optional<Duration> unreachable_timeout;
    Callback<Response> on_response;
    bool is_relayed = false;
    uint64_t transport_id = 0;  // In `agent_` or in `direct_`.
  };

  bool is_lease_too_short() const;
  bool should_use_agent();
  wire::Message add_route(wire::Message request, bool is_relayed) const;
  void send_to_agent(CallId id, Call& call);
  void send_directly(CallId id, Call& call);
  void repeat_calls_directly(bool only_heartbeats);
  void complete_call(CallId id, Response response);
  void record_writer_timeout(const wire::Message& message);

  Runtime& runtime_;
  ClusterDefinition cluster_;  // With the latest coordinator addresses.
  AgentConnection& agent_;
  const uint64_t client_id_;
  Duration min_writer_timeout_ = Duration::max();  // Of all that this process has seen.
  CallId next_call_id_ = 1;
  std::map<CallId, Call> calls_;
  std::unique_ptr<LeaderChannel> direct_;  // Null while all calls go through the agent.
};

}  // namespace epochstore::client
