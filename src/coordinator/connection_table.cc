#include "coordinator/connection_table.h"

#include "common/error.h"
#include "common/lookup.h"
#include "common/version.h"
#include "protocol/audit.h"
#include "protocol/rpc/target_index.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMaxQueuedResponseBytes = 2 * kMaxFrameHeaderBytes;
constexpr size_t kMaxRequestBytes = size_t{16} << 20;

std::string encode_response(const Result<wire::Message>& response) {
  Status error = response.status();
  if (response.is_ok()) {
    std::string encoded = response->SerializeAsString();
    if (encoded.size() <= ResponseBatcher::kMaxMessageBytes) return encoded;
    error = make_error(ErrorCode::kLimitExceeded, "the response has {} bytes, and the limit is {}",
                       encoded.size(), ResponseBatcher::kMaxMessageBytes);
  }
  wire::Message message;
  *message.mutable_error() = encode_error(error);
  return message.SerializeAsString();
}

}  // namespace

Status check_request_size(const wire::Message& request) {
  const size_t byte_count = request.ByteSizeLong();
  if (byte_count <= kMaxRequestBytes) return {};
  return make_error(ErrorCode::kLimitExceeded, "the request has {} bytes, and the limit is {}",
                    byte_count, kMaxRequestBytes);
}

void ConnectionTable::add_connection(std::unique_ptr<Connection> connection) {
  const ConnectionId id = next_id_++;
  const Principal principal = connection->get_principal();
  Channel::Handlers handlers{
      .on_message =
          [this, id, principal](Envelope envelope) {
            const Requester requester{id, envelope.message.request_id(), principal};
            handlers_.on_message(requester, std::move(envelope.message));
          },
      .on_close = [this, id](const Status& /*reason*/) { handle_close(id); }};
  channels_[id] = std::make_unique<Channel>(runtime_, std::move(connection), settings_,
                                            std::move(handlers), &ping_pacer_);
  channels_[id]->set_node_index(make_coordinator_target(own_index_));
  if (announcement_) channels_[id]->send(*announcement_);
}

void ConnectionTable::set_announcement(wire::Message message) {
  for (const auto& [id, channel] : channels_) channel->send(message);
  announcement_ = std::move(message);
}

Channel* ConnectionTable::find_channel(ConnectionId id) const {
  const auto* channel = find_or_null(channels_, id);
  return channel && !(*channel)->is_closed() ? channel->get() : nullptr;
}

void ConnectionTable::handle_close(ConnectionId id) {
  if (const auto link = relay_links_.extract(id)) {
    if (!link.mapped().connections.empty())
      relay_recovery_time_ = runtime_.get_time() + settings_.suspect_timeout;
    for (const auto& [gateway_id, connection] : link.mapped().connections)
      erase_relayed_connection(connection);
  }
  handlers_.on_close(id);
  channels_.erase(id);
}

void ConnectionTable::receive_relayed_messages(ConnectionId link_id,
                                               const wire::RelayRequests& batch) {
  Channel* const channel = find_channel(link_id);
  if (!channel) return;
  RelayLink& link = relay_links_.try_emplace(link_id, runtime_, *channel).first->second;
  if (batch.sequence() <= link.received_sequence) return;
  link.received_sequence = batch.sequence();
  for (const wire::RelayRequests::Entry& entry : batch.entries()) {
    if (!entry.is_closed()) {
      receive_relayed_message(link, entry);
    } else if (const auto connection = link.connections.extract(entry.connection())) {
      erase_relayed_connection(connection.mapped());
    }
  }
}

void ConnectionTable::receive_relayed_message(RelayLink& link,
                                              const wire::RelayRequests::Entry& entry) {
  ConnectionId& id = link.connections[entry.connection()];
  if (id == 0) id = next_id_++;
  const auto access =
      static_cast<Access>(std::min(entry.access(), static_cast<uint32_t>(Access::kMonitor)));
  const Principal principal{access, ContainerId(entry.container()), entry.credential(),
                            entry.protocol_version(), decode_address(entry.peer_address())};
  relayed_connections_.try_emplace(id, &link, entry.connection(), principal);
  wire::Message message;
  if (!message.ParseFromString(entry.message())) close_connection(id);
  if (!is_open(id)) return;
  const Requester requester{id, message.request_id(), principal};
  handlers_.on_relayed_message(requester, std::move(message));
}

void ConnectionTable::erase_relayed_connection(ConnectionId id) {
  relayed_connections_.erase(id);
  handlers_.on_close(id);
}

void ConnectionTable::close_relay_links() {
  for (const auto& [id, link] : relay_links_) close_connection(id);
}

bool ConnectionTable::is_relay_interrupted() const {
  return runtime_.get_time() < relay_recovery_time_ ||
         std::ranges::any_of(
             relay_links_,
             [this](const auto& entry) {
               const RelayLink& link = entry.second;
               const Duration silence = link.channel.get_caller_silence();
               return !link.connections.empty() && silence > timeouts_.isolation &&
                      silence < timeouts_.max_relay_interruption;
             });
}

uint32_t ConnectionTable::count_previous_version_connections() const {
  return static_cast<uint32_t>(std::ranges::count_if(channels_, [](const auto& entry) {
    return entry.second->get_principal().protocol_version + 1 == get_formats().protocol_version;
  }));
}

Channel* ConnectionTable::find_transport(ConnectionId id) const {
  const RelayedConnection* relayed = find_or_null(relayed_connections_, id);
  if (!relayed) return find_channel(id);
  return relayed->is_closed || relayed->link->channel.is_closed() ? nullptr
                                                                  : &relayed->link->channel;
}

size_t ConnectionTable::get_queued_bytes(ConnectionId id) const {
  const Channel* channel = find_transport(id);
  return channel ? channel->get_queued_bytes() : 0;
}

void ConnectionTable::send_responses(std::span<const Requester> requesters,
                                     const Result<wire::Message>& response) {
  std::string encoded = encode_response(response);
  if (handlers_.get_log_position && response.is_ok()) {
    wire::Message suffix;
    *suffix.mutable_log_position() = handlers_.get_log_position();
    suffix.AppendToString(&encoded);  // A parser merges concatenated messages.
  }
  for (const Requester& requester : requesters) {
    if (requester.request_id != 0)
      send_encoded(requester.connection, requester.request_id, encoded);
  }
}

void ConnectionTable::send_encoded(ConnectionId id, uint64_t request_id,
                                   const std::string& message) {
  send_pages(id, request_id, {&message, 1});
}

void ConnectionTable::send_pages(ConnectionId id, uint64_t request_id,
                                 std::span<const std::string> pages) {
  Channel* const channel = find_transport(id);
  if (!channel) return;
  // A gateway awaits few acknowledgements, which can queue behind the pages of one directive.
  if (channel->get_queued_bytes() > kMaxQueuedResponseBytes && !relay_links_.contains(id)) {
    close_overloaded_connection(id);
    return;
  }
  for (const std::string& page : pages) {
    const uint64_t page_request_id = &page == &pages.back() ? request_id : 0;
    if (const RelayedConnection* relayed = find_or_null(relayed_connections_, id)) {
      relayed->link->responses.add_message(relayed->gateway_id, page_request_id, page);
    } else {
      channel->send_encoded(page_request_id, page);
    }
  }
}

void ConnectionTable::close_connection(ConnectionId id) {
  if (RelayedConnection* relayed = find_or_null(relayed_connections_, id)) {
    if (!std::exchange(relayed->is_closed, true))
      relayed->link->responses.add_close(relayed->gateway_id);
  } else if (Channel* channel = find_channel(id)) {
    channel->close({ErrorCode::kUnavailable, "the coordinator closed the connection"});
  }
}

void ConnectionTable::close_overloaded_connection(ConnectionId id) {
  runtime_.get_metrics().increment("overloaded_connections_total");
  close_connection(id);
}

void ConnectionTable::close_connections_of(uint64_t credential) {
  const auto close_if_revoked = [&](ConnectionId id, const Principal& principal) {
    if (principal.access != Access::kCluster && principal.credential_id == credential) {
      close_connection(id);
    }
  };
  for (const auto& [id, channel] : channels_) close_if_revoked(id, channel->get_principal());
  for (const auto& [link_id, link] : relay_links_) {
    for (const auto& [gateway_id, id] : link.connections)
      close_if_revoked(id, relayed_connections_.at(id).principal);
  }
}

}  // namespace epochstore::coordinator
