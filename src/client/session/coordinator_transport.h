#pragma once

#include <optional>

#include "protocol/rpc/leader_channel.h"

namespace epochstore::client {

// Carries a client's requests to the coordinators. The methods mean what those of LeaderChannel
// mean. Used on the loop only.
class CoordinatorTransport {
 public:
  using CallId = uint64_t;

  virtual ~CoordinatorTransport() = default;

  virtual CallId call(wire::Message request, std::optional<Duration> unreachable_timeout,
                      Callback<Response> on_response) = 0;
  virtual void cancel_call(CallId id) = 0;
};

// The transport over this process's own connection.
class DirectSession final : public CoordinatorTransport {
 public:
  DirectSession(Runtime& runtime, const ClusterDefinition& cluster) : leader_(runtime, cluster) {}

  CallId call(wire::Message request, std::optional<Duration> unreachable_timeout,
              Callback<Response> on_response) override {
    return leader_.call(std::move(request), unreachable_timeout, std::move(on_response));
  }
  void cancel_call(CallId id) override { leader_.cancel_call(id); }

 private:
  LeaderChannel leader_;
};

}  // namespace epochstore::client
