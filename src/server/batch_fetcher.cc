#include "server/batch_fetcher.h"

#include <algorithm>

namespace epochstore::server {
namespace {

template <typename Request>
void set_target(Request& request, ReplicaId replica, EpochNumber epoch) {
  request.set_container(replica.container.value);
  request.set_group(replica.group.value);
  request.set_epoch(epoch);
}

void encode_ranges(const storage::BatchRangePage& page, wire::FetchBatchesRequest& request) {
  for (const auto& [first_key, last_sequence] : page.ranges) {
    wire::BatchRange& range = *request.add_present_ranges();
    range.set_rank(first_key.rank);
    range.set_session(first_key.session);
    range.set_first_sequence(first_key.sequence);
    range.set_last_sequence(last_sequence);
  }
  request.set_has_more_ranges(page.next_cursor.has_value());
}

Result<std::vector<Batch>> decode_part(const Response& response, ReplicaId replica,
                                       EpochNumber epoch) {
  RETURN_IF_ERROR(response);
  Result<std::vector<Batch>> batches = std::vector<Batch>();
  if (!response->payload.empty()) batches = decode_batches(response->payload);
  RETURN_IF_ERROR(batches);
  const auto is_requested = [&](const Batch& batch) {
    const BatchHeader& header = batch.header;
    return ReplicaId{header.container, header.group} == replica && header.epoch == epoch;
  };
  if (response->message.has_fetch_batches_response() &&
      std::ranges::all_of(*batches, is_requested)) {
    return batches;
  }
  return make_error(ErrorCode::kCorruption, "a response does not belong to group {} of epoch {}",
                    replica.group, epoch);
}

}  // namespace

Task<BatchFetcher::Outcome> BatchFetcher::fetch_missing_batches(ReplicaId replica,
                                                                EpochNumber epoch, ServerId source,
                                                                Semaphore& mutex) {
  constexpr auto kPolicy = PeerClient::FailurePolicy::kFailFast;
  wire::Message probe;
  set_target(*probe.mutable_count_batches(), replica, epoch);
  const Response response =
      co_await scheduler_.get_peers().call_peer(source, std::move(probe), kPolicy);
  if (!response.is_ok()) co_return {.source_status = response.status()};
  if (response->message.has_count_batches_response() &&
      response->message.count_batches_response().batch_count() == 0) {
    co_return {};
  }

  const auto lock = co_await mutex.acquire_permit();
  const auto permit = co_await fetches_.acquire_permit();
  wire::Message prototype;
  set_target(*prototype.mutable_fetch_batches(), replica, epoch);
  prototype.mutable_fetch_batches()->set_repair_id(context_.runtime.generate_random());
  std::optional<uint64_t> cursor = 0;
  const auto make_request = [&](uint64_t part_index, size_t max_bytes) {
    wire::Message message = prototype;
    message.mutable_fetch_batches()->set_part_index(part_index);
    message.mutable_fetch_batches()->set_max_bytes(max_bytes);
    if (!cursor) return message;
    const storage::BatchRangePage page =
        context_.store.list_batches(replica, epoch, *cursor, context_.limits.page_range_count);
    encode_ranges(page, *message.mutable_fetch_batches());
    if (*cursor != 0) context_.increment_metric("repair_continuation_pages_total");
    cursor = page.next_cursor;
    return message;
  };
  PartStream stream(scheduler_, {source, kPolicy, /*is_urgent=*/[] { return true; }, make_request});
  const Outcome outcome = co_await receive_batches(replica, epoch, stream);
  if (!outcome.source_status.is_ok() || !outcome.store_status.is_ok()) {
    prototype.mutable_fetch_batches()->set_is_cancelled(true);
    std::ignore = scheduler_.get_peers().call_peer(source, prototype, kPolicy);
  }
  co_return outcome;
}

Task<BatchFetcher::Outcome> BatchFetcher::receive_batches(ReplicaId replica, EpochNumber epoch,
                                                          PartStream& stream) {
  while (true) {
    // Twice the clients' budget, so that the next epoch's writes cannot starve a repair.
    while (context_.store.get_buffered_bytes() > 2 * context_.limits.write_bytes) {
      co_await context_.store_drained.wait();
    }
    const Response response = co_await stream.read_part();
    const Result<std::vector<Batch>> batches = decode_part(response, replica, epoch);
    if (!batches.is_ok()) co_return {.source_status = batches.status()};
    if (!is_sealed(replica, epoch)) {
      co_return {.source_status = make_error(ErrorCode::kEpochClosed, "epoch {} ended", epoch)};
    }
    for (const Batch& batch : *batches) {
      const Status status = context_.store.append_batch(batch);
      if (!status.is_ok()) co_return {.store_status = status};
    }
    if (!batches->empty()) {
      ++context_.progress_counter;
      context_.increment_metric("repaired_batches_total", batches->size());
    }
    if (response->message.fetch_batches_response().is_last()) co_return {};
  }
}

bool BatchFetcher::is_sealed(ReplicaId replica, EpochNumber epoch) const {
  const ContainerState* container = context_.cluster.find_container(replica.container);
  return container != nullptr && container->seals.contains(epoch) &&
         context_.cluster.is_member(replica.group);
}

}  // namespace epochstore::server
