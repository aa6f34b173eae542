#include "server/batch_fetcher.h"

#include <algorithm>

#include "server/batch_keys.h"

namespace epochstore::server {
namespace {

constexpr size_t kMaxKeysPerFetch = 4096;

template <typename Request>
void set_target(Request& request, ReplicaId replica, EpochNumber epoch) {
  request.set_container(replica.container.value);
  request.set_group(replica.group.value);
  request.set_epoch(epoch);
}

}  // namespace

Task<BatchFetcher::Outcome> BatchFetcher::fetch_missing_batches(ReplicaId replica,
                                                                EpochNumber epoch, ServerId source,
                                                                Semaphore& mutex) {
  const Result<std::vector<BatchKey>> source_keys = co_await list_batches(replica, epoch, source);
  if (!source_keys.is_ok()) co_return {.source_status = source_keys.status()};

  const auto lock = co_await mutex.acquire_permit();
  std::vector<BatchKey> missing_keys;
  std::ranges::set_difference(*source_keys, context_.store.list_batches(replica, epoch),
                              std::back_inserter(missing_keys));
  // Batches with close sequences share segments at the source.
  std::ranges::sort(missing_keys, {},
                    [](const BatchKey& key) { return std::pair(key.sequence, key); });
  for (std::span<const BatchKey> keys = missing_keys; !keys.empty();) {
    const auto permit = co_await fetches_.acquire_permit();
    // Twice the clients' budget, so that the next epoch's writes cannot starve a repair.
    while (context_.store.get_buffered_bytes() > 2 * context_.limits.write_bytes) {
      co_await context_.store_drained.wait();
    }
    const Result<std::vector<Batch>> batches = co_await fetch_batches(
        replica, epoch, source, keys.first(std::min(keys.size(), kMaxKeysPerFetch)));
    if (!batches.is_ok()) co_return {.source_status = batches.status()};
    if (!is_sealed(replica, epoch)) {
      co_return {.source_status = make_error(ErrorCode::kEpochClosed, "epoch {} ended", epoch)};
    }
    for (const Batch& batch : *batches) {
      const Status status = context_.store.append_batch(batch);
      if (!status.is_ok()) co_return {.store_status = status};
    }
    keys = keys.subspan(batches->size());
    ++context_.progress_counter;
    context_.increment_metric("repaired_batches_total", batches->size());
  }
  co_return {};
}

Task<Result<std::vector<BatchKey>>> BatchFetcher::list_batches(ReplicaId replica, EpochNumber epoch,
                                                               ServerId source) {
  wire::Message request;
  set_target(*request.mutable_list_batches(), replica, epoch);
  const Response response =
      co_await peers_.call_peer(source, std::move(request), PeerClient::FailurePolicy::kFailFast);
  CO_RETURN_IF_ERROR(response);
  std::vector<BatchKey> keys =
      decode_batch_keys(response->message.list_batches_response().batches());
  if (!response->message.has_list_batches_response() || !std::ranges::is_sorted(keys)) {
    co_return make_error(ErrorCode::kCorruption, "server {} sent an invalid batch list", source);
  }
  co_return keys;
}

Task<Result<std::vector<Batch>>> BatchFetcher::fetch_batches(ReplicaId replica, EpochNumber epoch,
                                                             ServerId source,
                                                             std::span<const BatchKey> keys) {
  wire::Message request;
  set_target(*request.mutable_fetch_batches(), replica, epoch);
  encode_batch_keys(keys, *request.mutable_fetch_batches()->mutable_batches());
  const Response response =
      co_await peers_.call_peer(source, std::move(request), PeerClient::FailurePolicy::kFailFast);
  CO_RETURN_IF_ERROR(response);
  Result<std::vector<Batch>> batches = decode_batches(response->payload);
  CO_RETURN_IF_ERROR(batches);

  const auto is_requested = [&](const Batch& batch, const BatchKey& key) {
    const BatchHeader& header = batch.header;
    return ReplicaId{header.container, header.group} == replica && header.epoch == epoch &&
           header.key == key;
  };
  if (batches->empty() || batches->size() > keys.size() ||
      !std::ranges::equal(*batches, keys.first(batches->size()), is_requested)) {
    co_return make_error(ErrorCode::kCorruption, "server {} sent batches that were not requested",
                         source);
  }
  co_return batches;
}

bool BatchFetcher::is_sealed(ReplicaId replica, EpochNumber epoch) const {
  const ContainerState* container = context_.cluster.find_container(replica.container);
  return container != nullptr && container->seals.contains(epoch) &&
         context_.cluster.is_member(replica.group);
}

}  // namespace epochstore::server
