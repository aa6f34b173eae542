#include "server/replication_service.h"

#include "server/salvager.h"
#include "server/transfer_requests.h"

namespace epochstore::server {
namespace {

constexpr size_t kMaxOpenTransferCount = 64;

Status make_unknown_transfer_error(uint64_t transfer_id) {
  return make_error(ErrorCode::kUnavailable, "transfer {} is not open", transfer_id);
}

}  // namespace

Result<std::unique_ptr<storage::Export>> ReplicationService::open_export(
    const wire::OpenTransferRequest& request) {
  const ReplicaId replica{ContainerId(request.container()), GroupId(request.group())};
  if (const auto& epochs = request.salvage_epochs(); !epochs.empty()) {
    return open_salvage_stream(context_, replica, {epochs.begin(), epochs.end()});
  }
  // A damaged replica qualifies: its export fails if it touches the damage.
  const storage::ReplicaState state = context_.store.get_replica_state(replica);
  if (!context_.cluster.is_assigned(replica) ||
      state.installed_through < request.min_through_epoch() ||
      state.installed_through <= request.after_epoch()) {
    return make_error(ErrorCode::kUnavailable,
                      "server {} is not complete through epoch {} in group {} of container {}",
                      context_.id, request.min_through_epoch(), replica.group, replica.container);
  }
  return context_.store.open_export(replica, request.after_epoch());
}

Result<Reply> ReplicationService::handle_open_transfer(const InboundConnection& connection,
                                                       const wire::OpenTransferRequest& request) {
  if (transfers_.size() >= kMaxOpenTransferCount) {
    return make_error(ErrorCode::kUnavailable, "server {} has {} open transfers", context_.id,
                      transfers_.size());
  }
  auto source = open_export(request);
  RETURN_IF_ERROR(source);

  auto transfer = std::make_shared<Transfer>(context_.runtime);
  transfer->source = *std::move(source);
  transfer->connection_id = connection.id;
  transfer->last_request_time = context_.runtime.get_time();
  // Random, so that a target which reconnects after this server restarted cannot continue
  // another transfer under the same id.
  const uint64_t transfer_id = context_.runtime.generate_random();
  transfers_[transfer_id] = transfer;

  const storage::TransferRange range = transfer->source->get_range();
  Reply reply;
  wire::OpenTransferResponse& response = *reply.message.mutable_open_transfer_response();
  response.set_transfer_id(transfer_id);
  response.set_after_epoch(range.after_epoch);
  response.set_through_epoch(range.through_epoch);
  response.set_tombstone_horizon(range.tombstone_horizon);
  response.set_log_index(context_.cluster.get_log_index());
  response.set_estimated_bytes(transfer->source->get_estimated_bytes());
  return reply;
}

Task<Result<Reply>> ReplicationService::handle_read_transfer(
    const InboundConnection& connection, const wire::ReadTransferRequest& request) {
  const uint64_t id = request.transfer_id();
  const auto found = transfers_.find(id);
  if (found == transfers_.end() || found->second->connection_id != connection.id) {
    co_return make_unknown_transfer_error(id);
  }
  Reply reply;
  wire::ReadTransferResponse& response = *reply.message.mutable_read_transfer_response();
  if (request.is_cancelled()) {
    transfers_.erase(found);
    co_return reply;
  }

  const std::shared_ptr<Transfer> transfer = found->second;
  transfer->last_request_time = context_.runtime.get_time();
  if (request.part_index() == kKeepAlivePartIndex) co_return reply;
  const auto lock = co_await transfer->mutex.acquire_permit();
  const auto permit = co_await transfer_reads_.acquire_permit();
  if (!transfers_.contains(id)) co_return make_unknown_transfer_error(id);
  if (request.part_index() != transfer->next_part_index) {
    co_return make_error(ErrorCode::kInvalidArgument, "part_index is {}; expected {}",
                         request.part_index(), transfer->next_part_index);
  }
  ++transfer->next_part_index;
  const size_t max_bytes = request.max_bytes() != 0 ? request.max_bytes() : SIZE_MAX;
  Result<Buffer> part =
      co_await transfer->source->read_part(std::min(max_bytes, context_.limits.part_bytes));
  if (!part.is_ok() || part->empty()) transfers_.erase(id);
  CO_RETURN_IF_ERROR(part);
  response.set_is_last(part->empty());
  if (!part->empty()) reply.payload.push_back(*std::move(part));
  co_return reply;
}

Result<Reply> ReplicationService::handle_list_losses(const wire::ListLossesRequest& request) const {
  Reply reply;
  wire::LossList& list = *reply.message.mutable_loss_list();
  for (const auto& [replica, missing] : context_.missing_data) {
    if (replica.container.value == request.container() && missing.awaited_servers.empty()) {
      *list.add_reports() = missing.report;
    }
  }
  return reply;
}

Result<Reply> ReplicationService::handle_accept_loss(const wire::AcceptLossRequest& request) {
  for (const std::string& object : request.objects()) {
    if (object.size() == sizeof(ObjectId)) continue;
    return make_error(ErrorCode::kInvalidArgument, "an object id has {} bytes; expected {}",
                      object.size(), sizeof(ObjectId));
  }
  const auto found =
      context_.missing_data.find({ContainerId(request.container()), GroupId(request.group())});
  if (found == context_.missing_data.end() || !found->second.awaited_servers.empty() ||
      found->second.report.fingerprint() != request.fingerprint()) {
    return make_error(ErrorCode::kConflict, "server {} no longer reports this loss in group {}",
                      context_.id, request.group());
  }
  context_.runtime.log(LogLevel::kWarning,
                       "an operator accepted the loss in group {} of container {}", request.group(),
                       request.container());
  found->second.acceptance = request;
  Reply reply;
  reply.message.mutable_empty();
  return reply;
}

void ReplicationService::remove_connection(uint64_t connection_id) {
  std::erase_if(transfers_,
                [&](const auto& entry) { return entry.second->connection_id == connection_id; });
}

void ReplicationService::expire_transfers() {
  const Time cutoff = context_.runtime.get_time() - context_.limits.peer_timeout;
  const size_t expired_count = std::erase_if(
      transfers_, [&](const auto& entry) { return entry.second->last_request_time <= cutoff; });
  if (expired_count != 0) context_.increment_metric("expired_transfers_total", expired_count);
}

}  // namespace epochstore::server
