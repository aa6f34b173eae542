#include "server/replication/batch_fetcher.h"

#include <algorithm>

#include "common/lookup.h"
#include "server/replication/transfer_requests.h"

namespace epochstore::server {
namespace {

// The source keeps up to one range for each batch that the target has, at 64 bytes each.
constexpr size_t kMaxPresentBatchCount = size_t{1} << 18;

}  // namespace

// A source in another slot fetches k bytes for each one that it sends.
std::vector<ServerId> take_best_sources(const ClusterState& cluster, GroupId group,
                                        std::vector<ServerId>& candidates) {
  const auto get_cost = [&](ServerId server) {
    const auto is_in_own_slot = [&](const wire::Member& member) {
      return member.server() == server.value && member.slot() == cluster.find_slot(group);
    };
    return std::pair(std::ranges::none_of(cluster.get_group(group).members(), is_in_own_slot),
                     cluster.is_slow(server));
  };
  if (candidates.empty()) return {};
  const auto min_cost = get_cost(std::ranges::min(candidates, {}, get_cost));
  const auto is_best = [&](ServerId server) { return get_cost(server) == min_cost; };
  std::vector<ServerId> sources;
  std::ranges::copy_if(candidates, std::back_inserter(sources), is_best);
  std::erase_if(candidates, is_best);
  return sources;
}

Task<Result<std::vector<storage::BatchTotals>>> BatchFetcher::probe_source(
    ServerId source, ReplicaId replica, std::vector<EpochNumber> epochs) {
  wire::Message message;
  wire::CountBatchesRequest& request = *message.mutable_count_batches();
  request.set_container(replica.container.value);
  request.set_group(replica.group.value);
  request.mutable_epochs()->Add(epochs.begin(), epochs.end());
  const Response response =
      co_await scheduler_.get_peers().call_peer(source, std::move(message), policy_);
  CO_RETURN_IF_ERROR(response);
  const wire::CountBatchesResponse& counts = response->message.count_batches_response();
  if (counts.batch_counts_size() != std::ssize(epochs) ||
      counts.estimated_bytes_size() != std::ssize(epochs)) {
    co_return make_error(ErrorCode::kCorruption, "server {} did not count the batches of {} epochs",
                         source, epochs.size());
  }
  std::vector<storage::BatchTotals> totals;
  totals.reserve(epochs.size());
  for (int index = 0; index < counts.batch_counts_size(); ++index) {
    totals.push_back({counts.batch_counts(index), counts.estimated_bytes(index)});
  }
  co_return totals;
}

Task<BatchFetcher::Outcome> BatchFetcher::fetch_batches(ServerId source, ContainerId container,
                                                        storage::BatchSelection selection,
                                                        uint64_t estimated_bytes) {
  requested_bytes_ += estimated_bytes;
  while (true) {
    const Outcome outcome =
        co_await enqueue_request({source, container}, {selection, estimated_bytes});
    if (!outcome.is_preempted) co_return outcome;
  }
}

Task<std::vector<BatchFetcher::Outcome>> BatchFetcher::fetch_shares(
    const std::vector<ServerId>& sources, ReplicaId replica, EpochNumber epoch,
    uint64_t estimated_bytes) {
  const auto share_count = static_cast<uint32_t>(sources.size());
  std::vector<Task<Outcome>> shares;
  shares.reserve(share_count);
  for (uint32_t index = 0; index < share_count; ++index) {
    shares.push_back(fetch_batches(sources[index], replica.container,
                                   {epoch, replica.group, index, share_count},
                                   estimated_bytes / share_count));
  }
  return wait_for_all(std::move(shares));
}

Completion<BatchFetcher::Outcome> BatchFetcher::enqueue_request(QueueKey key, Request request) {
  const auto [queue, is_new_queue] = queues_.try_emplace(key);
  if (is_new_queue) waiting_keys_.push_back(key);
  const storage::BatchSelection selection = request.selection;
  // A seal order that was withdrawn and repeated can find the request of its predecessor.
  const auto [entry, is_new_request] = queue->second.waiting_requests.try_emplace(
      {selection.epoch, selection.group}, std::move(request));
  Request& queued = entry->second;
  if (is_new_request) remaining_bytes_ += queued.remaining_bytes;
  if (queued.selection.share_index != selection.share_index ||
      queued.selection.share_count != selection.share_count) {
    queued.selection = {selection.epoch, selection.group};
  }
  // Lets the other calls of this loop iteration join the stream.
  schedule_start({});
  Completion<Outcome> completion;
  queued.callbacks.emplace_back(completion.make_callback());
  return completion;
}

size_t BatchFetcher::count_urgent_requests(ContainerId container, const Requests& requests) const {
  return std::ranges::count_if(requests, [&](const Requests::value_type& entry) {
    return is_urgent_({container, entry.first.second});
  });
}

// A stream delivers its selections together, so an urgent one would wait for all of them.
bool BatchFetcher::should_preempt(QueueKey key) const {
  const Queue& queue = queues_.at(key);
  const size_t urgent_count = count_urgent_requests(key.second, queue.running_requests);
  return urgent_count != queue.running_requests.size() &&
         urgent_count + count_urgent_requests(key.second, queue.waiting_requests) != 0;
}

void BatchFetcher::schedule_start(Duration delay) {
  start_timer_ = context_.runtime.start_timer(delay, [this] { start_streams(); });
}

void BatchFetcher::start_streams() {
  // A request can become urgent while it waits.
  if (!waiting_keys_.empty()) schedule_start(context_.settings.heartbeat_interval);
  size_t urgent_count = std::ranges::count_if(running_keys_, [this](QueueKey key) {
    return count_urgent_requests(key.second, queues_.at(key).running_requests) != 0;
  });
  for (auto key = waiting_keys_.begin();
       key != waiting_keys_.end() && urgent_count < kMaxStreamCount;) {
    const bool is_urgent =
        count_urgent_requests(key->second, queues_.at(*key).waiting_requests) != 0;
    if (!is_urgent && running_keys_.size() >= kMaxStreamCount) {
      ++key;
      continue;
    }
    urgent_count += is_urgent;
    const QueueKey started_key = *key;
    key = waiting_keys_.erase(key);
    tasks_.spawn(serve_queue(started_key, is_urgent));
  }
}

Task<> BatchFetcher::serve_queue(QueueKey key, bool is_urgent) {
  running_keys_.insert(key);
  take_requests(key, is_urgent);
  Queue& queue = queues_.at(key);
  const Outcome outcome = co_await run_stream(key, queue.running_requests);
  for (auto& [id, request] : std::exchange(queue.running_requests, {})) {
    remaining_bytes_ -= request.remaining_bytes;
    for (auto& callback : request.callbacks) callback(request.shortage.value_or(outcome));
  }
  running_keys_.erase(key);
  if (queue.waiting_requests.empty()) {
    queues_.erase(key);
  } else {
    waiting_keys_.push_back(key);
  }
  if (queues_.empty()) requested_bytes_ = 0;
  schedule_start({});
}

void BatchFetcher::take_requests(QueueKey key, bool is_urgent) {
  auto& [waiting_requests, running_requests] = queues_.at(key);
  size_t batch_count = 0;
  for (auto next = waiting_requests.begin();
       next != waiting_requests.end() && batch_count < kMaxPresentBatchCount;) {
    const auto request = next++;
    const auto [epoch, group] = request->first;
    if (is_urgent && !is_urgent_({key.second, group})) continue;
    batch_count += context_.store.count_batches({key.second, group}, epoch);
    running_requests.insert(waiting_requests.extract(request));
  }
}

Task<BatchFetcher::Outcome> BatchFetcher::run_stream(QueueKey key, Requests& requests) {
  const ServerId source = key.first;
  const uint64_t stream_id = context_.runtime.generate_random();
  QueryCursor cursor{requests.begin()};
  const auto make_request = [&](uint64_t part_index, size_t max_bytes) {
    wire::Message message = make_part_request(stream_id, part_index, max_bytes);
    if (cursor.request == requests.end()) return message;
    if (part_index != 0) context_.increment_metric("repair_continuation_pages_total");
    *message.mutable_read_transfer()->mutable_batch_query() =
        build_query_page(key.second, requests, cursor);
    return message;
  };
  context_.increment_metric("batch_streams_total");
  const auto is_urgent = [&] {
    return count_urgent_requests(key.second, requests) != 0 || should_preempt(key);
  };
  PartStream stream(scheduler_, {source, stream_id, policy_, is_urgent, make_request});
  const Outcome outcome = co_await receive_parts(key, requests, stream);
  if (!outcome.is_ok() || outcome.is_preempted) {
    std::ignore =
        scheduler_.get_peers().call_peer(source, make_transfer_cancellation(stream_id), policy_);
  }
  co_return outcome;
}

wire::BatchQuery BatchFetcher::build_query_page(ContainerId container, const Requests& requests,
                                                QueryCursor& cursor) const {
  wire::BatchQuery query;
  query.set_container(container.value);
  const size_t max_count = context_.limits.page_range_count;
  for (size_t count = 0; cursor.request != requests.end() && count < max_count;) {
    const storage::BatchSelection& selection = cursor.request->second.selection;
    const storage::BatchRangePage page = context_.store.list_batches(
        {container, selection.group}, selection.epoch, cursor.range_cursor, max_count - count);
    wire::BatchQuery::Selection& encoded = *query.add_selections();
    encoded.set_epoch(selection.epoch);
    encoded.set_group(selection.group.value);
    encoded.set_share_index(selection.share_index);
    encoded.set_share_count(selection.share_count);
    if (const auto slot = context_.cluster.find_coded_slot(selection.group))
      encoded.set_slot(*slot);
    for (const auto& [first_key, last_sequence] : page.ranges) {
      wire::BatchRange& range = *encoded.add_present_ranges();
      range.set_rank(first_key.rank);
      range.set_session(first_key.session);
      range.set_first_sequence(first_key.sequence);
      range.set_last_sequence(last_sequence);
    }
    count += std::max<size_t>(page.ranges.size(), 1);
    cursor.range_cursor = page.next_cursor.value_or(0);
    if (!page.next_cursor) ++cursor.request;
  }
  query.set_has_more_pages(cursor.request != requests.end());
  return query;
}

Task<BatchFetcher::Outcome> BatchFetcher::receive_parts(QueueKey key, Requests& requests,
                                                        PartStream& stream) {
  const ContainerId container = key.second;
  const auto is_request_needed = [&](const Requests::value_type& entry) {
    return is_needed_({container, entry.first.second}, entry.first.first);
  };
  while (std::ranges::any_of(requests, is_request_needed)) {
    // Overdue parts count against no limit of the link.
    while (context_.store.get_buffered_bytes() > 2 * context_.limits.write_bytes) {
      co_await context_.store_drained.wait();
    }
    const Response response = co_await stream.read_part();
    if (!response.is_ok()) co_return {.source_status = response.status()};
    if (!response->message.has_read_transfer_response()) {
      co_return {.source_status = {ErrorCode::kCorruption, "a response is not part of a stream"}};
    }
    record_shortages(key.first, response->message.read_transfer_response(), requests);
    const Outcome outcome = append_part(container, requests, response->payload);
    context_.update_inbound_limits();
    if (!outcome.is_ok() || response->message.read_transfer_response().is_last()) co_return outcome;
    if (!response->payload.empty() && should_preempt(key)) co_return {.is_preempted = true};
  }
  co_return {.source_status = {ErrorCode::kEpochClosed, "the batches are no longer needed"}};
}

void BatchFetcher::record_shortages(ServerId source, const wire::ReadTransferResponse& response,
                                    Requests& requests) {
  for (const auto& shortage : response.shortages()) {
    Request* const request =
        find_or_null(requests, std::pair(shortage.epoch(), GroupId(shortage.group())));
    if (request == nullptr) continue;
    context_.increment_metric("fragment_shortages_total");
    request->shortage = {
        .source_status = make_error(ErrorCode::kUnavailable,
                                    "server {} found too few fragments of a batch of epoch {}",
                                    source, shortage.epoch()),
        .silent_slots = shortage.silent_slots()};
  }
}

BatchFetcher::Outcome BatchFetcher::append_part(ContainerId container, Requests& requests,
                                                const Buffer& payload) {
  if (payload.empty()) return {};
  const Result<std::vector<Batch>> batches = decode_batches(payload);
  if (!batches.is_ok()) return {.source_status = batches.status()};
  ++context_.progress_counter;
  context_.fetched_bytes += payload.size();
  context_.increment_metric("repaired_bytes_total", payload.size());
  context_.increment_metric("repaired_batches_total", batches->size());
  for (const Batch& batch : *batches) {
    const BatchHeader& header = batch.header;
    Request* const request = find_or_null(requests, std::pair(header.epoch, header.group));
    if (request == nullptr || header.container != container) {
      return {.source_status =
                  make_error(ErrorCode::kCorruption, "group {} of epoch {} was not requested",
                             header.group, header.epoch)};
    }
    const uint64_t byte_count = std::min<uint64_t>(batch.bytes.size(), request->remaining_bytes);
    request->remaining_bytes -= byte_count;
    remaining_bytes_ -= byte_count;
    if (!is_needed_({container, header.group}, header.epoch)) continue;
    // All slots have the same digest, so no later check would notice such a batch.
    if (batch.is_coded() && batch.slot != context_.cluster.find_slot(header.group)) {
      return {.source_status =
                  make_error(ErrorCode::kUnavailable, "server {} is not in slot {} of group {}",
                             context_.id, batch.slot, header.group)};
    }
    const Status status = context_.store.append_batch(batch);
    // The replica has installed the epoch, whose missing batches another stream has brought.
    if (!status.is_ok() && status.code() != ErrorCode::kEpochClosed)
      return {.store_status = status};
  }
  return {};
}

}  // namespace epochstore::server
