#pragma once

#include <memory>
#include <optional>

#include "protocol/rpc/channel.h"

namespace epochstore {

// A client's calls to whichever coordinator leads, through the gateway that a GatewaySearch
// selects. After each move it sends the outstanding calls again, in their original order. The
// callback rules are those of Channel.
class LeaderChannel {
 public:
  using CallId = uint64_t;

  LeaderChannel(Runtime& runtime, const ClusterDefinition& cluster);
  ~LeaderChannel();

  // Fails with kTimeout once no leader has been reachable for `unreachable_timeout`, and at once
  // if a majority of the coordinators refuses the handshake. A call that a live leader holds never
  // times out.
  CallId call(wire::Message request, std::optional<Duration> unreachable_timeout,
              Callback<Response> on_response);
  // Drops the call's callback. The request may still take effect.
  void cancel_call(CallId id);
  // By coordinator: the configured address, or the one that was announced after a replacement.
  const std::vector<std::string>& get_addresses() const;
  // The addresses from this index on are those of coordinators that a resize has removed.
  size_t get_coordinator_count() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace epochstore
