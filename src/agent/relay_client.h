#pragma once

#include <functional>
#include <map>

#include "agent/coordinator_relay.h"
#include "client/session/coordinator_transport.h"

namespace epochstore::agent {

// Runs a callback later on one loop, in the order of the calls. Thread-safe.
using Poster = std::function<void(Callback<>)>;

// A worker's access to the CoordinatorRelay, which runs on another loop. Used on the worker's loop,
// and destroyed only after both loops have stopped.
class RelayClient final : public client::CoordinatorTransport {
 public:
  RelayClient(CoordinatorRelay& relay, Poster post_to_relay, Poster post_to_worker)
      : relay_(relay),
        post_to_relay_(std::move(post_to_relay)),
        post_to_worker_(std::move(post_to_worker)) {}

  CallId add_call(CoordinatorRelay::Call call);
  CallId call(wire::Message request, std::optional<Duration> unreachable_timeout,
              Callback<Response> on_response) override;
  void cancel_call(CallId id) override;
  void add_processes(int count) { relay_.add_processes(count); }
  // Those of the coordinators, as of the last response.
  const std::vector<std::string>& get_addresses() const { return addresses_; }

 private:
  CoordinatorRelay& relay_;
  const Poster post_to_relay_;
  const Poster post_to_worker_;
  std::map<CallId, Callback<Response>> callbacks_;
  std::vector<std::string> addresses_;
};

}  // namespace epochstore::agent
