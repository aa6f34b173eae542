#include "client/session/server_link.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::client {

ServerLink::ServerLink(Runtime& runtime, const Settings& settings, ClusterMonitor& monitor,
                       ServerId server, LinkPurpose purpose)
    : runtime_(runtime),
      monitor_(monitor),
      server_(server),
      connection_(
          runtime, settings, Timeouts(settings).client_to_server,
          {.connect = [this] { return runtime_.get_network().connect(get_entry().address()); },
           .on_close =
               [this](const Status& /*reason*/) {
                 if (!is_responding())
                   runtime_.get_metrics().increment("client_connection_failures_total");
               },
           .on_retry = [this] { send_probe(); },
           .on_silence =
               [this, purpose](PeerHealth /*health*/) {
                 if (purpose == LinkPurpose::kWrite) monitor_.report_silent_server(server_);
               },
           .target_index = server.value,
           .carries_data = true}) {}

void ServerLink::call(wire::Message request, BufferList payload, wire::Message::BodyCase expected,
                      Callback<Response> on_response) {
  if (request.has_read()) request.mutable_read()->set_accepts_pieces(true);
  auto check_response = [this, expected,
                         on_response = std::move(on_response)](Response response) mutable {
    if (!is_responding()) {
      // If the coordinators still accept this client, a server that refuses the handshake has the
      // wrong key or version itself, and counts as down.
      const bool is_denial = response.status().code() == ErrorCode::kPermissionDenied;
      if (is_denial) monitor_.request_refresh();
      response = make_error(is_denial && monitor_.is_denied() ? ErrorCode::kPermissionDenied
                                                              : ErrorCode::kUnavailable,
                            "server {}: {}", server_, response.status().message());
    } else if (response.is_ok() && response->message.body_case() != expected) {
      response = make_error(
          ErrorCode::kUnavailable, "server {} answered with message type {}; expected {}", server_,
          static_cast<int>(response->message.body_case()), static_cast<int>(expected));
    }
    on_response(std::move(response));
  };
  connection_.call(std::move(request), std::move(payload), std::move(check_response));
}

PeerHealth ServerLink::get_health() const {
  return monitor_.is_suspected(server_) ? PeerHealth::kDown : connection_.get_health();
}

const wire::ServerEntry& ServerLink::get_entry() const {
  return monitor_.get_map().servers(static_cast<int>(server_.value));
}

void ServerLink::send_probe() {
  if (!is_responding() && get_entry().state() != wire::ServerEntry::REMOVED) send_ping();
}

void ServerLink::connect() {
  if (!connection_.is_connected() && get_health() == PeerHealth::kHealthy) send_ping();
}

void ServerLink::send_ping() {
  wire::Message request;
  request.mutable_ping();
  connection_.call(std::move(request), {}, [](const Response& /*response*/) {});
}

ServerLink& ServerPool::get_link(ServerId server) {
  if (server.value >= links_.size()) links_.resize(server.value + 1);
  std::unique_ptr<ServerLink>& link = links_[server.value];
  if (!link) link = std::make_unique<ServerLink>(runtime_, settings_, monitor_, server, purpose_);
  return *link;
}

void ServerPool::connect_members(const GroupLayout& layout) {
  if (std::ranges::count(connected_layouts_, layout) != 0) return;
  connected_layouts_.push_back(layout);
  for (const GroupId group : layout.get_group_ids()) {
    for (const wire::Member& member : monitor_.get_members(group)) {
      get_link(ServerId(member.server())).connect();
    }
  }
}

}  // namespace epochstore::client
