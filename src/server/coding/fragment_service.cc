#include "server/coding/fragment_service.h"

#include "common/hash.h"
#include "protocol/compression/region_decoder.h"
#include "server/read/region_reader.h"

namespace epochstore::server {
namespace {

// The index blocks and the disk buffer of a fragment, beyond its bytes.
constexpr size_t kFragmentOverheadBytes = 3 * kDiskBlockBytes;
// A peer divides its requests, so that only a single fragment can be large.
constexpr size_t kMaxResponseBytes = 2 * kMaxChunkBytes;

Result<ReadCost> validate_request(const wire::ReadFragmentsRequest& request) {
  if (request.traffic_class() > static_cast<uint32_t>(TrafficClass::kBackground)) {
    return make_error(ErrorCode::kInvalidArgument, "traffic_class {} is unknown",
                      request.traffic_class());
  }
  if (request.has_plain_read()) {
    const std::string& region = request.plain_read().region();
    const Result<RegionBounds> bounds = get_region_bounds(region);
    if (!bounds.is_ok()) return Status(ErrorCode::kInvalidArgument, bounds.status().message());
    return estimate_region_cost(region, *bounds);
  }
  size_t byte_count = 0;
  for (const auto& fragment : request.fragments()) byte_count += fragment.byte_count();
  if (byte_count > kMaxResponseBytes) {
    return make_error(ErrorCode::kLimitExceeded, "the fragments have {} bytes; the limit is {}",
                      byte_count, kMaxResponseBytes);
  }
  return ReadCost{byte_count, request.fragments().size() * kFragmentOverheadBytes};
}

Task<Result<RegionData>> read_region(Runtime& runtime, storage::View& view, ChunkQuery query,
                                     storage::RegionRequest request) {
  auto results = co_await read_regions(runtime, view, query, {&request, 1});
  CO_RETURN_IF_ERROR(results);
  co_return std::move(results->front());
}

}  // namespace

Task<Result<Reply>> FragmentService::handle_read(InboundConnection& connection,
                                                 const wire::ReadFragmentsRequest& request) {
  const Result<ReadCost> cost = validate_request(request);
  CO_RETURN_IF_ERROR(cost);
  const auto traffic_class = static_cast<TrafficClass>(request.traffic_class());
  co_await replies_.wait_for_background_share(traffic_class, cost->response_bytes);
  // The peer would wait for as long as the target of its transfer waits for it, and so never get to
  // use the other members.
  if (context_.disk.is_hung()) {
    co_return make_error(ErrorCode::kUnavailable, "the disk of server {} does not respond",
                         context_.id);
  }
  Result<ReadMemory::Reservation> reservation =
      co_await memory_.reserve_response(connection, ContainerId(request.container()), *cost);
  CO_RETURN_IF_ERROR(reservation);
  auto work_permit = co_await memory_.reserve_work(*reservation, cost->work_bytes);

  const ReplicaId replica{ContainerId(request.container()), GroupId(request.group())};
  // An outdated map must not make the peer conclude that the data is gone.
  if (!context_.cluster.is_assigned(replica)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "server {} has no replica of group {} of container {}", context_.id,
                         replica.group, replica.container);
  }
  const uint64_t io_error_count = context_.disk.get_io_error_count();
  Result<storage::FragmentList> results =
      co_await (request.has_plain_read() ? read_plain_data(replica, request.plain_read())
                                         : read_fragments(replica, request));
  work_permit.reset();
  CO_RETURN_IF_ERROR(results);
  // A bad block has destroyed the data, but a disk that fails as a whole may recover.
  if (context_.disk.get_io_error_count() != io_error_count &&
      !std::ranges::all_of(*results, [](const auto& result) { return result.has_value(); })) {
    if (const Status probe = co_await context_.disk.wait_for_probe(); !probe.is_ok()) {
      co_return make_error(ErrorCode::kUnavailable, "the disk of server {} fails: {}", context_.id,
                           probe.message());
    }
  }
  Reply reply;
  wire::ReadFragmentsResponse& response = *reply.message.mutable_read_fragments_response();
  for (std::optional<Buffer>& result : *results) {
    response.add_is_present(result.has_value());
    if (!result || result->empty()) continue;
    if (request.has_plain_read()) response.set_plain_checksum(compute_hash64(result->view()));
    reply.payload.push_back(*std::move(result));
  }
  context_.increment_metric("served_fragment_bytes_total", get_total_size(reply.payload));
  co_await replies_.wait_for_link(connection, replica.container, traffic_class,
                                  get_total_size(reply.payload));
  memory_.hold_until_sent(connection, *std::move(reservation), reply);
  co_return reply;
}

Task<Result<storage::FragmentList>> FragmentService::read_fragments(
    ReplicaId replica, const wire::ReadFragmentsRequest& request) {
  std::vector<storage::FragmentId> ids;
  ids.reserve(request.fragments().size());
  for (const auto& fragment : request.fragments()) {
    ids.push_back({.object = {fragment.object_high(), fragment.object_low()},
                   .key = fragment.key(),
                   .order = {fragment.epoch(), fragment.rank(), fragment.sequence()},
                   .checksum = fragment.checksum(),
                   .byte_count = fragment.byte_count()});
  }
  co_return co_await context_.store.read_fragments(
      replica, std::move(ids), static_cast<TrafficClass>(request.traffic_class()));
}

// Whether the view at `epoch` equals a retained one. Any other can lack records, even the replica's
// last view: its transfer may have omitted them (spec/coded_aggregation.pml).
bool FragmentService::has_retained_view(ReplicaId replica, EpochNumber epoch) const {
  const ContainerState* const container = context_.cluster.find_container(replica.container);
  if (container == nullptr) return false;
  const auto retained_epoch = std::ranges::lower_bound(container->retained_epochs, epoch);
  if (retained_epoch == container->retained_epochs.end()) return false;
  const wire::GroupHistory& history = container->get_history(replica.group);
  const storage::ReplicaState state = context_.store.get_replica_state(replica);
  // An acceptance counts only at `epoch`. Its own salvage reads an epoch from before it, which
  // commits to other groups may have released.
  return context_.cluster.is_member(replica.group) &&
         !context_.freed_views.contains_view(replica, *retained_epoch) &&
         is_complete_through(history, state.installed_through, *retained_epoch) &&
         !has_missed_loss(history, state, epoch) &&
         (*retained_epoch == epoch || state.installed_through <= epoch);
}

Task<Result<storage::FragmentList>> FragmentService::read_plain_data(
    ReplicaId replica, const wire::ReadFragmentsRequest::PlainRead& read) {
  CO_RETURN_IF_ERROR(co_await context_.wait_for_publication(replica.container, read.epoch()));
  if (!has_retained_view(replica, read.epoch())) {
    const ContainerState* const container = context_.cluster.find_container(replica.container);
    if (read.skips_lagging_members() && container != nullptr &&
        read.epoch() <= container->highest_committed_epoch &&
        !context_.is_replica_complete(*container, replica, read.epoch())) {
      co_return storage::FragmentList(1);
    }
    co_return make_error(ErrorCode::kUnavailable, "server {} has no view of epoch {} in group {}",
                         context_.id, read.epoch(), replica.group);
  }
  const auto view = context_.store.open_view(replica, read.epoch(), {.is_local_only = true});
  const ObjectId object{read.object_high(), read.object_low()};
  const RegionBounds bounds = *get_region_bounds(read.region());
  // Every requested byte is visible, so any fill value will do.
  const ChunkQuery query{object, read.key(), /*fill_value=*/"."};
  const storage::RegionRequest region{read.region(), bounds.byte_count};
  const Result<RegionData> data =
      co_await (read.is_value()
                    ? view->read_value_range(object, read.key(), {bounds.begin, bounds.byte_count})
                    : read_region(context_.runtime, *view, query, region));
  const ErrorCode code = data.status().code();
  // A lagging member's salvage stream can ask for a value that is now shorter.
  if (code == ErrorCode::kNotFound || code == ErrorCode::kCorruption ||
      (code == ErrorCode::kInvalidArgument && read.skips_lagging_members()) ||
      code == ErrorCode::kDataLost || (data.is_ok() && data->is_empty())) {
    co_return storage::FragmentList(1);
  }
  CO_RETURN_IF_ERROR(data);
  const Result<Buffer> bytes =
      decode_region_data({read.region(), bounds.byte_count, query.fill_value, {&*data, 1}},
                         context_.runtime.get_buffer_pool());
  CO_RETURN_IF_ERROR(bytes);
  co_return storage::FragmentList{*bytes};
}

}  // namespace epochstore::server
