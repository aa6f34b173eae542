#pragma once

#include <memory>
#include <optional>

#include "protocol/rpc/channel.h"

namespace epochstore {

// Calls to whichever coordinator leads. On kNotLeader or a closed connection, it connects to
// another coordinator and sends the outstanding calls again, in their original order. After
// suspect_timeout of silence it probes the others, and keeps the connection until one of them
// offers a better route or the silence lasts 4 to 16 times as long. The callback rules are those of
// Channel.
class LeaderChannel {
 public:
  using CallId = uint64_t;

  enum class Route : uint8_t {
    kAnyCoordinator,  // A random one relays the calls, which spreads the clients.
    // For servers, whose liveness must not depend on a follower. A follower relays only if the
    // leader is unreachable.
    kPreferLeader,
  };

  struct Handlers {
    Callback<Envelope> on_message;  // One-way messages on the current connection. May be empty.
    // The current connection was abandoned, and with it any session on it. May be empty.
    Callback<> on_disconnect;
  };

  LeaderChannel(Runtime& runtime, const ClusterDefinition& cluster, Handlers handlers = {},
                Route route = Route::kAnyCoordinator);
  ~LeaderChannel();

  // Fails with kTimeout once no leader has been reachable for `unreachable_timeout`, and at once
  // if a majority of the coordinators refuses the handshake. A call that a live leader holds never
  // times out.
  CallId call(wire::Message request, std::optional<Duration> unreachable_timeout,
              Callback<Response> on_response);
  // Drops the call's callback. The request may still take effect.
  void cancel_call(CallId id);
  // Sends on the current connection; dropped if there is none.
  void send(const wire::Message& message);
  // For a caller that expects one-way messages while no call is outstanding: call it every
  // heartbeat_interval with the time since the last one.
  void report_silence(Duration silence);
  // Abandons the current connection, for a caller that finds the leader stale.
  void reconnect();
  // By coordinator: the configured address, or the one that was announced after a replacement.
  const std::vector<std::string>& get_addresses() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace epochstore
