#include "storage/coding/fragment_request_queue.h"

#include "common/coding.h"
#include "common/error.h"
#include "common/hash.h"

namespace epochstore::storage {
namespace {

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
  unsent_ids_.clear();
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
    unsent_ids_[destination].push_back(std::move(id));
    schedule_sends();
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

void FragmentRequestQueue::schedule_sends() {
  if (send_timer_) return;
  send_timer_ = runtime_.start_timer({}, [this] {
    send_timer_.reset();
    for (auto& waiter : std::exchange(cancelled_waiters_, {})) waiter(make_missing_source_error());
    for (auto& [destination, ids] : std::exchange(unsent_ids_, {})) {
      source_tasks_->spawn(send_fragment_requests(destination, std::move(ids)));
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
