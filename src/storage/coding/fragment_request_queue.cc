#include "storage/coding/fragment_request_queue.h"

#include "common/coding.h"
#include "common/error.h"
#include "common/hash.h"
#include "common/lookup.h"

namespace epochstore::storage {
namespace {

// Above this size, a call's bytes cost more than its messages.
constexpr size_t kMinConcurrentCallBytes = size_t{64} << 10;

Status make_missing_source_error() {
  return {ErrorCode::kUnavailable, "the server has no connection to the group's other members"};
}

// The checksum alone would confuse records with equal data, of which a member may have only one.
uint64_t compute_id_hash(const FragmentId& id) {
  std::string fields;
  for (const uint64_t field : {id.object.high, id.object.low, id.order.epoch,
                               uint64_t{id.order.rank}, id.order.sequence}) {
    append_fixed(fields, field);
  }
  return compute_hash64(id.key, compute_hash64(fields, id.checksum));
}

}  // namespace

void FragmentRequestQueue::set_source(FragmentSource* source) {
  source_ = source;
  source_tasks_ = source != nullptr ? std::make_unique<TaskScope>() : nullptr;
  outboxes_.clear();
  ready_destinations_.clear();
  // The caller can be a destructor, so the waiters resume from the event loop.
  for (auto& [key, waiters] : std::exchange(waiters_, {})) {
    std::ranges::move(waiters, std::back_inserter(cancelled_waiters_));
  }
  if (!cancelled_waiters_.empty()) schedule_sends();
}

Completion<FragmentRequestQueue::BytesResult> FragmentRequestQueue::fetch_fragment(
    const Destination& destination, FragmentId id) {
  Completion<BytesResult> completion;
  if (source_ == nullptr) {
    completion.make_callback()(make_missing_source_error());
    return completion;
  }
  const auto [waiters, is_first] = waiters_.try_emplace({destination, false, compute_id_hash(id)});
  waiters->second.emplace_back(completion.make_callback());
  if (is_first) {
    Outbox& outbox = outboxes_[destination];
    outbox.byte_count += id.byte_count;
    outbox.ids.push_back(std::move(id));
    schedule_outbox(destination, outbox);
  }
  return completion;
}

Completion<FragmentRequestQueue::BytesResult> FragmentRequestQueue::fetch_plain_data(
    const Destination& destination, PlainRead read) {
  Completion<BytesResult> completion;
  if (source_ == nullptr) {
    completion.make_callback()(make_missing_source_error());
    return completion;
  }
  const RequestKey key{destination, true, ++plain_read_count_};
  waiters_[key].emplace_back(completion.make_callback());
  source_tasks_->spawn(send_plain_read(key, std::move(read)));
  return completion;
}

void FragmentRequestQueue::schedule_outbox(const Destination& destination, const Outbox& outbox) {
  if (outbox.call_count != 0 && outbox.byte_count < kMinConcurrentCallBytes) return;
  ready_destinations_.insert(destination);
  schedule_sends();
}

void FragmentRequestQueue::schedule_sends() {
  if (send_timer_) return;
  send_timer_ = runtime_.start_timer({}, [this] {
    send_timer_.reset();
    for (auto& waiter : std::exchange(cancelled_waiters_, {})) waiter(make_missing_source_error());
    for (const Destination& destination : std::exchange(ready_destinations_, {})) {
      Outbox* const outbox = find_or_null(outboxes_, destination);
      // A waiter of a call that fails at once can add ids, which the previous step then took.
      if (outbox == nullptr || outbox->ids.empty()) continue;
      outbox->byte_count = 0;
      ++outbox->call_count;
      source_tasks_->spawn(send_fragment_requests(destination, std::exchange(outbox->ids, {})));
    }
  });
}

Task<> FragmentRequestQueue::send_fragment_requests(Destination destination,
                                                    std::vector<FragmentId> ids) {
  std::vector<uint64_t> id_hashes;
  id_hashes.reserve(ids.size());
  for (const FragmentId& id : ids) id_hashes.push_back(compute_id_hash(id));
  Result<FragmentList> fragments = co_await source_->fetch_fragments(
      destination.replica, destination.slot, std::move(ids), destination.traffic_class);
  Outbox& outbox = outboxes_.at(destination);
  --outbox.call_count;
  if (!outbox.ids.empty()) {
    schedule_outbox(destination, outbox);
  } else if (outbox.call_count == 0) {
    outboxes_.erase(destination);
  }
  if (fragments.is_ok() && fragments->size() != id_hashes.size()) {
    fragments = make_error(ErrorCode::kUnavailable, "slot {} returned {} of {} fragments",
                           destination.slot, fragments->size(), id_hashes.size());
  }
  for (size_t index = 0; index < id_hashes.size(); ++index) {
    finish_request({destination, false, id_hashes[index]},
                   fragments.is_ok() ? BytesResult(std::move((*fragments)[index]))
                                     : BytesResult(fragments.status()));
  }
}

Task<> FragmentRequestQueue::send_plain_read(RequestKey key, PlainRead read) {
  const auto [replica, slot, traffic_class] = std::get<Destination>(key);
  finish_request(key,
                 co_await source_->fetch_plain_data(replica, slot, std::move(read), traffic_class));
}

void FragmentRequestQueue::finish_request(const RequestKey& key, const BytesResult& result) {
  auto waiters = waiters_.extract(key);
  for (Callback<BytesResult>& waiter : waiters.mapped()) waiter(result);
}

}  // namespace epochstore::storage
