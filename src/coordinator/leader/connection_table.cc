#include "coordinator/leader/connection_table.h"

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMaxQueuedResponseBytes = 2 * kMaxFrameHeaderBytes;

}  // namespace

void ConnectionTable::add_connection(std::unique_ptr<Connection> connection) {
  const ConnectionId id = next_id_++;
  const Principal principal = connection->get_principal();
  Channel::Handlers handlers{.on_message =
                                 [this, id, principal](Envelope envelope) {
                                   const Requester requester{id, envelope.message.request_id(),
                                                             principal};
                                   handlers_.on_message(requester, std::move(envelope.message));
                                 },
                             .on_close =
                                 [this, id](const Status& /*reason*/) {
                                   handlers_.on_close(id);
                                   channels_.erase(id);
                                 }};
  channels_[id] = std::make_unique<Channel>(runtime_, std::move(connection), settings_,
                                            std::move(handlers), &ping_pacer_);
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

void ConnectionTable::send_response(const Requester& requester, Result<wire::Message> response) {
  Channel* channel = find_channel(requester.connection);
  if (!channel) return;
  if (channel->get_queued_bytes() > kMaxQueuedResponseBytes) {
    runtime_.get_metrics().increment("overloaded_connections_total");
    close_connection(requester.connection);
  } else if (response.is_ok()) {
    channel->respond(requester.request_id, *std::move(response));
  } else {
    channel->respond_with_error(requester.request_id, response.status());
  }
}

void ConnectionTable::close_connection(ConnectionId id) {
  if (Channel* channel = find_channel(id)) {
    channel->close({ErrorCode::kUnavailable, "the coordinator closed the connection"});
  }
}

void ConnectionTable::close_connections_of(uint64_t credential) {
  for (const auto& [id, channel] : channels_) {
    const Principal& principal = channel->get_principal();
    if (principal.access != Access::kCluster && principal.credential_id == credential) {
      close_connection(id);
    }
  }
}

}  // namespace epochstore::coordinator
