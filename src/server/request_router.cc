#include "server/request_router.h"

namespace epochstore::server {
namespace {

// Approximates the coroutine frames of a waiting request.
constexpr size_t kRequestOverheadBytes = 2048;
// Above what a client that respects credit can have outstanding.
constexpr size_t kMaxBacklogBytes = kMaxFramePayloadBytes;
constexpr size_t kMaxQueuedDenialCount = 256;  // While there is no leader.

}  // namespace

Status RequestRouter::start_listening(const std::string& address) {
  auto listener = context_.runtime.get_network().listen(
      address,
      [this](std::unique_ptr<Connection> transport) { accept_connection(std::move(transport)); });
  RETURN_IF_ERROR(listener);
  listener_ = *std::move(listener);
  return {};
}

void RequestRouter::stop_listening() {
  listener_.reset();
  while (!connections_.empty()) close_connection(connections_.begin()->first);
}

void RequestRouter::handle_tick() {
  writes_.handle_tick();
  replication_.expire_transfers();
}

void RequestRouter::accept_connection(std::unique_ptr<Connection> transport) {
  const uint64_t id = next_connection_id_++;
  auto connection = std::make_shared<InboundConnection>(context_, id, transport->get_principal());
  transport->set_payload_decoder(WriteService::decode_payload);
  Channel::Handlers handlers;
  handlers.on_message = [this, id](Envelope request) {
    // The only one-way message reports a writer's retransmissions.
    if (request.message.request_id() == 0) {
      wire::Message write;
      write.mutable_write();
      if (context_.cluster
              .check_request(connections_.at(id)->principal, write,
                             context_.runtime.get_unix_milliseconds())
              .is_ok()) {
        writes_.record_retransmissions(id, request.message.retransmitted_bytes());
      }
      return;
    }
    tasks_.spawn(serve_request(connections_.at(id), std::move(request)));
  };
  handlers.on_close = [this, id](const Status& /*reason*/) { close_connection(id); };
  connection->channel = std::make_unique<Channel>(
      context_.runtime, std::move(transport), context_.settings, std::move(handlers), &ping_pacer_);
  connection->channel->set_node_index(context_.id.value);
  connection->channel->set_busy_check([this, id] { return is_busy(*connections_.at(id)); });
  connections_[id] = std::move(connection);
}

bool RequestRouter::is_busy(const InboundConnection& connection) const {
  return connection.backlog_bytes != 0 || connection.channel->get_queued_bytes() != 0 ||
         writes_.expects_frame(connection.id) || replication_.has_transfer(connection.id);
}

void RequestRouter::close_connection(uint64_t connection_id) {
  connections_.extract(connection_id).mapped()->channel.reset();
  writes_.remove_connection(connection_id);
  replication_.remove_connection(connection_id);
}

Task<> RequestRouter::serve_request(std::shared_ptr<InboundConnection> connection,
                                    Envelope request) {
  const uint64_t request_id = request.message.request_id();
  if (connection->backlog_bytes > kMaxBacklogBytes) {
    context_.increment_metric("backlog_refusals_total");
    connection->channel->respond_with_error(
        request_id, make_error(ErrorCode::kUnavailable,
                               "the connection has {} bytes of requests waiting; the limit is {}",
                               connection->backlog_bytes, kMaxBacklogBytes));
    co_return;
  }
  const size_t request_bytes =
      kRequestOverheadBytes + request.message.ByteSizeLong() + request.payload.size();
  connection->backlog_bytes += request_bytes;
  Result<Reply> reply = co_await execute_request(*connection, request);
  connection->backlog_bytes -= request_bytes;
  if (!reply.is_ok()) record_denial(connection->principal, request.message, reply.status());

  if (connection->is_closed()) co_return;
  if (reply.is_ok()) {
    connection->channel->respond(request_id, std::move(reply->message), std::move(reply->payload));
  } else {
    connection->channel->respond_with_error(request_id, reply.status());
  }
}

Task<Result<Reply>> RequestRouter::execute_request(InboundConnection& connection,
                                                   Envelope& request) {
  const wire::Message& message = request.message;
  // Before the first directive, memberships, decisions and revocations are all unknown.
  if (!context_.cluster.is_synchronized() && !message.has_get_node_status() &&
      !message.has_get_inventory() && !message.has_revoke_credential()) {
    if (!co_await context_.wait_until([this] { return context_.cluster.is_synchronized(); },
                                      context_.settings.suspect_timeout)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "server {} has not synchronized with the coordinator", context_.id);
    }
    if (connection.is_closed()) co_return make_closed_error();
  }
  CO_RETURN_IF_ERROR(context_.cluster.check_request(connection.principal, message,
                                                    context_.runtime.get_unix_milliseconds()));

  switch (message.body_case()) {
    case wire::Message::kWrite:
      co_return co_await writes_.handle_write(connection, request);
    case wire::Message::kWriteCredit:
      co_return co_await writes_.handle_credit(connection, message.write_credit());
    case wire::Message::kRead:
      co_return co_await reads_.handle_read(connection, message.read(), message.request_id());
    case wire::Message::kList:
      co_return co_await reads_.handle_list(connection, message.list());
    case wire::Message::kVerify:
      co_return co_await reads_.handle_verify(connection, message.verify());
    case wire::Message::kReadFragments:
      co_return co_await fragments_.handle_read(connection, message.read_fragments());
    case wire::Message::kCountBatches:
      co_return replication_.handle_count_batches(message.count_batches());
    case wire::Message::kOpenTransfer:
      co_return co_await replication_.handle_open_transfer(connection, message.open_transfer());
    case wire::Message::kReadTransfer:
      co_return co_await replication_.handle_read_transfer(connection, message.read_transfer());
    case wire::Message::kGetInventory: {
      Reply reply;
      *reply.message.mutable_inventory() =
          context_.recorder.build_inventory(message.get_inventory());
      co_return reply;
    }
    case wire::Message::kListLosses:
      co_return replication_.handle_list_losses(message.list_losses());
    case wire::Message::kAcceptLoss:
      co_return replication_.handle_accept_loss(message.accept_loss());
    case wire::Message::kRevokeCredential: {
      context_.cluster.revoke_credential(message.revoke_credential().credential());
      Reply reply;
      reply.message.mutable_empty();
      co_return reply;
    }
    case wire::Message::kGetNodeStatus: {
      Reply reply;
      *reply.message.mutable_node_status() = get_node_status_();
      co_return reply;
    }
    default:
      co_return make_error(ErrorCode::kInvalidArgument,
                           "a storage server does not serve message type {}",
                           static_cast<int>(message.body_case()));
  }
}

void RequestRouter::record_denial(const Principal& principal, const wire::Message& request,
                                  const Status& error) {
  if (error.code() != ErrorCode::kPermissionDenied) return;
  context_.increment_metric("denied_requests_total");
  wire::AuditRecord record =
      make_audit_record(principal, request.body_case(), context_.runtime.get_unix_milliseconds());
  record.set_denial(error.message());
  denial_limiter_.add_denial(std::move(record));
}

void RequestRouter::queue_denial(wire::AuditRecord record) {
  if (denials_.size() < kMaxQueuedDenialCount) denials_.push_back(std::move(record));
}

}  // namespace epochstore::server
