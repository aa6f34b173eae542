#include "coordinator/gateway/gateway.h"

#include "common/error.h"
#include "common/lookup.h"
#include "protocol/audit.h"
#include "protocol/directive_pages.h"

namespace epochstore::coordinator {
namespace {

// A batch occupies the leader for a few milliseconds.
constexpr size_t kMaxBatchRequestCount = 256;
constexpr size_t kTargetBatchBytes = size_t{256} << 10;
constexpr size_t kMaxUrgentRequestBytes = size_t{32} << 10;  // An agent merges heartbeats.
constexpr size_t kRequestOverheadBytes = 128;
// Above the total, only sessions within their reserve may add requests.
constexpr size_t kMaxTotalRequestBytes = size_t{256} << 20;
constexpr size_t kSessionReserveBytes = size_t{16} << 10;
// Each refused client connects to another coordinator, so this bounds the rate of handshakes.
constexpr Duration kRefusalSpacing = std::chrono::microseconds(200);

}  // namespace

Gateway::Gateway(Runtime& runtime, const Settings& settings, ConnectionTable& connections,
                 LeaderLink::Connector connect)
    : runtime_(runtime),
      settings_(settings),
      connections_(connections),
      responses_(runtime, connections),
      link_(runtime, settings, std::move(connect),
            {.fill_batch = [this] { fill_batch(); },
             .on_message = std::bind_front(&Gateway::deliver_message, this),
             .on_loss = [this] { handle_link_loss(); }}),
      tick_time_(runtime.get_time()) {
  handle_tick();
}

void Gateway::relay_message(const Requester& requester, const wire::Message& message) {
  const auto [position, is_new] = sessions_.try_emplace(requester.connection, requester.principal);
  Session& session = position->second;
  close_sessions_after_stall();
  Channel* const channel = connections_.find_channel(requester.connection);
  if (!channel) return;
  if (const Status status = check_request_size(message); !status.is_ok()) {
    connections_.send_response(requester, status);
    if (requester.request_id == 0) connections_.close_connection(requester.connection);
    return;
  }
  if (requester.principal.access == Access::kCluster &&
      (message.has_register_server() || message.has_server_report())) {
    relay_server_message(requester, session, message);
    return;
  }
  if (is_new) {
    channel->set_bulk(true);
    session.min_refusal_time =
        runtime_.get_time() + std::chrono::milliseconds(message.leader_wait_ms());
  }
  // This drops one-way messages and repeated frames.
  if (requester.request_id <= session.sent_request_id ||
      session.requests.contains(requester.request_id))
    return;
  const size_t byte_count = message.ByteSizeLong();
  const size_t cost = byte_count + kRequestOverheadBytes;
  const bool is_within_reserve = session.request_bytes + cost <= kSessionReserveBytes;
  if (!is_within_reserve && request_bytes_ + cost > kMaxTotalRequestBytes) {
    connections_.close_overloaded_connection(requester.connection);
    return;
  }
  session.request_bytes += cost;
  request_bytes_ += cost;
  // A heartbeat needs no log entry, and a writer's lease must not expire while the log is behind.
  const bool is_urgent = message.has_heartbeat() && byte_count <= kMaxUrgentRequestBytes &&
                         link_.is_established() && !link_.is_congested();
  const Request& request =
      session.requests[requester.request_id] = {message.SerializeAsString(), is_urgent};
  if (is_urgent) {
    add_to_batch(requester.connection, session, request.encoded);
  } else if (link_.is_established()) {
    enqueue_session(requester.connection, session);
  }
  refuse_session_without_leader(requester.connection, session);
}

void Gateway::relay_server_message(const Requester& requester, Session& session,
                                   const wire::Message& message) {
  if (!link_.is_established() || link_.is_congested()) {
    if (session.is_server || !message.has_register_server()) {
      return connections_.close_connection(requester.connection);
    }
    // All servers try this during a slow election, which their new handshakes would prolong.
    connections_.send_response(requester, Status(ErrorCode::kNotLeader, ""));
    return handle_close(requester.connection);
  }
  if (message.has_register_server())
    runtime_.get_metrics().increment("relayed_registrations_total");
  session.is_server = true;
  add_to_batch(requester.connection, session, message.SerializeAsString());
}

void Gateway::handle_close(ConnectionId connection) {
  const auto session = sessions_.extract(connection);
  if (!session) return;
  request_bytes_ -= session.mapped().request_bytes;
  if (!link_.is_established()) return;
  wire::RelayRequests::Entry entry;
  entry.set_connection(connection);
  entry.set_is_closed(true);
  link_.add_entry(std::move(entry));
}

void Gateway::enqueue_session(ConnectionId connection, Session& session) {
  if (!std::exchange(session.is_queued, true)) queued_sessions_.push_back(connection);
  link_.request_batch();
}

void Gateway::add_to_batch(ConnectionId connection, const Session& session, std::string encoded) {
  wire::RelayRequests::Entry entry;
  entry.set_connection(connection);
  entry.set_access(static_cast<uint32_t>(session.principal.access));
  entry.set_container(session.principal.container.value);
  entry.set_credential(session.principal.credential_id);
  entry.set_peer_address(encode_address(session.principal.address));
  entry.set_protocol_version(session.principal.protocol_version);
  entry.set_message(std::move(encoded));
  link_.add_entry(std::move(entry));
}

// A session sends one request per turn, so that a client with many requests delays no other.
void Gateway::fill_batch() {
  close_sessions_after_stall();
  if (std::exchange(is_link_new_, false)) {
    for (auto& [connection, session] : sessions_) enqueue_session(connection, session);
  }
  size_t request_count = 0;
  size_t byte_count = 0;
  while (!queued_sessions_.empty() && request_count < kMaxBatchRequestCount &&
         byte_count < kTargetBatchBytes) {
    const ConnectionId connection = queued_sessions_.front();
    queued_sessions_.pop_front();
    Session* const session = find_or_null(sessions_, connection);
    if (!session || !connections_.is_open(connection)) continue;
    session->is_queued = false;
    const auto next = session->requests.upper_bound(session->sent_request_id);
    if (next == session->requests.end()) continue;
    const auto& [request_id, request] = *next;
    session->sent_request_id = request_id;
    if (std::next(next) != session->requests.end()) enqueue_session(connection, *session);
    if (request.is_urgent) continue;
    add_to_batch(connection, *session, request.encoded);
    ++request_count;
    byte_count += request.encoded.size();
  }
}

void Gateway::deliver_message(ConnectionId connection, uint64_t request_id,
                              const ResponsePacer::EncodedMessage& message) {
  Session* const session = find_or_null(sessions_, connection);
  if (!session) return;
  if (!message) {
    connections_.close_connection(connection);
  } else if (const auto request = session->requests.extract(request_id)) {
    const size_t cost = request.mapped().encoded.size() + kRequestOverheadBytes;
    session->request_bytes -= cost;
    request_bytes_ -= cost;
    responses_.add_response(connection, request_id, message);
  } else if (session->is_server) {
    deliver_server_message(connection, *session, request_id, *message);
  }
}

// The leader sends all pages of a directive at once, so the queue's limit applies only to the
// first.
void Gateway::deliver_server_message(ConnectionId connection, Session& session, uint64_t request_id,
                                     const std::string& message) {
  wire::Message page;
  const bool has_more_pages = message.size() >= kControlPageBytes &&
                              page.ParseFromString(message) && page.directive().has_more_pages();
  if (!std::exchange(session.has_more_pages, has_more_pages)) {
    connections_.send_encoded(connection, request_id, message);
  } else if (Channel* const channel = connections_.find_channel(connection)) {
    channel->send_encoded(request_id, message);
  }
}

void Gateway::handle_link_loss() {
  has_lost_link_ = true;
  is_link_new_ = true;
  for (auto& [connection, session] : sessions_) {
    if (session.is_server) connections_.close_connection(connection);
    session.sent_request_id = 0;
    for (auto& [request_id, request] : session.requests) request.is_urgent = false;
  }
}

// Clients wait through an ordinary election. After a longer silence, this coordinator may be
// partitioned from a leader that the others reach.
void Gateway::refuse_session_without_leader(ConnectionId connection, const Session& session) {
  if (!link_.is_leader_lost() || refusal_budget_ == 0 ||
      runtime_.get_time() < session.min_refusal_time)
    return;
  --refusal_budget_;
  if (session.is_server) connections_.close_connection(connection);
  for (const auto& [request_id, request] : session.requests) {
    connections_.send_response({connection, request_id}, Status(ErrorCode::kNotLeader, ""));
  }
  runtime_.get_metrics().increment("leaderless_sessions_total");
  handle_close(connection);
}

// What clients sent before or during a long stall of this process they have since repeated
// elsewhere. Relaying it now could undo their later requests.
void Gateway::close_sessions_after_stall() {
  if (runtime_.get_time() - tick_time_ < timeouts_.max_gateway_stall) return;
  tick_time_ = runtime_.get_time();
  for (const auto& [connection, session] : sessions_) connections_.close_connection(connection);
}

void Gateway::handle_tick() {
  close_sessions_after_stall();
  tick_time_ = runtime_.get_time();
  link_.handle_tick();
  refusal_budget_ = settings_.heartbeat_interval / kRefusalSpacing;
  for (auto next = sessions_.begin(); link_.is_leader_lost() && next != sessions_.end();) {
    const auto& [connection, session] = *next++;
    refuse_session_without_leader(connection, session);
  }
  runtime_.get_metrics().set_gauge("client_sessions", static_cast<double>(sessions_.size()));
  tick_timer_ = runtime_.start_timer(settings_.heartbeat_interval, [this] { handle_tick(); });
}

}  // namespace epochstore::coordinator
