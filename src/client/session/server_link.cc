#include "client/session/server_link.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::client {
namespace {

// A connection that is silent for this many times suspect_timeout may be half-open, and holds
// frames in memory, so it is replaced.
constexpr int kReconnectSuspectTimeouts = 20;
constexpr uint32_t kMaxProbeIntervals = 5;

}  // namespace

void ServerLink::call(wire::Message request, BufferList payload, wire::Message::BodyCase expected,
                      Callback<Response> on_response) {
  if (!channel_) {
    const std::string& address =
        monitor_.get_map().servers(static_cast<int>(server_.value)).address();
    channel_ = std::make_unique<Channel>(
        runtime_, runtime_.get_network().connect(address), settings_,
        Channel::Handlers{.on_close = [this](Status reason) { handle_close(std::move(reason)); }});
  }
  if (!silence_timer_) start_silence_timer();
  const uint64_t id = next_call_id_++;
  calls_.emplace(id, std::move(on_response));
  channel_->call(std::move(request), std::move(payload), [this, id, expected](Response response) {
    failure_count_ = 0;
    if (response.is_ok() && response->message.body_case() != expected) {
      response = make_error(
          ErrorCode::kUnavailable, "server {} answered with message type {}; expected {}", server_,
          static_cast<int>(response->message.body_case()), static_cast<int>(expected));
    }
    calls_.extract(id).mapped()(std::move(response));
  });
}

bool ServerLink::is_bypassed() const {
  return has_failed() || (channel_ && channel_->get_silence() >= settings_.suspect_timeout);
}

void ServerLink::handle_close(Status reason) {
  channel_.reset();
  if (calls_.empty()) return;
  runtime_.get_metrics().increment("client_connection_failures_total");
  // The coordinators have accepted this client, so a server that refuses the handshake has the
  // wrong key or version itself, and counts as down.
  const Status error =
      make_error(ErrorCode::kUnavailable, "server {}: {}", server_, reason.message());
  const Duration delay =
      settings_.heartbeat_interval * std::min(failure_count_, kMaxProbeIntervals);
  ++failure_count_;
  probe_timer_ = runtime_.start_timer(delay, [this] { send_probe(); });
  for (auto& [id, on_response] : std::exchange(calls_, {})) on_response(error);
}

void ServerLink::send_probe() {
  const auto state = monitor_.get_map().servers(static_cast<int>(server_.value)).state();
  if (failure_count_ == 0 || state == wire::ServerEntry::REMOVED) return;
  wire::Message request;
  request.mutable_ping();
  call(std::move(request), {}, wire::Message::kEmpty, [](const Response&) {});
}

void ServerLink::start_silence_timer() {
  const size_t queued_bytes = channel_->get_queued_bytes();
  const Duration limit = kReconnectSuspectTimeouts * settings_.suspect_timeout;
  silence_timer_ = runtime_.start_timer(limit / 2, [this, queued_bytes, limit] {
    silence_timer_.reset();
    if (calls_.empty()) return;
    // Pings queue behind a large frame, so a send queue that drains also shows a live peer.
    if (channel_->get_silence() < limit || channel_->get_queued_bytes() < queued_bytes) {
      start_silence_timer();
      return;
    }
    runtime_.get_metrics().increment("client_silent_connections_total");
    failure_count_ = std::max(failure_count_, kDownFailureCount);
    handle_close(make_error(ErrorCode::kUnavailable, "no response for {} ms",
                            limit / std::chrono::milliseconds(1)));
  });
}

ServerLink& ServerPool::get_link(ServerId server) {
  if (server.value >= links_.size()) links_.resize(server.value + 1);
  std::unique_ptr<ServerLink>& link = links_[server.value];
  if (!link) link = std::make_unique<ServerLink>(runtime_, settings_, monitor_, server);
  return *link;
}

}  // namespace epochstore::client
