#include "server/write_service.h"

#include <algorithm>

namespace epochstore::server {

Task<Result<Reply>> WriteService::handle_write(InboundConnection& connection,
                                               const wire::WriteRequest& request, Buffer payload) {
  const bool had_credit = store_credit_.consume_credit(connection.id, payload.size());
  relay_credit_.consume_credit(connection.id, payload.size());
  Reply reply;
  wire::WriteResponse& response = *reply.message.mutable_write_response();
  const auto batches = append_batches(connection.principal, request, payload, response);
  store_credit_.admit_waiters();  // Refused and duplicate batches occupy no buffer.
  if (batches.is_ok() && !request.relays().empty()) {
    relaying_bytes_ += payload.size();
    co_await relay_.relay_batches(request, *batches, response);
    relaying_bytes_ -= payload.size();
  }
  relay_credit_.admit_waiters();
  CO_RETURN_IF_ERROR(batches);

  // A delayed acknowledgement is the only backpressure on writes without credit.
  if (connection.is_closed() || (!had_credit && store_credit_.is_congested() &&
                                 !co_await store_credit_.acquire_credit(connection, 0, 0))) {
    co_return make_closed_error();
  }
  response.set_map_version(context_.cluster.get_map().version());
  writer_connections_.insert(connection.id);
  response.set_max_uncredited_bytes(static_cast<uint32_t>(std::min(
      kUncreditedWriteBytes, context_.inbound_window.get_bytes() / writer_connections_.size())));
  co_return reply;
}

Task<Result<Reply>> WriteService::handle_credit(InboundConnection& connection,
                                                const wire::WriteCreditRequest& request) {
  if (request.byte_count() > kMaxFramePayloadBytes) {
    co_return make_error(ErrorCode::kLimitExceeded, "credit byte_count is {}; the limit is {}",
                         request.byte_count(), kMaxFramePayloadBytes);
  }
  if (request.min_byte_count() > request.byte_count()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "credit min_byte_count {} exceeds byte_count {}", request.min_byte_count(),
                         request.byte_count());
  }
  writer_connections_.insert(connection.id);
  for (WriteCredit* const credit : {&store_credit_, &relay_credit_}) {
    credit->return_credit(connection.id, request.returned_byte_count());
    credit->admit_waiters();
  }
  std::optional<size_t> byte_count = 0;
  if (request.byte_count() != 0) byte_count = co_await acquire_credit(connection, request);
  if (!byte_count) co_return make_closed_error();
  Reply reply;
  reply.message.mutable_write_credit_response()->set_byte_count(*byte_count);
  co_return reply;
}

// Writers that were cut off while they waited would each hold the budget until their grant expires,
// so a silent one queues again once it is heard.
Task<std::optional<size_t>> WriteService::acquire_credit(const InboundConnection& connection,
                                                         const wire::WriteCreditRequest& request) {
  const size_t max_bytes = request.byte_count();
  const size_t min_bytes = request.min_byte_count() != 0 ? request.min_byte_count() : max_bytes;
  const auto is_responsive_or_closed = [&] {
    return connection.is_closed() ||
           connection.channel->get_caller_silence() < context_.settings.suspect_timeout;
  };
  while (!connection.is_closed()) {
    if (request.may_relay() &&
        !co_await relay_credit_.acquire_credit(connection, max_bytes, max_bytes)) {
      break;
    }
    const auto byte_count = co_await store_credit_.acquire_credit(connection, min_bytes, max_bytes);
    if (!byte_count) break;
    if (request.may_relay()) relay_credit_.return_credit(connection.id, max_bytes - *byte_count);
    if (is_responsive_or_closed()) co_return byte_count;
    context_.increment_metric("write_credit_deferrals_total");
    store_credit_.return_credit(connection.id, *byte_count);
    relay_credit_.return_credit(connection.id, *byte_count);
    while (!is_responsive_or_closed()) co_await context_.state_changed.wait();
  }
  co_return std::nullopt;
}

void WriteService::expire_credit() {
  store_credit_.expire_grants();
  relay_credit_.expire_grants();
}

void WriteService::remove_connection(uint64_t connection_id) {
  store_credit_.remove_connection(connection_id);
  relay_credit_.remove_connection(connection_id);
  writer_connections_.erase(connection_id);
}

wire::InboundLoad WriteService::describe_load(uint64_t peer_bytes) const {
  constexpr std::chrono::microseconds kMicrosecond(1);
  wire::InboundLoad load;
  load.set_time_us(context_.runtime.get_time().time_since_epoch() / kMicrosecond);
  load.set_byte_count(context_.client_write_bytes + peer_bytes);
  load.set_batch_count(batch_count_);
  load.set_backlog_time_us(store_credit_.get_backlog_time() / kMicrosecond);
  return load;
}

Result<std::vector<Batch>> WriteService::append_batches(const Principal& principal,
                                                        const wire::WriteRequest& request,
                                                        const Buffer& payload,
                                                        wire::WriteResponse& response) {
  Result<std::vector<Batch>> batches = decode_batches(payload);
  if (!batches.is_ok()) {
    context_.increment_metric("corrupt_writes_total");
    return batches.status();
  }
  RETURN_IF_ERROR(WriteRelay::validate_relays(request, batches->size()));
  context_.client_write_bytes += payload.size();
  batch_count_ += batches->size();
  context_.increment_metric("client_write_bytes_total", payload.size());

  for (uint32_t index = 0; index < batches->size(); ++index) {
    const Status status = append_batch(principal, (*batches)[index]);
    if (status.is_ok()) continue;
    context_.increment_metric("refused_batches_total");
    auto& refusal = *response.add_refusals();
    refusal.set_batch_index(index);
    *refusal.mutable_error() = encode_error(status);
  }
  return batches;
}

Status WriteService::append_batch(const Principal& principal, const Batch& batch) {
  const BatchHeader& header = batch.header;
  const ClusterState& cluster = context_.cluster;
  RETURN_IF_ERROR(check_container_access(principal, header.container));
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
