#include "agent/coordinator_relay.h"

#include <algorithm>

#include "agent/request_sharing.h"
#include "client/session/map_response.h"
#include "common/lookup.h"
#include "protocol/packed_map.h"

namespace epochstore::agent {
namespace {

// Keeps merged heartbeats below the size up to which a gateway sends them ahead of its queue.
constexpr size_t kMaxMergedBytes = size_t{16} << 10;

}  // namespace

void CoordinatorRelay::add_call(CallId id, Call call) {
  runtime_.get_metrics().increment("relayed_calls_total");
  const Duration max_delay = delays_.admit_call(call.request, call.writer_timeout, process_count_);
  calls_.emplace(id, PendingCall{std::move(call)});
  queue_call(id, max_delay);
}

void CoordinatorRelay::cancel_call(CallId id) {
  const auto pending = calls_.extract(id);
  if (!pending) return;
  delays_.end_call(pending.mapped().call.request);
  const RequestPointer& request = pending.mapped().request;
  if (!request) return;
  request->callers.erase(id);
  if (!request->callers.empty() || !request->leader_call) return;
  stop_sharing(request);
  leader_.cancel_call(*request->leader_call);
}

// One burst leaves in each interval of `max_delay`. The intervals follow the wall clock, so that
// the bursts of hosts with synchronized clocks coincide and share log entries.
void CoordinatorRelay::queue_call(CallId id, Duration max_delay) {
  queued_calls_.push_back(id);
  const Time now = runtime_.get_time();
  const Duration phase = max_delay == Duration() ? Duration() : last_burst_unix_time_ % max_delay;
  const Time burst_time = std::max(now, last_burst_time_ + (max_delay - phase));
  if (burst_timer_ && next_burst_time_ <= burst_time) return;
  next_burst_time_ = burst_time;
  burst_timer_ = runtime_.start_timer(burst_time - now, [this] { send_burst(); });
}

// The frames of one loop iteration share packets.
void CoordinatorRelay::send_burst() {
  burst_timer_.reset();
  last_burst_time_ = runtime_.get_time();
  last_burst_unix_time_ = std::chrono::milliseconds(runtime_.get_unix_milliseconds());
  std::vector<RequestPointer> requests;
  for (const CallId id : std::exchange(queued_calls_, {})) {
    PendingCall* const pending = find_or_null(calls_, id);
    if (pending == nullptr) continue;
    if (RequestPointer request = assign_request(id, *pending))
      requests.push_back(std::move(request));
  }
  for (const RequestPointer& request : requests) send_request(request);
}

CoordinatorRelay::RequestPointer CoordinatorRelay::assign_request(CallId id, PendingCall& pending) {
  const Call& call = pending.call;
  std::string key =
      pending.is_alone ? "" : make_sharing_key(call.request, call.unreachable_timeout);
  const RequestPointer* const shared = find_or_null(sharable_requests_, key);
  if (shared != nullptr && (*shared)->merged_bytes < kMaxMergedBytes) {
    SharedRequest& request = **shared;
    pending.request = *shared;
    pending.is_late = request.leader_call.has_value();
    request.callers.insert(id);
    request.merged_bytes += merge_request(call.request, request.message);
    return nullptr;
  }
  pending.request = std::make_shared<SharedRequest>(call.request, call.unreachable_timeout,
                                                    std::move(key), std::set{id});
  pending.is_late = false;
  if (!pending.request->key.empty()) {
    // The fence on one process must not refuse the others. No shared request needs it.
    pending.request->message.clear_route();
    sharable_requests_[pending.request->key] = pending.request;
  }
  return pending.request;
}

void CoordinatorRelay::send_request(const RequestPointer& request) {
  runtime_.get_metrics().increment("relayed_requests_total");
  wire::Message message = std::exchange(request->message, {});
  if (!message.get_epoch().wait_for_decision()) stop_sharing(request);
  if (message.has_get_cluster_map())
    message.mutable_get_cluster_map()->set_known_version(map_.version());
  request->leader_call =
      leader_.call(std::move(message), request->unreachable_timeout,
                   std::bind_front(&CoordinatorRelay::handle_response, this, request));
}

void CoordinatorRelay::stop_sharing(const RequestPointer& request) {
  const auto entry = sharable_requests_.find(request->key);
  if (entry != sharable_requests_.end() && entry->second == request)
    sharable_requests_.erase(entry);
}

void CoordinatorRelay::handle_response(const RequestPointer& request, Response response) {
  stop_sharing(request);
  request->leader_call.reset();
  if (response.is_ok()) record_map(response->message);
  while (!request->callers.empty()) {
    const CallId id = request->callers.extract(request->callers.begin()).value();
    PendingCall& pending = calls_.at(id);
    const bool is_merged_finish =
        request->merged_bytes != 0 && pending.call.request.has_finish_epoch();
    if ((pending.is_late && !is_decision(response)) ||
        (is_merged_finish && may_concern_one_rank(response))) {
      runtime_.get_metrics().increment("relay_retries_total");
      pending.request.reset();
      pending.is_alone = true;
      queue_call(id, {});
      continue;
    }
    delays_.end_call(pending.call.request);
    const bool opens_container = !pending.call.request.get_container().name().empty();
    calls_.extract(id).mapped().call.on_response(response);
    // One process of a launch checks each pin. One that asks by id was refused a pin, and must
    // itself have pruned before it tries again.
    if (opens_container && response.is_ok() && response->message.has_container_info()) {
      response->message.mutable_container_info()->clear_pins_to_check();
    }
  }
}

// Each process gets the whole map, since its own version may be older than the delta's base.
void CoordinatorRelay::record_map(wire::Message& response) {
  client::expand_map_delta(map_, response);
  const wire::ClusterMap& map = response.cluster_map();
  if (map.version() > map_.version() && is_valid_packed_map(map)) map_ = map;
}

}  // namespace epochstore::agent
