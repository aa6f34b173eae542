#include "server/repair_service.h"

namespace epochstore::server {
namespace {

constexpr size_t kMaxOpenRepairCount = 128;

Status make_unknown_repair_error(uint64_t repair_id) {
  return make_error(ErrorCode::kUnavailable, "repair {} is not open", repair_id);
}

}  // namespace

Result<Reply> RepairService::handle_count_batches(const wire::CountBatchesRequest& request) const {
  const ReplicaId replica{ContainerId(request.container()), GroupId(request.group())};
  Reply reply;
  reply.message.mutable_count_batches_response()->set_batch_count(
      context_.store.count_batches(replica, request.epoch()));
  return reply;
}

Task<Result<Reply>> RepairService::handle_fetch_batches(const InboundConnection& connection,
                                                        const wire::FetchBatchesRequest& request) {
  const RepairKey key{connection.id, request.repair_id()};
  if (request.is_cancelled()) repairs_.erase(key);
  if (!repairs_.contains(key)) {
    if (request.is_cancelled() || request.part_index() != 0) {
      co_return make_unknown_repair_error(request.repair_id());
    }
    if (repairs_.size() >= kMaxOpenRepairCount) {
      co_return make_error(ErrorCode::kUnavailable, "server {} has {} open repairs", context_.id,
                           repairs_.size());
    }
    repairs_[key] = std::make_shared<Repair>(context_.runtime);
  }
  const std::shared_ptr<Repair> repair = repairs_.at(key);
  repair->last_request_time = context_.runtime.get_time();
  const auto lock = co_await repair->mutex.acquire_permit();
  if (repair->has_ended || !repairs_.contains(key)) {
    co_return make_unknown_repair_error(request.repair_id());
  }
  if (request.part_index() != repair->next_part_index) {
    co_return make_error(ErrorCode::kInvalidArgument, "part_index is {}; expected {}",
                         request.part_index(), repair->next_part_index);
  }
  ++repair->next_part_index;
  Result<Reply> reply = co_await read_part(*repair, request);
  repair->has_ended = !reply.is_ok() || reply->message.fetch_batches_response().is_last();
  if (repair->has_ended) repairs_.erase(key);
  co_return reply;
}

Task<Result<Reply>> RepairService::read_part(Repair& repair,
                                             const wire::FetchBatchesRequest& request) {
  if (request.max_bytes() == 0) co_return Status(ErrorCode::kInvalidArgument, "max_bytes is 0");
  if (!repair.source) {
    auto source = co_await context_.store.open_batch_export(
        {ContainerId(request.container()), GroupId(request.group())}, request.epoch());
    CO_RETURN_IF_ERROR(source);
    repair.source = *std::move(source);
  }
  for (const wire::BatchRange& range : request.present_ranges()) {
    if (range.first_sequence() > range.last_sequence()) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "first_sequence {} exceeds last_sequence {}", range.first_sequence(),
                           range.last_sequence());
    }
    repair.source->exclude_range(
        {{range.rank(), range.session(), range.first_sequence()}, range.last_sequence()});
  }
  Reply reply;
  if (!request.has_more_ranges()) {
    const auto permit = co_await reads_.acquire_permit();
    Result<BufferList> batches = co_await repair.source->read_part(
        std::min<size_t>(request.max_bytes(), context_.limits.part_bytes));
    CO_RETURN_IF_ERROR(batches);
    reply.payload = *std::move(batches);
  }
  reply.message.mutable_fetch_batches_response()->set_is_last(repair.source->is_finished());
  co_return reply;
}

void RepairService::remove_connection(uint64_t connection_id) {
  repairs_.erase(repairs_.lower_bound({connection_id, 0}),
                 repairs_.lower_bound({connection_id + 1, 0}));
}

void RepairService::expire_repairs() {
  const Time cutoff = context_.runtime.get_time() - context_.limits.peer_timeout;
  std::erase_if(repairs_,
                [&](const auto& entry) { return entry.second->last_request_time <= cutoff; });
}

}  // namespace epochstore::server
