#include "server/peer_client.h"

#include <vector>

namespace epochstore::server {

Completion<Response> PeerClient::call_peer(ServerId server, wire::Message request,
                                           FailurePolicy policy, BufferList payload) {
  Completion<Response> completion;
  if (server.value >= static_cast<uint32_t>(context_.cluster.get_map().servers_size())) {
    completion.make_callback()(
        make_error(ErrorCode::kUnavailable, "server {} is not in the cluster map", server));
    return completion;
  }
  Peer& peer = connect_peer(server);
  peer.last_call_time = context_.runtime.get_time();
  const uint64_t call_id = next_call_id_++;
  const Duration timeout = policy == FailurePolicy::kSkipIfLagging ? context_.settings.lag_timeout
                                                                   : context_.timeouts.peer_call;
  peer.calls[call_id] = {policy, peer.last_call_time + timeout, completion.make_callback()};
  peer.connection->call(std::move(request), std::move(payload),
                        [this, server, call_id](Response response) {
                          finish_call(server, call_id, std::move(response));
                        });
  return completion;
}

void PeerClient::check_timeouts() {
  const Time now = context_.runtime.get_time();
  std::vector<Callback<Response>> expired_calls;
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    auto& [server, peer] = *entry;
    const bool is_silent = peer.connection->get_health() >= PeerHealth::kSilent;
    const bool has_failed = is_silent && context_.cluster.is_suspected(server);
    for (auto call = peer.calls.begin(); call != peer.calls.end();) {
      // A relay does not start for a suspected peer. One that started just before the suspicion
      // would otherwise cost its writer a second suspect_timeout.
      const bool is_skipped = call->second.policy == FailurePolicy::kSkipIfLagging &&
                              context_.cluster.is_suspected(server);
      if (has_failed || is_skipped || now >= call->second.deadline ||
          (is_silent && call->second.policy != FailurePolicy::kTolerateStall)) {
        expired_calls.push_back(std::move(call->second.on_response));
        call = peer.calls.erase(call);
      } else {
        ++call;
      }
    }
    const bool is_idle = now - peer.last_call_time >= context_.timeouts.peer_call;
    entry = peer.calls.empty() && (is_silent || is_idle) ? peers_.erase(entry) : std::next(entry);
  }
  for (auto& on_response : expired_calls) {
    context_.increment_metric("peer_call_timeouts_total");
    on_response(Status(ErrorCode::kTimeout, "the peer did not answer"));
  }
}

PeerClient::Peer& PeerClient::connect_peer(ServerId server) {
  Peer& peer = peers_[server];
  if (peer.connection) return peer;
  const auto connect = [this, server] {
    const auto& entry = context_.cluster.get_map().servers(static_cast<int>(server.value));
    return context_.runtime.get_network().connect(entry.address());
  };
  peer.connection = std::make_unique<PeerConnection>(
      context_.runtime, context_.settings, context_.timeouts.server_to_server,
      PeerConnection::Handlers{
          .connect = connect,
          .on_close = [this, server](const Status& reason) { close_peer(server, reason); }});
  return peer;
}

void PeerClient::finish_call(ServerId server, uint64_t call_id, Response response) {
  auto call = peers_.at(server).calls.extract(call_id);
  if (!call.empty()) call.mapped().on_response(std::move(response));
}

void PeerClient::close_peer(ServerId server, const Status& reason) {
  const Status error = reason;
  auto calls = std::move(peers_.extract(server).mapped().calls);
  for (auto& [call_id, call] : calls) call.on_response(error);
}

}  // namespace epochstore::server
