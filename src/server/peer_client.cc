#include "server/peer_client.h"

#include <vector>

#include "common/lookup.h"

namespace epochstore::server {
namespace {

// What must arrive from the peer within a call's timeout for the deadline to be extended.
constexpr uint64_t kMinProgressBytes = uint64_t{64} << 10;

bool is_skippable(PeerClient::FailurePolicy policy) {
  return policy == PeerClient::FailurePolicy::kSkipIfLagging ||
         policy == PeerClient::FailurePolicy::kSkipIfLate;
}

}  // namespace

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
  peer.calls[call_id] = {policy, get_deadline(policy), completion.make_callback(),
                         peer.connection->get_received_bytes()};
  if (request.has_read_transfer()) {
    peer.calls[call_id].stream_id = request.read_transfer().transfer_id();
  }
  peer.connection->call(std::move(request), std::move(payload),
                        [this, server, call_id](Response response) {
                          finish_call(server, call_id, std::move(response));
                        });
  return completion;
}

Time PeerClient::get_deadline(FailurePolicy policy) const {
  return context_.runtime.get_time() + (is_skippable(policy)
                                            ? Duration(context_.settings.lag_timeout)
                                            : context_.timeouts.peer_call);
}

void PeerClient::extend_deadlines(ServerId server, uint64_t stream_id) {
  Peer* const peer = find_or_null(peers_, server);
  if (peer == nullptr) return;
  for (auto& [id, call] : peer->calls) {
    if (call.stream_id == stream_id) call.deadline = get_deadline(call.policy);
  }
}

// The bytes can belong to other responses. Frames arrive in order, so the answer to a ping proves
// that the peer had not responded by the first deadline.
void PeerClient::extend_if_receiving(ServerId server, uint64_t call_id) {
  Peer& peer = peers_.at(server);
  Call& call = peer.calls.at(call_id);
  const uint64_t received_bytes = peer.connection->get_received_bytes();
  if (call.policy == FailurePolicy::kSkipIfLate ||
      received_bytes < call.received_bytes + kMinProgressBytes) {
    return;
  }
  call.deadline = get_deadline(call.policy);
  call.received_bytes = received_bytes;
  if (std::exchange(call.was_extended, true)) return;
  wire::Message ping;
  ping.mutable_ping();
  peer.connection->call(std::move(ping), {}, [this, server, call_id](const Response&) {
    if (Call* const late_call = find_or_null(peers_.at(server).calls, call_id)) {
      late_call->policy = FailurePolicy::kSkipIfLate;
      late_call->deadline = context_.runtime.get_time();
    }
  });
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
      const bool is_skipped =
          is_skippable(call->second.policy) && context_.cluster.is_suspected(server);
      if (now >= call->second.deadline) extend_if_receiving(server, call->first);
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
          .on_close = [this, server](const Status& reason) { close_peer(server, reason); },
          .target_index = server.value,
          .carries_data = true});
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
