#include "server/replication/salvager.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/id_vector.h"
#include "common/lookup.h"
#include "protocol/blocked_history.h"
#include "protocol/cluster_version.h"
#include "server/replication/part_stream.h"
#include "server/replication/transfer_requests.h"

namespace epochstore::server {
namespace {

using FailurePolicy = PeerClient::FailurePolicy;

// A merge that has read this much for one part is collecting the copies of a large value.
constexpr size_t kLargeInputBytes = size_t{16} << 20;

// The group looks the same at its last written epoch and at every later one.
std::vector<EpochNumber> list_distinct_views(const ContainerState& container, GroupId group) {
  const wire::GroupHistory& history = container.get_history(group);
  const EpochNumber last_written =
      history.digests().empty() ? history.digest_floor() : history.digests().rbegin()->epoch();
  std::vector<EpochNumber> epochs = container.retained_epochs;
  std::erase_if(epochs, [&](EpochNumber epoch) { return epoch == 0 || epoch >= last_written; });
  epochs.push_back(last_written);
  return epochs;
}

wire::LossReport encode_loss(GroupId group, const storage::SalvageLoss& loss) {
  wire::LossReport report;
  report.set_group(group.value);
  report.set_fingerprint(loss.fingerprint);
  for (const auto& [extent, size] : loss.extents) {
    wire::LossReport::Extent& encoded = *report.add_extents();
    encoded.set_first_object(extent.first_object);
    encoded.set_last_object(extent.last_object);
    encoded.set_epoch(extent.epoch);
    encoded.set_is_key_range(extent.is_key_range);
    encoded.set_key_count(size.key_count);
    encoded.set_byte_count(size.byte_count);
  }
  for (const std::string& name : loss.object_names) report.add_object_names(name);
  for (const auto& [name, absent_at] : loss.creations) {
    wire::Creation& creation = *report.add_creations();
    creation.set_object(name);
    creation.set_absent_at(absent_at);
  }
  return report;
}

}  // namespace

Result<std::unique_ptr<storage::Export>> open_salvage_stream(ServerContext& context,
                                                             ReplicaId replica,
                                                             storage::SalvageRequest request) {
  const std::vector<EpochNumber>& epochs = request.epochs;
  if (epochs.empty() || epochs.front() == 0 ||
      std::ranges::adjacent_find(epochs, std::greater_equal()) != epochs.end()) {
    return Status(ErrorCode::kInvalidArgument, "salvage_epochs must be positive and ascending");
  }
  const ContainerState* container = context.cluster.find_container(replica.container);
  RETURN_IF_ERROR(context.freed_views.check_replica(replica));
  // Aggregation preserves the retained views, and that at `installed_through`.
  if (container == nullptr || !context.cluster.is_assigned(replica) ||
      container->highest_committed_epoch < epochs.back() ||
      context.store.get_replica_state(replica).installed_through > epochs.back() ||
      !std::ranges::includes(container->retained_epochs,
                             std::span(epochs).first(epochs.size() - 1))) {
    return make_error(ErrorCode::kUnavailable,
                      "server {} has other views of group {} of container {}", context.id,
                      replica.group, replica.container);
  }
  const wire::GroupHistory& history = container->get_history(replica.group);
  request.sends_origins = allows_protocol_9(context.cluster.get_map());
  request.digest_floor = history.digest_floor();
  for (const auto& commit : history.digests()) {
    request.commit_digests[commit.epoch()] = decode_digest(commit.digest());
  }
  if (const auto* missed =
          find_missed_commit(history, context.store.get_replica_state(replica).installed_through)) {
    request.first_missed_epoch = missed->epoch();
  }
  return context.store.open_salvage_export(replica, std::move(request));
}

Task<Result<Salvager::Copy>> Salvager::salvage_replica(ReplicaId replica) {
  Attempt attempt{replica};
  if (MissingData* const missing = find_or_null(context_.missing_data, replica)) {
    attempt.acceptance = std::exchange(missing->acceptance, {});
  } else if (context_.cluster.find_coded_slot(replica.group)) {
    // Each source would fetch k fragments of every record, although one of them usually suffices.
    Attempt short_attempt{.replica = replica, .omits_coded_keys = true};
    Result<Copy> copy = co_await run_attempt(short_attempt);
    if (!short_attempt.needs_omitted_key) co_return copy;
    context_.increment_metric("repeated_salvages_total");
  }
  co_return co_await run_attempt(attempt);
}

Task<Result<Salvager::Copy>> Salvager::run_attempt(Attempt& attempt) {
  const ReplicaId replica = attempt.replica;
  const ContainerState* container = context_.cluster.find_container(replica.container);
  if (container == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "container {} does not exist", replica.container);
  }
  const std::vector<EpochNumber> epochs = list_distinct_views(*container, replica.group);
  const std::optional<uint32_t> slot = context_.cluster.find_coded_slot(replica.group);
  auto local_stream =
      open_salvage_stream(context_, replica, {.epochs = epochs, .target_slot = slot});
  CO_RETURN_IF_ERROR(local_stream);
  attempt.local_stream = *std::move(local_stream);
  wire::Message request;
  request.mutable_open_transfer()->set_container(replica.container.value);
  request.mutable_open_transfer()->set_group(replica.group.value);
  request.mutable_open_transfer()->mutable_salvage_epochs()->Add(epochs.begin(), epochs.end());
  if (slot) request.mutable_open_transfer()->set_slot(*slot);
  request.mutable_open_transfer()->set_omits_coded_keys(attempt.omits_coded_keys);
  co_await open_streams(attempt, request);
  attempt.loss_count = attempt.local_stream->get_range().loss_count;
  for (const Stream& stream : attempt.streams) {
    attempt.loss_count = std::max(attempt.loss_count, stream.loss_count);
  }

  TaskScope tasks;
  // The merge does not read a stream with few records for long periods.
  for (const Stream& stream : attempt.streams) {
    tasks.spawn(keep_stream_open(context_, peers_, stream.server, stream.transfer_id));
  }
  Result<Copy> copy = co_await merge_streams(attempt);
  attempt.local_stream.reset();
  attempt.large_input_permit.reset();
  for (const Stream& stream : attempt.streams) cancel_stream(stream);
  co_return copy;
}

void Salvager::cancel_stream(const Stream& stream) {
  std::ignore = peers_.call_peer(stream.server, make_transfer_cancellation(stream.transfer_id),
                                 FailurePolicy::kFailFast);
}

Task<> Salvager::open_streams(Attempt& attempt, const wire::Message& request) {
  const ClusterState& cluster = context_.cluster;
  std::erase_if(failed_sources_, [&](ServerId server) { return !cluster.is_suspected(server); });
  std::map<ServerId, std::optional<Completion<Response>>> calls;
  for (const auto& member : cluster.get_group(attempt.replica.group).members()) {
    const ServerId server(member.server());
    if (server == context_.id) continue;
    auto& call = calls[server];
    if (!failed_sources_.contains(server))
      call = peers_.call_peer(server, request, FailurePolicy::kFailFast);
  }
  for (auto& [server, call] : calls) {
    bool is_open = false;
    if (call) {
      const Response response = co_await *call;
      is_open = response.is_ok();
      if (is_open) {
        const wire::OpenTransferResponse& transfer = response->message.open_transfer_response();
        attempt.streams.push_back({server, transfer.transfer_id(), transfer.loss_count()});
      }
    }
    // A suspected server that answers may have a disk that has failed only for now.
    if (cluster.is_suspected(server) ? !cluster.is_removed_and_down(server) : !is_open) {
      attempt.awaited_servers.push_back(server.value);
    }
  }
  // The batches of another group can complete the container's total, which unblocks this one.
  const ContainerState* container = cluster.find_container(attempt.replica.container);
  if (container == nullptr || !is_blocked(container->get_history(attempt.replica.group))) co_return;
  for (const ServerId server : list_ids<ServerId>(cluster.get_map().servers_size())) {
    if (server != context_.id && !calls.contains(server) && cluster.is_suspected(server) &&
        !cluster.is_removed_and_down(server)) {
      attempt.awaited_servers.push_back(server.value);
    }
  }
}

Task<Result<Buffer>> Salvager::read_part(Stream& stream) {
  Response response = co_await peers_.call_peer(
      stream.server, make_part_request(stream.transfer_id, stream.next_part_index++),
      FailurePolicy::kTolerateStall);
  if (!response.is_ok()) {
    failed_sources_.insert(stream.server);
    co_return make_error(response.status().code(), "the copy on server {} is unreadable: {}",
                         stream.server, response.status().message());
  }
  if (response->message.read_transfer_response().is_last() != response->payload.empty()) {
    co_return Status(ErrorCode::kCorruption, "only the last transfer part may be empty");
  }
  ++context_.progress_counter;
  context_.increment_metric("salvaged_bytes_total", response->payload.size());
  co_return std::move(response->payload);
}

Task<Result<Buffer>> Salvager::admit_part(Attempt& attempt, Task<Result<Buffer>> read) {
  if (attempt.input_bytes > kLargeInputBytes && !attempt.large_input_permit) {
    attempt.large_input_permit.emplace(co_await large_inputs_.acquire_permit());
  }
  Result<Buffer> part = co_await read;
  if (part.is_ok()) attempt.input_bytes += part->size();
  co_return part;
}

storage::SalvageMerger Salvager::make_merger(Attempt& attempt, std::set<std::string> objects) {
  std::vector<storage::SalvageMerger::PartReader> readers;
  std::vector<storage::SalvageMerger::PartReader> outdated_readers;
  const auto select_readers = [&](uint64_t loss_count) -> auto& {
    return loss_count == attempt.loss_count ? readers : outdated_readers;
  };
  select_readers(attempt.local_stream->get_range().loss_count).emplace_back([&] {
    return admit_part(attempt, attempt.local_stream->read_part(context_.limits.part_bytes));
  });
  for (Stream& stream : attempt.streams) {
    select_readers(stream.loss_count).emplace_back([&] {
      return admit_part(attempt, read_part(stream));
    });
  }
  storage::SalvageMerger merger(attempt.replica.group, std::move(readers), std::move(objects));
  for (auto& reader : outdated_readers) merger.add_outdated_source(std::move(reader));
  return merger;
}

Task<Result<Salvager::Copy>> Salvager::merge_streams(Attempt& attempt) {
  const ReplicaId replica = attempt.replica;
  const size_t part_bytes = context_.limits.part_bytes;
  std::optional<wire::AcceptLossRequest>& acceptance = attempt.acceptance;
  std::set<std::string> objects;
  if (!attempt.awaited_servers.empty()) acceptance.reset();
  if (acceptance) objects.insert(acceptance->objects().begin(), acceptance->objects().end());

  storage::SalvageMerger merger = make_merger(attempt, std::move(objects));
  if (acceptance) {
    for (const auto& absence : acceptance->absences()) {
      for (const std::string& object : absence.objects())
        merger.add_absent_object(absence.epoch(), object);
    }
    for (const wire::Creation& creation : acceptance->creations()) {
      merger.add_creation(creation.object(), creation.absent_at());
    }
  }
  const storage::SalvageLoss& loss = merger.get_loss();
  storage::TransferRange range = attempt.local_stream->get_range();
  // The merger takes the omitted keys from its first stream, which must be this server's.
  attempt.needs_omitted_key = attempt.omits_coded_keys && range.loss_count < attempt.loss_count;
  if (attempt.needs_omitted_key) {
    co_return make_error(ErrorCode::kUnavailable, "group {} has an accepted loss", replica.group);
  }
  range.loss_count = std::max(attempt.loss_count, context_.cluster.get_loss_count(replica));
  // A later change of the slot drops the replica, which fails the import.
  if (range.slot != context_.cluster.find_coded_slot(replica.group)) {
    co_return make_error(ErrorCode::kConflict, "server {} has changed its slot in group {}",
                         context_.id, replica.group);
  }
  Copy copy{context_.store.open_import(replica, range), range.through_epoch};
  Status import_status;
  // The whole extent of a loss matters only once every member has answered.
  while (loss.extents.empty() || attempt.awaited_servers.empty()) {
    const Result<Buffer> part = co_await merger.read_part(part_bytes);
    attempt.needs_omitted_key = merger.needs_omitted_key();
    CO_RETURN_IF_ERROR(part);
    if (part->empty()) break;
    if (!loss.extents.empty() && !acceptance) copy.import.reset();
    if (copy.import) import_status = co_await copy.import->add_part(*part);
    // A loss can appear at any key, and a lack of space must not hide it from the operator.
    if (import_status.code() == ErrorCode::kNoSpace) {
      copy.import.reset();
    } else {
      CO_RETURN_IF_ERROR(import_status);
    }
    attempt.input_bytes = 0;
    attempt.large_input_permit.reset();
  }
  if (loss.extents.empty()) {
    // `loss accept` waits for the end of a report, so that follows the installation if there is
    // one.
    if (!import_status.is_ok()) context_.missing_data.erase(replica);
  } else if (!acceptance || acceptance->fingerprint() != loss.fingerprint) {
    co_return report_loss(attempt, loss);
  }
  CO_RETURN_IF_ERROR(import_status);
  if (attempt.loss_count < range.loss_count && !attempt.awaited_servers.empty()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "servers {} may have an accepted loss of group {}",
                         attempt.awaited_servers, replica.group);
  }
  if (!loss.extents.empty()) context_.increment_metric("accepted_losses_total");
  co_return copy;
}

Status Salvager::report_loss(const Attempt& attempt, const storage::SalvageLoss& loss) {
  const ReplicaId replica = attempt.replica;
  Status error =
      make_error(ErrorCode::kDataLost,
                 "no intact copy of some data of epoch {} was found; members awaited: {}",
                 loss.extents.begin()->first.epoch, attempt.awaited_servers);
  MissingData& missing = context_.missing_data[replica];
  if (missing.report.fingerprint() != loss.fingerprint ||
      missing.awaited_servers != attempt.awaited_servers) {
    const bool is_lost = attempt.awaited_servers.empty();
    if (is_lost) context_.increment_metric("detected_losses_total");
    context_.runtime.log(is_lost ? LogLevel::kError : LogLevel::kInfo,
                         "group {} of container {}: {}", replica.group, replica.container,
                         error.message());
  }
  missing.report = encode_loss(replica.group, loss);
  missing.awaited_servers = attempt.awaited_servers;
  if (!missing.awaited_servers.empty()) missing.acceptance.reset();
  return error;
}

}  // namespace epochstore::server
