#include "server/replication/replication_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "protocol/group_layout.h"
#include "server/replication/salvager.h"
#include "server/replication/transfer_requests.h"

namespace epochstore::server {
namespace {

constexpr size_t kMaxOpenStreamCount = 192;

TrafficClass get_traffic_class(const wire::ReadTransferRequest& request) {
  return request.is_urgent() ? TrafficClass::kUrgent : TrafficClass::kBackground;
}

// Returns the `slot` of a request, which only those for a coded group have.
template <typename Request>
Result<std::optional<uint32_t>> decode_slot(const ClusterState& cluster, const Request& request) {
  if (!request.has_slot()) return std::optional<uint32_t>();
  const GroupId group(request.group());
  if (group.value >= count_groups(cluster.get_map())) {
    return make_error(ErrorCode::kUnavailable, "the source's map lacks group {}", group);
  }
  const int slot_count = get_layout(cluster.get_map(), group).get_member_count();
  if (std::cmp_less(request.slot(), slot_count)) return std::optional(request.slot());
  return make_error(ErrorCode::kInvalidArgument, "slot {} is not below the {} slots of group {}",
                    request.slot(), slot_count, group);
}

Status select_batches(const ClusterState& cluster, const wire::BatchQuery::Selection& selection,
                      storage::BatchExport& batches) {
  if (selection.share_index() >= selection.share_count()) {
    return make_error(ErrorCode::kInvalidArgument, "share_index {} is not below share_count {}",
                      selection.share_index(), selection.share_count());
  }
  const Result<std::optional<uint32_t>> slot = decode_slot(cluster, selection);
  RETURN_IF_ERROR(slot);
  std::vector<storage::BatchRange> ranges;
  for (const wire::BatchRange& range : selection.present_ranges()) {
    if (range.first_sequence() > range.last_sequence()) {
      return make_error(ErrorCode::kInvalidArgument, "first_sequence {} exceeds last_sequence {}",
                        range.first_sequence(), range.last_sequence());
    }
    ranges.push_back(
        {{range.rank(), range.session(), range.first_sequence()}, range.last_sequence()});
  }
  batches.select_batches({selection.epoch(), GroupId(selection.group()), selection.share_index(),
                          selection.share_count(), *slot},
                         ranges);
  return {};
}

}  // namespace

// A whole record of a megabyte would block both links for so long that writers' grants run out.
Result<Reply> ReplicationService::Stream::take_response(const wire::ReadTransferRequest& request) {
  const size_t piece_bytes =
      std::max<size_t>(request.max_bytes(), LinkScheduler::kMinTransferBytes);
  // Pieces cost the target a copy, so a part that is only somewhat larger stays whole.
  if (!request.accepts_pieces() || !prepared_part->is_ok() ||
      get_total_size((*prepared_part)->payload) / 2 <= piece_bytes) {
    return *std::exchange(prepared_part, std::nullopt);
  }
  BufferList& payload = (*prepared_part)->payload;
  Reply piece{.payload = slice_buffers(payload, 0, piece_bytes)};
  piece.message.mutable_read_transfer_response()->set_has_more_pieces(true);
  payload = slice_buffers(payload, piece_bytes, SIZE_MAX);
  return piece;
}

Result<Reply> ReplicationService::handle_count_batches(
    const wire::CountBatchesRequest& request) const {
  Reply reply;
  wire::CountBatchesResponse& response = *reply.message.mutable_count_batches_response();
  const ReplicaId replica{ContainerId(request.container()), GroupId(request.group())};
  const storage::ReplicaState state = context_.store.get_replica_state(replica);
  response.set_durable_through(state.is_damaged ? 0 : state.durable_through);
  response.set_replica_bytes(context_.store.estimate_replica_bytes(replica));
  for (const EpochNumber epoch : request.epochs()) {
    const storage::BatchTotals totals = context_.store.measure_exportable_batches(replica, epoch);
    response.add_batch_counts(totals.batch_count);
    response.add_estimated_bytes(totals.estimated_bytes);
  }
  return reply;
}

Result<ReplicationService::Stream*> ReplicationService::add_stream(StreamKey key) {
  if (streams_.size() >= kMaxOpenStreamCount) {
    return make_error(ErrorCode::kUnavailable, "server {} has {} open transfers and batch streams",
                      context_.id, streams_.size());
  }
  return (streams_[key] = std::make_shared<Stream>(context_.runtime)).get();
}

Status ReplicationService::make_closed_stream_error(StreamKey key) const {
  if (streams_.contains(key) && streams_.at(key)->is_evicted()) {
    return make_error(ErrorCode::kSnapshotReleased,
                      "server {} needs the space of the released data that transfer {} has kept",
                      context_.id, key.second);
  }
  return make_error(ErrorCode::kUnavailable, "transfer {} is not open", key.second);
}

Result<std::unique_ptr<storage::Export>> ReplicationService::open_export(
    const wire::OpenTransferRequest& request) {
  const ReplicaId replica{ContainerId(request.container()), GroupId(request.group())};
  const Result<std::optional<uint32_t>> slot = decode_slot(context_.cluster, request);
  RETURN_IF_ERROR(slot);
  if (const auto& epochs = request.salvage_epochs(); !epochs.empty()) {
    return open_salvage_stream(context_, replica,
                               {.epochs = {epochs.begin(), epochs.end()},
                                .target_slot = *slot,
                                .omits_coded_keys = request.omits_coded_keys()});
  }
  RETURN_IF_ERROR(context_.freed_views.check_replica(replica));
  // A damaged replica qualifies: its export fails if it touches the damage.
  const storage::ReplicaState state = context_.store.get_replica_state(replica);
  if (!context_.cluster.is_assigned(replica) ||
      state.loss_count < context_.cluster.get_loss_count(replica) ||
      state.installed_through < request.min_through_epoch() ||
      state.installed_through <= request.after_epoch()) {
    return make_error(ErrorCode::kUnavailable,
                      "server {} is not complete through epoch {} in group {} of container {}",
                      context_.id, request.min_through_epoch(), replica.group, replica.container);
  }
  if (!context_.store.prepare_export(replica.container)) {
    return make_error(ErrorCode::kUnavailable, "server {} has not yet analyzed container {}",
                      context_.id, replica.container);
  }
  std::optional<storage::ExportTarget> target;
  if (*slot) target = {**slot};
  const bool can_omit = state.installed_through <= request.own_through_epoch();
  return context_.store.open_export(replica, request.after_epoch(),
                                    can_omit ? request.own_after_epoch() : kMaxEpoch, target);
}

Task<Result<Reply>> ReplicationService::handle_open_transfer(
    const InboundConnection& connection, const wire::OpenTransferRequest& request) {
  auto source = open_export(request);
  CO_RETURN_IF_ERROR(source);
  // The export is fixed first, so that further commits do not prolong the wait.
  const ContainerId id(request.container());
  if (const ContainerState* container = context_.cluster.find_container(id)) {
    CO_RETURN_IF_ERROR(
        co_await context_.wait_for_publication(id, container->highest_committed_epoch));
  }
  if (connection.is_closed()) co_return make_closed_error();
  // Random, so that a target which reconnects after this server restarted cannot continue
  // another transfer under the same id.
  const uint64_t transfer_id = context_.runtime.generate_random();
  const Result<Stream*> stream = add_stream({connection.id, transfer_id});
  CO_RETURN_IF_ERROR(stream);
  (*stream)->replica = {id, GroupId(request.group())};
  (*stream)->is_coded = request.has_slot();
  const storage::Export& versions = *((*stream)->versions = *std::move(source));

  const storage::TransferRange range = versions.get_range();
  Reply reply;
  wire::OpenTransferResponse& response = *reply.message.mutable_open_transfer_response();
  response.set_transfer_id(transfer_id);
  response.set_after_epoch(range.after_epoch);
  response.set_through_epoch(range.through_epoch);
  response.set_tombstone_horizon(range.tombstone_horizon);
  response.set_loss_count(range.loss_count);
  response.set_estimated_bytes(versions.get_estimated_bytes());
  response.set_omitted_after_epoch(range.omitted_after_epoch);
  co_return reply;
}

Task<Result<Reply>> ReplicationService::handle_read_transfer(
    InboundConnection& connection, const wire::ReadTransferRequest& request) {
  const StreamKey key{connection.id, request.transfer_id()};
  if (!streams_.contains(key)) {
    if (request.part_index() != 0 || !request.has_batch_query()) {
      co_return make_closed_stream_error(key);
    }
    const Result<Stream*> added = add_stream(key);
    CO_RETURN_IF_ERROR(added);
    (*added)->replica.container = ContainerId(request.batch_query().container());
    (*added)->batches = context_.store.open_batch_export((*added)->replica.container);
  }
  const std::shared_ptr<Stream> stream = streams_.at(key);
  stream->last_request_time = context_.runtime.get_time();
  if (request.is_cancelled()) streams_.erase(key);
  if (request.is_cancelled() || request.part_index() == kKeepAlivePartIndex) {
    Reply reply;
    reply.message.mutable_read_transfer_response()->set_is_preparing_part(
        stream->unanswered_request_count != 0 && context_.link_wait_count != 0 &&
        context_.disk.get_oldest_operation_age() < context_.settings.lag_timeout / 8);
    co_return reply;
  }
  co_return co_await serve_part(connection, stream, request);
}

Task<Result<Reply>> ReplicationService::serve_part(InboundConnection& connection,
                                                   std::shared_ptr<Stream> stream,
                                                   const wire::ReadTransferRequest& request) {
  const StreamKey key{connection.id, request.transfer_id()};
  ++stream->unanswered_request_count;
  const absl::Cleanup end_request = [&stream] { --stream->unanswered_request_count; };
  const auto lock = co_await stream->mutex.acquire_permit();
  // A duplicate of part 0 can have opened another stream under the key.
  const auto is_open = [&] {
    return streams_.contains(key) && streams_.at(key) == stream && !stream->is_evicted();
  };
  if (!is_open()) co_return make_closed_stream_error(key);
  if (request.part_index() != stream->next_part_index) {
    co_return make_error(ErrorCode::kInvalidArgument, "part_index is {}; expected {}",
                         request.part_index(), stream->next_part_index);
  }
  ++stream->next_part_index;
  if (!stream->prepared_part) stream->prepared_part = co_await read_timed_part(*stream, request);
  Result<Reply> reply = stream->take_response(request);
  const size_t byte_count = reply.is_ok() ? get_total_size(reply->payload) : 0;
  const TrafficClass traffic_class = get_traffic_class(request);
  ++context_.link_wait_count;
  const absl::Cleanup end_wait = [this] { --context_.link_wait_count; };
  // A target of protocol version 8 accepts no pieces, and ignores is_preparing_part. The waits of
  // its pipelined requests would add up to its timeout.
  if (request.accepts_pieces()) {
    co_await replies_.wait_for_background_share(traffic_class, byte_count);
  }
  co_await replies_.wait_for_link(connection, stream->replica.container, traffic_class, byte_count);
  if (!is_open() || stream->prepared_part) co_return reply;
  if (!reply.is_ok() || reply->message.read_transfer_response().is_last()) {
    streams_.erase(key);
  } else if (stream->is_coded && (stream->versions || stream->is_query_complete)) {
    tasks_.spawn(prepare_part(stream, request));
  }
  co_return reply;
}

// Reads the part after that of `request`. A coded part takes k times as long to fetch as to send,
// and the target would take that delay for a queue on its link, and shrink its window.
Task<> ReplicationService::prepare_part(std::shared_ptr<Stream> stream,
                                        wire::ReadTransferRequest request) {
  const auto lock = co_await stream->mutex.acquire_permit();
  const auto prepared_count = std::ranges::count_if(
      streams_, [](const auto& entry) { return entry.second->prepared_part.has_value(); });
  // A pipelined request may have taken its turn first.
  if (stream->next_part_index == request.part_index() + 1 &&
      prepared_count < kMaxPreparedPartCount) {
    stream->prepared_part = co_await read_timed_part(*stream, request);
  }
}

// A coded part waits for k times its size from other members, on a link and in memory that it
// shares. Parts of a fixed size would all outlast their targets' deadlines once the source is busy.
Task<Result<Reply>> ReplicationService::read_timed_part(Stream& stream,
                                                        const wire::ReadTransferRequest& request) {
  constexpr int kMaxShift = 6;
  constexpr int kPartsPerDeadline = 48;
  const auto permit =
      co_await (request.is_urgent() ? urgent_reads_ : background_reads_).acquire_permit();
  const Time start_time = context_.runtime.get_time();
  Result<Reply> reply = co_await read_part(stream, request);
  const bool is_late =
      context_.runtime.get_time() - start_time > context_.timeouts.peer_call / kPartsPerDeadline;
  stream.part_size_shift = std::clamp(stream.part_size_shift + (is_late ? 1 : -1), 0, kMaxShift);
  co_return reply;
}

Task<Result<Reply>> ReplicationService::read_part(Stream& stream,
                                                  const wire::ReadTransferRequest& request) {
  const auto get_max_bytes = [&] {
    return std::min<size_t>(
        request.max_bytes() != 0 ? request.max_bytes() : SIZE_MAX,
        context_.limits.part_bytes >> (stream.is_coded ? stream.part_size_shift : 0));
  };
  Reply reply;
  wire::ReadTransferResponse& response = *reply.message.mutable_read_transfer_response();
  const TrafficClass traffic_class = get_traffic_class(request);
  if (stream.versions) {
    stream.versions->set_traffic_class(traffic_class);
    Result<Buffer> part = co_await stream.versions->read_part(get_max_bytes());
    CO_RETURN_IF_ERROR(part);
    response.set_is_last(part->empty());
    if (!part->empty()) {
      reply.payload.push_back(*std::move(part));
      co_return reply;
    }
    // The stream may have been opened under entries that the log has lost since.
    CO_RETURN_IF_ERROR(context_.freed_views.check_replica(stream.replica));
    response.set_log_index(context_.cluster.get_log_index());
    if (const ContainerState* container =
            context_.cluster.find_container(stream.replica.container)) {
      response.mutable_retained_epochs()->Add(container->retained_epochs.begin(),
                                              container->retained_epochs.end());
    }
    co_return reply;
  }
  if (!stream.is_query_complete) {
    for (const auto& selection : request.batch_query().selections()) {
      stream.is_coded |= selection.has_slot();
      CO_RETURN_IF_ERROR(select_batches(context_.cluster, selection, *stream.batches));
    }
    if (request.batch_query().has_more_pages()) co_return reply;
    stream.is_query_complete = true;
  }
  stream.batches->set_traffic_class(traffic_class);
  Result<BufferList> batches = co_await stream.batches->read_part(get_max_bytes());
  CO_RETURN_IF_ERROR(batches);
  reply.payload = *std::move(batches);
  response.set_is_last(stream.batches->is_finished());
  for (const auto& [epoch, group, silent_slots] : stream.batches->take_shortages()) {
    wire::ReadTransferResponse::FragmentShortage& shortage = *response.add_shortages();
    shortage.set_epoch(epoch);
    shortage.set_group(group.value);
    shortage.set_silent_slots(silent_slots.to_ulong());
  }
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
  for (const auto& [group, assignment] : context_.cluster.get_assignments()) {
    const ReplicaId replica{ContainerId(request.container()), group};
    if (!context_.cluster.is_assigned(replica) || context_.missing_data.contains(replica)) continue;
    const storage::ReplicaState state = context_.store.get_replica_state(replica);
    if (state.is_damaged) continue;
    wire::LossList::Replica& entry = *list.add_undamaged_replicas();
    entry.set_group(group.value);
    entry.set_installed_through(state.installed_through);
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
  streams_.erase(streams_.lower_bound({connection_id, 0}),
                 streams_.lower_bound({connection_id + 1, 0}));
}

void ReplicationService::expire_transfers() {
  const Time cutoff = context_.runtime.get_time() - context_.timeouts.peer_call;
  const size_t expired_count = std::erase_if(
      streams_, [&](const auto& entry) { return entry.second->last_request_time <= cutoff; });
  if (expired_count != 0) context_.increment_metric("expired_transfers_total", expired_count);
  if (!streams_.empty()) evict_streams();
}

// A segment has the data of all groups, so one slow target can keep whole checkpoints allocated.
// Its stream ends once the disk lacks the space for as much again.
void ReplicationService::evict_streams() {
  const uint64_t available_bytes = context_.store.get_usage().available_bytes;
  for (auto& [key, stream] : streams_) {
    if (stream->is_evicted()) continue;
    const uint64_t released_bytes = stream->versions ? stream->versions->count_released_bytes()
                                                     : stream->batches->count_released_bytes();
    if (released_bytes <= available_bytes) continue;
    context_.increment_metric("evicted_transfers_total");
    stream = std::make_shared<Stream>(context_.runtime);  // A running read keeps the previous one.
  }
}

}  // namespace epochstore::server
