#include "server/replication/salvager.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/lookup.h"
#include "server/replication/part_stream.h"
#include "server/replication/transfer_requests.h"
#include "storage/salvage/record_merger.h"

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
                                                             std::vector<EpochNumber> epochs,
                                                             bool is_record_stream) {
  if (epochs.empty() || epochs.front() == 0 ||
      std::ranges::adjacent_find(epochs, std::greater_equal()) != epochs.end()) {
    return Status(ErrorCode::kInvalidArgument, "salvage_epochs must be positive and ascending");
  }
  const ContainerState* container = context.cluster.find_container(replica.container);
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
  storage::SalvageRequest request{std::move(epochs), history.digest_floor()};
  request.is_record_stream = is_record_stream;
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
  std::vector<uint32_t> awaited_servers;  // By the first merge or a proof.
  std::optional<wire::AcceptLossRequest> acceptance;
  if (MissingData* const missing = find_or_null(context_.missing_data, replica)) {
    acceptance = std::exchange(missing->acceptance, {});
  }
  // A member that is repaired meanwhile makes the proofs fail, so the first merge follows them
  // again. Only that merge applies an acceptance, since a file can have returned after the report.
  for (bool has_tried_proofs = false;; has_tried_proofs = true) {
    Attempt attempt{replica};
    if (has_tried_proofs && awaited_servers.empty()) attempt.acceptance = acceptance;
    Result<Copy> copy = co_await run_attempt(attempt);
    if (!copy.is_ok() || attempt.loss.extents.empty()) co_return copy;
    if (copy->import) {
      context_.increment_metric("accepted_losses_total");
      co_return copy;
    }
    if (has_tried_proofs || (!attempt.loss.has_gaps && !acceptance)) {
      if (attempt.awaited_servers.empty()) attempt.awaited_servers = awaited_servers;
      co_return report_loss(attempt, attempt.loss);
    }
    // Gaps can overlap although each record has an intact copy. Any member's digests may prove
    // that. A proof that ends with an error has decided nothing, so no loss follows from it.
    for (std::deque proofs = storage::list_full_proofs(attempt.streams.size() + 1);
         attempt.loss.has_gaps && !proofs.empty(); proofs.pop_front()) {
      Attempt proof{replica, proofs.front(), /*omits_payloads=*/true};
      Result<Copy> index_copy = co_await run_attempt(proof);
      CO_RETURN_IF_ERROR(index_copy);
      if (index_copy->import) {
        index_copy->import.reset();
        co_return co_await copy_proven_union(replica, proofs.front());
      }
      std::ranges::copy(proof.partial_proofs, std::back_inserter(proofs));
      if (awaited_servers.empty()) awaited_servers = proof.awaited_servers;
    }
    if (awaited_servers.empty()) awaited_servers = attempt.awaited_servers;
  }
}

Task<Result<Salvager::Copy>> Salvager::copy_proven_union(ReplicaId replica,
                                                         storage::ProofSources sources) {
  Attempt attempt{replica, sources};
  Result<Copy> copy = co_await run_attempt(attempt);
  // `loss accept` waits for the end of a report, so that follows the installation if there is one.
  if (copy.is_ok() && copy->import) co_return copy;
  context_.missing_data.erase(replica);
  if (copy.status().code() == ErrorCode::kNoSpace) {
    co_return make_error(ErrorCode::kNoSpace, "the damaged copies together have all data, but: {}",
                         copy.status().message());
  }
  CO_RETURN_IF_ERROR(copy);
  co_return Status(ErrorCode::kUnavailable, "a member's copy changed during the salvage");
}

Task<Result<Salvager::Copy>> Salvager::run_attempt(Attempt& attempt) {
  const ReplicaId replica = attempt.replica;
  const ContainerState* container = context_.cluster.find_container(replica.container);
  if (container == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "container {} does not exist", replica.container);
  }
  attempt.epochs = list_distinct_views(*container, replica.group);
  const std::vector<EpochNumber>& epochs = attempt.epochs;
  const bool is_record_stream = attempt.proof_sources.has_value();
  auto local_stream = open_salvage_stream(context_, replica, epochs, is_record_stream);
  CO_RETURN_IF_ERROR(local_stream);
  attempt.local_stream = *std::move(local_stream);
  wire::Message request;
  request.mutable_open_transfer()->set_container(replica.container.value);
  request.mutable_open_transfer()->set_group(replica.group.value);
  request.mutable_open_transfer()->mutable_salvage_epochs()->Add(epochs.begin(), epochs.end());
  request.mutable_open_transfer()->set_is_record_stream(is_record_stream);
  co_await open_streams(attempt, request);

  TaskScope tasks;
  // The merge does not read a stream with few records for long periods.
  for (const Stream& stream : attempt.streams) {
    tasks.spawn(keep_stream_open(context_, peers_, stream.server, stream.transfer_id));
  }
  Task<Result<Copy>> merge = attempt.proof_sources
                                 ? merge_record_streams(attempt, *attempt.proof_sources)
                                 : merge_streams(attempt);
  Result<Copy> copy = co_await merge;
  attempt.local_stream.reset();
  attempt.large_input_permit.reset();
  for (const Stream& stream : attempt.streams) {
    std::ignore = peers_.call_peer(stream.server, make_transfer_cancellation(stream.transfer_id),
                                   FailurePolicy::kFailFast);
  }
  co_return copy;
}

Task<> Salvager::open_streams(Attempt& attempt, const wire::Message& request) {
  const ClusterState& cluster = context_.cluster;
  std::erase_if(failed_sources_, [&](ServerId server) { return !cluster.is_suspected(server); });
  std::map<ServerId, std::optional<Completion<Response>>> calls;
  for (const auto& member :
       cluster.get_map().groups(static_cast<int>(attempt.replica.group.value)).members()) {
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
      if (is_open)
        attempt.streams.push_back(
            {server, response->message.open_transfer_response().transfer_id()});
    }
    // A suspected server that answers may have a disk that has failed only for now.
    const bool is_removed = cluster.get_map().servers(static_cast<int>(server.value)).state() ==
                            wire::ServerEntry::REMOVED;
    if (cluster.is_suspected(server) ? !is_removed : !is_open) {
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

std::vector<storage::SalvageMerger::PartReader> Salvager::make_readers(Attempt& attempt) {
  std::vector<storage::SalvageMerger::PartReader> readers;
  readers.emplace_back([&] {
    return admit_part(attempt, attempt.local_stream->read_part(context_.limits.part_bytes));
  });
  for (Stream& stream : attempt.streams)
    readers.emplace_back([&] { return admit_part(attempt, read_part(stream)); });
  return readers;
}

Task<Result<Salvager::Copy>> Salvager::merge_record_streams(Attempt& attempt,
                                                            storage::ProofSources sources) {
  std::vector<storage::SalvageMerger::PartReader> readers = make_readers(attempt);
  if (sources.reference_index >= readers.size()) co_return Copy();
  storage::RecordMerger merger(attempt.replica.group, attempt.epochs, std::move(readers), sources);
  const storage::TransferRange range = attempt.local_stream->get_range();
  Copy copy{context_.store.open_import(attempt.replica, range), range.through_epoch};
  if (attempt.omits_payloads) copy.import->omit_payloads();
  const Result<bool> is_complete =
      co_await merger.import_records(*copy.import, context_.limits.part_bytes);
  CO_RETURN_IF_ERROR(is_complete);
  if (!*is_complete) {
    attempt.partial_proofs = merger.list_partial_proofs();
    co_return Copy();
  }
  if (!attempt.omits_payloads) context_.increment_metric("salvages_by_digest_total");
  co_return copy;
}

Task<Result<Salvager::Copy>> Salvager::merge_streams(Attempt& attempt) {
  const ReplicaId replica = attempt.replica;
  const size_t part_bytes = context_.limits.part_bytes;
  std::optional<wire::AcceptLossRequest>& acceptance = attempt.acceptance;
  std::set<std::string> objects;
  if (!attempt.awaited_servers.empty()) acceptance.reset();
  if (acceptance) objects.insert(acceptance->objects().begin(), acceptance->objects().end());

  storage::SalvageMerger merger(replica.group, make_readers(attempt), std::move(objects));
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
  const storage::TransferRange range = attempt.local_stream->get_range();
  Copy copy{context_.store.open_import(replica, range), range.through_epoch};
  // The whole extent of a loss matters only once every member has answered.
  while (loss.extents.empty() || attempt.awaited_servers.empty()) {
    const Result<Buffer> part = co_await merger.read_part(part_bytes);
    CO_RETURN_IF_ERROR(part);
    if (part->empty()) break;
    if (!loss.extents.empty() && !acceptance) copy.import.reset();
    if (copy.import) CO_RETURN_IF_ERROR(co_await copy.import->add_part(*part));
    attempt.input_bytes = 0;
    attempt.large_input_permit.reset();
  }
  attempt.loss = loss;
  if (!loss.extents.empty() && (!acceptance || acceptance->fingerprint() != loss.fingerprint)) {
    copy.import.reset();
  }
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
