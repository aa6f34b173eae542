#include "server/write/write_service.h"

#include <algorithm>

#include "protocol/group_layout.h"

namespace epochstore::server {

Task<Result<Reply>> WriteService::handle_write(InboundConnection& connection, Envelope& frame) {
  const wire::WriteRequest& request = frame.message.write();
  const Result<bool> had_credit = credit_.record_frame(connection.id, frame);
  CO_RETURN_IF_ERROR(had_credit);
  // Counting only whole writes would give large records bursts of many times the link's rate.
  context_.client_write_bytes += frame.payload.size();
  Result<std::optional<Buffer>> payload = std::optional(std::move(frame.payload));
  if (request.write_bytes() != 0) payload = credit_.add_piece(connection.id, request, **payload);
  CO_RETURN_IF_ERROR(payload);

  Reply reply;
  wire::WriteResponse& response = *reply.message.mutable_write_response();
  if (*payload) {
    const auto batches = append_batches(connection.principal, frame, **payload, response);
    context_.update_inbound_limits();
    CO_RETURN_IF_ERROR(batches);
    if (!request.relays().empty()) co_await relay_.relay_batches(request, *batches, response);
  }
  // A delayed acknowledgement is the only backpressure on writes without credit.
  if (!*had_credit && !connection.is_closed()) co_await credit_.wait_for_disk(connection.id);
  // `credit_` would register a closed connection as a sender again, and never remove it.
  if (connection.is_closed()) co_return make_closed_error();
  response.set_map_version(context_.cluster.get_map().version());
  response.set_max_uncredited_bytes(static_cast<uint32_t>(credit_.get_max_uncredited_bytes()));
  reply.message.set_ping_delay_ms(
      static_cast<uint32_t>(credit_.get_ping_delay(connection.id) / std::chrono::milliseconds(1)));
  co_return reply;
}

Task<Result<Reply>> WriteService::handle_credit(InboundConnection& connection,
                                                const wire::WriteCreditRequest& request) {
  if (std::max(request.byte_count(), request.write_bytes()) > kMaxFramePayloadBytes) {
    co_return make_error(ErrorCode::kLimitExceeded,
                         "credit byte_count is {} and write_bytes is {}; the limit is {}",
                         request.byte_count(), request.write_bytes(), kMaxFramePayloadBytes);
  }
  if (request.returned_grant_id() != 0)
    credit_.return_grant(connection.id, request.returned_grant_id());
  Reply reply;
  wire::WriteCreditResponse& response = *reply.message.mutable_write_credit_response();
  if (request.byte_count() == 0) co_return reply;
  auto grant = co_await credit_.grant_credit(connection.id, request);
  CO_RETURN_IF_ERROR(grant);
  response = *std::move(grant);
  co_return reply;
}

wire::InboundLoad WriteService::describe_load() const {
  constexpr std::chrono::microseconds kMicrosecond(1);
  wire::InboundLoad load;
  load.set_time_us(context_.runtime.get_time().time_since_epoch() / kMicrosecond);
  load.set_byte_count(context_.client_write_bytes + context_.fetched_bytes +
                      context_.fragment_bytes);
  load.set_batch_count(batch_count_);
  load.set_backlog_time_us(context_.inbound_link.get_backlog_time() / kMicrosecond);
  return load;
}

Result<std::vector<Batch>> WriteService::append_batches(const Principal& principal, Envelope& frame,
                                                        const Buffer& payload,
                                                        wire::WriteResponse& response) {
  const wire::WriteRequest& request = frame.message.write();
  // The thread that received a piece has not seen the whole payload.
  const bool is_decoded = frame.decoded_payload.has_value() && request.write_bytes() == 0;
  auto batches = std::any_cast<Result<std::vector<Batch>>>(
      is_decoded ? std::move(frame.decoded_payload) : decode_payload(payload));
  if (!batches.is_ok()) {
    context_.increment_metric("corrupt_writes_total");
    return batches.status();
  }
  RETURN_IF_ERROR(WriteRelay::validate_relays(request, batches->size()));
  batch_count_ += batches->size();
  context_.increment_metric("client_write_bytes_total", payload.size());

  for (uint32_t index = 0; index < batches->size(); ++index) {
    const bool is_forwarded = batches->size() - index <= request.forwarded_batch_count();
    const Status status = append_batch(principal, (*batches)[index], is_forwarded);
    if (status.is_ok()) continue;
    context_.increment_metric("refused_batches_total");
    auto& refusal = *response.add_refusals();
    refusal.set_batch_index(index);
    *refusal.mutable_error() = encode_error(status);
  }
  return batches;
}

// All slots have the same digest, so the seal would not notice the fragments of another one. They
// arrive if this server has rejoined the group in another slot, and either side's map is outdated.
// The code differs if either side still has a layout that a majority restart has lost.
Status WriteService::check_slot(const Batch& batch) const {
  if (!batch.is_coded()) return {};
  const wire::ClusterMap& map = context_.cluster.get_map();
  const GroupId group = batch.header.group;
  if (const uint32_t data_count = get_layout(map, group).data_count;
      batch.data_count != data_count) {
    return make_error(ErrorCode::kUnavailable, "the batch has the code {}, but group {} has {}",
                      format_code(batch.data_count), group, format_code(data_count));
  }
  const uint32_t slot = context_.cluster.find_slot(group).value();
  if (batch.slot == slot) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "the batch is for slot {} of group {}, but server {} has slot {} at map version {}",
      batch.slot, group, context_.id, slot, map.version());
}

Status WriteService::append_batch(const Principal& principal, const Batch& batch,
                                  bool is_forwarded) {
  const BatchHeader& header = batch.header;
  const ClusterState& cluster = context_.cluster;
  RETURN_IF_ERROR(cluster.check_container_access(principal, header.container));
  if (cluster.is_deleted(header.container)) {
    return make_error(ErrorCode::kNotFound, "container {} does not exist", header.container);
  }
  // A container or epoch that is not yet known is accepted: the directive may be in transit.
  const ContainerState* container = cluster.find_container(header.container);
  if (container != nullptr && header.epoch <= container->highest_committed_epoch) {
    return make_error(ErrorCode::kEpochClosed, "epoch {} is closed: highest_committed_epoch is {}",
                      header.epoch, container->highest_committed_epoch);
  }
  if (container != nullptr && container->is_aborted(header.epoch)) {
    return make_error(ErrorCode::kEpochAborted, "epoch {} was aborted", header.epoch);
  }
  if (!cluster.is_member(header.group)) {
    return make_error(ErrorCode::kUnavailable, "server {} is not in group {} at map version {}",
                      context_.id, header.group, cluster.get_map().version());
  }
  if (is_forwarded) return {};
  RETURN_IF_ERROR(check_slot(batch));
  if (container != nullptr && container->seals.contains(header.epoch)) {
    if (context_.store.has_batch(header)) return {};
    return make_error(ErrorCode::kEpochClosed, "epoch {} is sealed", header.epoch);
  }

  Status status = context_.store.append_batch(batch);
  const bool expects_space =
      status.code() == ErrorCode::kNoSpace && context_.store.get_usage().has_background_work &&
      space_wait_.should_retry(header.container, header.epoch, context_.runtime.get_time());
  if (status.code() == ErrorCode::kIoError || expects_space) {
    return {ErrorCode::kUnavailable, status.message()};
  }
  return status;
}

}  // namespace epochstore::server
