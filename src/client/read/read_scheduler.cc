#include "client/read/read_scheduler.h"

#include <algorithm>
#include <set>

#include "client/read/read_error.h"
#include "client/read/scheduled_read.h"
#include "common/error.h"
#include "common/hash.h"
#include "protocol/coding/erasure_code.h"
#include "protocol/data/placement.h"
#include "protocol/rpc/request_tag.h"

namespace epochstore::client {
namespace {

// A larger request serves one process, since the agent copies the results of any further one.
constexpr size_t kMaxMixedRequestBytes = size_t{512} << 10;
// While servers defer requests, retries back off to this many heartbeat intervals.
constexpr int kMaxRetryDelayFactor = 32;
// An item can wait for several members in turn before its timeout takes effect.
constexpr int kWaitsPerTimeout = 8;
constexpr int kDecodingSampleCount = 8;  // What `decoding_latency_` roughly spans.

std::optional<ReplicaSelector::CellSlots> find_cell_slots(const ObjectId& object,
                                                          const ReadItem& item) {
  if (item.cells.selects_all()) return std::nullopt;
  const uint32_t data_count = item.cells.grid.data_count;
  const SlotRotation rotation(object, item.key, data_count);
  return {{static_cast<uint8_t>(rotation.get_slot(item.cells.index)),
           static_cast<uint8_t>(rotation.get_slot(data_count))}};
}

// All clients visit the chunks in this order, so the readers of a record need it at about the same
// time, and it is read from a disk or decoded once. The keys exceed all process ids.
uint64_t compute_chunk_order(const ObjectId& object, std::string_view key) {
  return uint64_t{1} << 63 | object.low >> 32 << 31 | compute_hash64(key, object.low) >> 33;
}

template <typename Values>
void erase_value(Values& values, typename Values::value_type value) {
  values.erase(std::remove(values.begin(), values.end(), value), values.end());
}

}  // namespace

void ReadScheduler::start_read(const std::shared_ptr<ReadCall>& call) {
  const ReadTarget& target = call->request.target;
  max_wait_ = std::min(timeouts_.peer_call, call->request.unreachable_timeout / kWaitsPerTimeout);
  // One allocation for all, since a read of small values has thousands.
  struct Block {
    std::shared_ptr<TickingClock> clock;
    std::vector<Item> items;
  };
  const auto block = std::make_shared<Block>(clock_.lock());
  if (!block->clock) {
    clock_ = block->clock = std::make_shared<TickingClock>(runtime_, settings_.suspect_timeout);
  }
  block->items.reserve(call->request.items.size());
  for (uint32_t index = 0; index < call->request.items.size(); ++index) {
    if (!call->is_pending(index)) continue;
    const ReadItem& item = call->request.items[index];
    const bool is_hot = !item.region.empty() && selector_.count_access(compute_hash64(
                                                    item.key, target.object.low + target.epoch));
    const ReplicaPolicy policy = is_hot ? ReplicaPolicy::kSpread : target.policy;
    const uint64_t queue_key = item.cells.selects_all()
                                   ? call->request.process_id
                                   : compute_chunk_order(target.object, item.key);
    unassigned_items_.emplace_back(
        block, &block->items.emplace_back(call, *block->clock, index, policy,
                                          find_cell_slots(target.object, item), queue_key));
  }
  schedule_dispatch();
}

void ReadScheduler::schedule_dispatch() {
  if (!dispatch_timer_) dispatch_timer_ = runtime_.start_timer({}, [this] { dispatch_items(); });
}

void ReadScheduler::mark_changed(ServerId server) {
  if (!std::exchange(servers_[server.value].is_changed, true)) changed_servers_.push_back(server);
}

void ReadScheduler::dispatch_items() {
  dispatch_timer_.reset();
  const wire::ClusterMap& map = monitor_.get_map();
  selector_.update_map(map);
  servers_.resize(std::max(servers_.size(), static_cast<size_t>(map.servers_size())));
  for (const ServerId server : changed_servers_) {
    if (!is_bypassed(server)) continue;
    reassign_queue({server, false});
    if (servers_[server.value].degraded_queue) reassign_queue({server, true});
  }
  const Time now = runtime_.get_time();
  for (const ItemPointer& item : std::exchange(unassigned_items_, {})) assign_item(item, now);

  while (inbound_window_.is_open() && !blocked_servers_.empty()) {
    const ServerId server = blocked_servers_.front();
    blocked_servers_.pop_front();
    servers_[server.value].is_blocked = false;
    fill_windows(server, /*should_steal=*/false);
    mark_changed(server);
  }
  const std::vector<ServerId> servers = std::exchange(changed_servers_, {});
  for (const bool should_steal : {false, true}) {
    for (const ServerId server : servers) {
      servers_[server.value].is_changed = false;
      fill_windows(server, should_steal);
    }
  }
  schedule_balancing();
}

void ReadScheduler::fill_windows(ServerId server, bool should_steal) {
  for (const Route route : {Route{server, false}, Route{server, true}}) {
    if (route.is_degraded && !servers_[server.value].degraded_queue) continue;
    for (Items items; !(items = take_items(route, should_steal)).empty();) {
      send_request(route, std::move(items), RequestKind::kOrdinary);
    }
  }
}

ReadScheduler::Route ReadScheduler::get_route(ServerId server, const Item& item) const {
  return {server, item.cell_slots && !selector_.has_slot(item.get_request().group, server,
                                                         item.cell_slots->owner)};
}

ReadScheduler::Queue& ReadScheduler::get_queue(Route route) {
  ServerState& state = servers_[route.server.value];
  if (!route.is_degraded) return state.queue;
  if (!state.degraded_queue) state.degraded_queue = std::make_unique<Queue>();
  return *state.degraded_queue;
}

void ReadScheduler::assign_item(const ItemPointer& item, Time now) {
  item->call->poll_cancellation();
  if (!item->is_pending() || item->queue_route) return;
  const auto is_avoided = [&](ServerId server) {
    const Route route = get_route(server, *item);
    // An overloaded owner can be silent too, and decoding its cells would add to the overload.
    const bool is_owner = item->cell_slots && !route.is_degraded;
    const ServerState& state = servers_[server.value];
    return (is_owner ? is_bypassed(server) : is_silent(server)) ||
           state.queue.stuck_request_count != 0 ||
           (route.is_degraded &&
            (is_slow(server, now) ||
             (state.degraded_queue && state.degraded_queue->stuck_request_count != 0)));
  };
  while (const auto server = choose_replica(*item, item->policy, is_avoided, now)) {
    const Route route = get_route(*server, *item);
    const bool is_probe = !is_reachable(route, *item);
    // An unreachable route gets one request at a time. The other items wait for a retry, so that
    // their timeouts run.
    const Queue& queue = get_queue(route);
    if (is_probe && (queue.stuck_request_count != 0 ||
                     queue.queued_bytes >= queue.window.get_request_bytes())) {
      item->tried_servers.push_back(*server);
      continue;
    }
    if (item->repeats_failed_decoding(route) && enforce_timeout(*item)) return;
    return enqueue_item(item, route, now);
  }
  handle_exhausted_item(item);
}

void ReadScheduler::enqueue_item(const ItemPointer& item, Route route, Time now) {
  Queue& queue = get_queue(route);
  if (item->is_urgent()) {
    queue.own_items.push_urgent(item);
  } else {
    queue.own_items.push_back(item->queue_key, item);
  }
  item->queue_route = route;
  item->queue_time = now;
  queue.queued_bytes += item->get_window_cost(route);
  queued_cell_count_ += item->cell_slots.has_value();
  selector_.add_outstanding_bytes(route.server, item->get_cost());
  mark_changed(route.server);
  for (const auto& [server, is_learner, slot] : selector_.get_members(item->get_request().group)) {
    if (server == route.server || is_learner) continue;
    if (item->cell_slots && slot != item->cell_slots->owner) continue;
    servers_[server.value].queue.stealable_items.push_back(/*key=*/0, item);
    mark_changed(server);
  }
}

bool ReadScheduler::is_bypassed(ServerId server) {
  const ServerLink& link = links_.get_link(server);
  const PeerHealth health = link.get_health();
  return health == PeerHealth::kDown ||
         (health == PeerHealth::kSilent &&
          link.get_silence() >= std::min<Duration>(max_wait_, settings_.lag_timeout));
}

bool ReadScheduler::is_reachable(Route route, const Item& item) {
  if (is_bypassed(route.server)) return false;
  return !route.is_degraded ||
         std::cmp_greater_equal(
             std::ranges::count_if(selector_.get_members(item.get_request().group),
                                   [&](const auto& member) { return !is_bypassed(member.server); }),
             item.get_data_count());
}

void ReadScheduler::dequeue_item(Item& item) {
  const std::optional<Route> route = std::exchange(item.queue_route, std::nullopt);
  if (!route) return;
  get_queue(*route).queued_bytes -= item.get_window_cost(*route);
  queued_cell_count_ -= item.cell_slots.has_value();
  selector_.remove_outstanding_bytes(route->server, item.get_cost());
}

void ReadScheduler::reassign_queue(Route route) {
  for (auto& items = get_queue(route).own_items; !items.empty(); items.pop_front()) {
    if (items.front()->queue_route != route) continue;
    dequeue_item(*items.front());
    unassigned_items_.push_back(std::move(items.front()));
  }
}

std::optional<ServerId> ReadScheduler::choose_replica(const Item& item, ReplicaPolicy policy,
                                                      ReplicaSelector::Predicate is_avoided,
                                                      Time now) {
  ReplicaSelector::Query query{item.get_request().group, policy, item.tried_servers, now};
  query.cells = item.cell_slots;
  if (query.policy == ReplicaPolicy::kSpread) query.random = runtime_.generate_random();
  const auto can_share_request = [&](ServerId server) {
    const size_t queued_bytes = servers_[server.value].queue.queued_bytes;
    return queued_bytes != 0 && queued_bytes + item.get_cost() <= Request::kSmallBytes;
  };
  return selector_.choose_server(query, is_avoided, can_share_request);
}

ReadScheduler::Items ReadScheduler::take_items(Route route, bool should_steal) {
  const ServerId server = route.server;
  ServerState& state = servers_[server.value];
  ReadWindow& window = get_queue(route).window;
  auto& queue = should_steal ? get_queue(route).stealable_items : get_queue(route).own_items;
  if (queue.empty()) return {};
  const Time now = runtime_.get_time();
  // Other clients may have begun to use the server.
  if (window.is_empty() && now - state.response_time > settings_.suspect_timeout) {
    window.reset_size();
  }
  bool can_send = window.is_open() &&
                  (!should_steal || (!is_silent(server) && state.queue.stuck_request_count == 0));
  if (can_send && !inbound_window_.is_open()) {
    can_send = false;
    if (!std::exchange(state.is_blocked, true)) blocked_servers_.push_back(server);
  }
  Items items;
  for (size_t byte_count = 0; !queue.empty(); queue.pop_front()) {
    Item& item = *queue.front();
    item.call->poll_cancellation();
    if (!item.is_pending()) dequeue_item(item);
    if (should_steal ? !item.queue_route || item.has_tried(server) : item.queue_route != route) {
      continue;
    }
    // A stolen record is read from two disks if its neighbours use the preferred replica.
    if (should_steal && can_send) {
      if (const Time steal_time = item.queue_time + latency_.get_hedge_delay(); now < steal_time) {
        start_steal_timer(server, steal_time - now);
        break;
      }
    }
    byte_count += item.get_window_cost(route);
    if (items.empty()
            ? !can_send && (should_steal || !item.is_urgent())
            : byte_count > window.get_request_bytes() || !item.can_share_request(*items.front())) {
      break;
    }
    if (byte_count > kMaxMixedRequestBytes && !items.empty() &&
        item.get_process_id() != items.front()->get_process_id()) {
      break;
    }
    dequeue_item(item);
    items.push_back(std::move(queue.front()));
  }
  if (!items.empty()) queue.end_turn(items.back()->get_process_id());
  if (should_steal && !items.empty()) {
    runtime_.get_metrics().increment("client_read_stolen_items_total",
                                     static_cast<double>(items.size()));
  }
  return items;
}

void ReadScheduler::start_steal_timer(ServerId server, Duration delay) {
  if (servers_[server.value].steal_timer) return;
  servers_[server.value].steal_timer = runtime_.start_timer(delay, [this, server] {
    servers_[server.value].steal_timer.reset();
    mark_changed(server);
    schedule_dispatch();
  });
}

void ReadScheduler::send_request(Route route, Items items, RequestKind kind) {
  const ServerId server = route.server;
  auto request = std::make_unique<Request>(route, std::move(items), kind, runtime_.get_time());
  request->was_unreachable = is_silent(server) || !is_reachable(route, *request->items.front());
  wire::Message message;
  wire::ReadRequest& body = *message.mutable_read();
  *body.mutable_view() = request->items.front()->get_target().encode_view();
  body.set_is_hedge(kind == RequestKind::kHedge);
  message.set_request_id(encode_request_tag(request->items.front()->get_process_id()));
  body.set_should_verify_blocks(kind == RequestKind::kVerification);
  if (kind != RequestKind::kVerification) request->read_id = next_read_id_++;
  body.set_read_id(request->read_id);
  size_t byte_count = 0;
  const ReadTarget* last_target = nullptr;
  uint32_t object_index = 0;
  for (const ItemPointer& item : request->items) {
    const ReadTarget& target = item->get_target();
    if (last_target == nullptr || last_target->object != target.object ||
        last_target->fill_value != target.fill_value || last_target->grid != target.grid) {
      object_index = append_read_object(body, target);
      last_target = &target;
    }
    wire::ReadRequest::Item& entry = append_read_item(body, object_index, item->get_request());
    if (route.is_degraded && item->cell_slots) {
      entry.set_avoided_slot(item->cell_slots->owner);
      if (const auto slot = choose_slow_slot(*item, server)) entry.set_slow_slot(*slot);
      runtime_.get_metrics().increment("client_read_degraded_items_total");
    }
    item->tried_servers.push_back(server);
    item->requests.push_back(request.get());
    if (!item->timeout_start_time) {
      item->timeout_start_time = item->clock.get_time();
      item->progress_check_time = request->send_time;
    }
    byte_count += item->get_window_cost(route);
    request->cost += item->get_cost();
  }
  Queue& queue = get_queue(route);
  request->ticket = queue.window.add_request(byte_count);
  request->position = queue.send_times.insert(queue.send_times.end(), request->send_time);
  request->inbound_bytes = request->cost;
  inbound_window_.add_request(request->cost);
  selector_.add_outstanding_bytes(server, byte_count);
  start_request_timer(*request, get_hedge_delay(*request));
  runtime_.get_metrics().increment("client_read_requests_total");
  links_.get_link(server).call(std::move(message), {}, wire::Message::kReadResponse,
                               [this, request = std::move(request)](const Response& response) {
                                 handle_response(*request, response);
                               });
}

void ReadScheduler::release_window(Request& request) {
  if (const auto ticket = std::exchange(request.ticket, std::nullopt)) {
    Queue& queue = get_queue(request.route);
    queue.window.remove_request(*ticket);
    queue.send_times.erase(request.position);
    selector_.remove_outstanding_bytes(request.route.server, ticket->byte_count);
  }
  mark_changed(request.route.server);
  release_inbound_bytes(request);
}

void ReadScheduler::release_inbound_bytes(Request& request) {
  inbound_window_.remove_request(std::exchange(request.inbound_bytes, 0));
  schedule_dispatch();
}

void ReadScheduler::handle_response(Request& request, const Response& response) {
  request.timer.reset();
  get_queue(request.route).stuck_request_count -= request.is_stuck;
  for (const ItemPointer& item : request.items) {
    erase_value(item->requests, &request);
  }
  if (!response.is_ok()) {
    const Status error = response.status();
    runtime_.get_metrics().increment("client_read_failovers_total");
    for (const ItemPointer& item : request.items) {
      item->last_error = error;
      // An outage is no failure of the item.
      if (!request.was_unreachable) item->record_failure(request.route.server);
      if (item->is_pending() && is_final_read_error(error.code())) {
        item->call->fail_items(convert_request_error(item->get_target(), error));
      }
      unassigned_items_.push_back(item);
    }
  } else if (response->message.read_response().is_declined()) {
    if (request.read_id != 0) {
      decline_latency_ = runtime_.get_time() - request.send_time;
      delay_next_probe();
    }
    for (const ItemPointer& item : request.items) {
      erase_value(item->tried_servers, request.route.server);
      if (item->requests.empty()) unassigned_items_.push_back(item);
    }
  } else {
    servers_[request.route.server.value].response_time = runtime_.get_time();
    servers_[request.route.server.value].peak_bytes_per_second =
        response->message.read_response().peak_bytes_per_second();
    if (request.kind == RequestKind::kHedge) next_probe_time_.reset();
    monitor_.observe_map_version(response->message.read_response().map_version());
    const size_t served_count = accept_results(request, *response);
    // A deferral or an error is quick, but must not widen the windows.
    if (served_count != 0) record_latency(request);
    cancel_duplicates(request);
    // The served items have made room for as many that were deferred, or waited for this probe.
    if (has_deferred_items_ || retry_delay_factor_ > 1 || request.was_unreachable) {
      retry_items(served_count);
    }
  }
  release_window(request);
}

void ReadScheduler::record_latency(const Request& request) {
  ServerState& state = servers_[request.route.server.value];
  const Duration latency = state.response_time - request.send_time;
  if (!request.route.is_degraded) {
    state.answered_send_time = std::max(state.answered_send_time, request.send_time);
    if (latency < latency_.get_hedge_delay())
      selector_.record_timely_response(request.route.server, request.send_time);
    latency_.add_sample(latency);
  } else {
    decoding_latency_ = get_decoding_latency();
    decoding_latency_ += (latency - decoding_latency_) / kDecodingSampleCount;
    decoding_time_ = state.response_time;
  }
  Queue& queue = get_queue(request.route);
  queue.served_time = state.response_time;
  queue.latency = latency;
  if (request.ticket) {
    queue.window.record_latency(*request.ticket, latency, latency_.get_target_latency());
  }
  if (request.has_silence) return;
  state.has_lagged = false;
  inbound_window_.record_response(state.response_time, request.cost);
}

size_t ReadScheduler::accept_results(const Request& request, const Envelope& response) {
  const auto& results = response.message.read_response().items();
  Items corrupt_items;
  size_t served_count = 0;
  size_t offset = 0;
  for (int index = 0; const ItemPointer& item : request.items) {
    if (index < results.size()) {
      const wire::ReadResponse::Item& result = results[index++];
      const size_t size = std::min<uint64_t>(result.byte_count(), response.payload.size() - offset);
      if (item->is_pending() && !accept_result(request.route.server, *item, result,
                                               response.payload.slice(offset, size))) {
        corrupt_items.push_back(item);
      }
      if (item->is_pending()) item->record_failure(request.route.server);
      item->has_failed_decoding |= item->needs_peers(request.route);
      offset += size;
    } else if (index != 0) {
      // The values exceeded the server's response limit.
      erase_value(item->tried_servers, request.route.server);
    } else {
      // The server is overloaded, which must not count as being unreachable.
      item->timeout_start_time = item->clock.get_time();
      has_deferred_items_ = true;
    }
    if (item->is_pending()) {
      unassigned_items_.push_back(item);
    } else {
      ++served_count;
    }
  }
  if (!corrupt_items.empty() && request.kind != RequestKind::kVerification) {
    send_request(request.route, std::move(corrupt_items), RequestKind::kVerification);
  }
  return served_count;
}

// Ends the other requests for the items of `winner` that have become useless.
void ReadScheduler::cancel_duplicates(const Request& winner) {
  std::set<uint64_t> visited_ids;
  for (const ItemPointer& item : winner.items) {
    for (Request* const loser : item->requests) {
      if (item->is_pending() || loser->read_id == 0 || !visited_ids.insert(loser->read_id).second) {
        continue;
      }
      if (loser->send_time < winner.send_time && !item->cell_slots) {
        selector_.record_late_request(loser->route.server, loser->send_time, runtime_.get_time());
      }
      cancel_if_useless(*loser);
    }
  }
}

void ReadScheduler::cancel_if_useless(Request& request) {
  if (request.read_id == 0 || std::ranges::any_of(request.items, &Item::is_pending)) return;
  wire::Message message;
  message.mutable_read()->set_cancelled_read_id(std::exchange(request.read_id, 0));
  links_.get_link(request.route.server)
      .call(std::move(message), {}, wire::Message::kReadResponse, [](const Response&) {});
}

bool ReadScheduler::accept_result(ServerId server, Item& item,
                                  const wire::ReadResponse::Item& result, const Buffer& bytes) {
  if (result.has_error()) {
    item.last_error = decode_error(result.error());
    if (item.last_error.code() == ErrorCode::kNotFound) {
      item.call->complete_item(item.index, std::nullopt);
      return true;
    }
    if (is_final_read_error(item.last_error.code())) item.call->fail_items(item.last_error);
    runtime_.get_metrics().increment("client_read_failovers_total");
    return true;
  }
  const bool has_known_size = !item.get_request().region.empty() && result.records().empty();
  std::optional<RegionData> data = RegionData::split_bytes(result.records(), bytes);
  const bool has_valid_blocks =
      !data || std::ranges::all_of(data->records, &StoredRecord::has_valid_checksums);
  if (data && has_valid_blocks &&
      bytes.size() == (has_known_size ? item.get_request().byte_count : result.byte_count()) &&
      compute_hash64(data->bytes.view()) == result.checksum()) {
    data->omitted_value_bytes = result.omitted_value_bytes();
    item.call->complete_item(item.index, std::move(data));
    return true;
  }
  runtime_.get_metrics().increment("client_read_checksum_failures_total");
  runtime_.get_metrics().increment("client_read_failovers_total");
  item.last_error = make_error(ErrorCode::kCorruption,
                               "{} bytes from server {} fail their checksum", bytes.size(), server);
  return has_valid_blocks;
}

// An item that waits behind others is not unreachable, so its timeout runs from the last time that
// a member which may still serve it has served another. Decoding fails alike on all members.
bool ReadScheduler::enforce_timeout(Item& item) {
  const Time check_time = std::exchange(item.progress_check_time, runtime_.get_time());
  const auto has_progress = [&](const ReplicaSelector::Member& member) {
    const Route route = get_route(member.server, item);
    return get_queue(route).served_time > check_time && !item.is_failing_at(member.server) &&
           !(item.repeats_failed_decoding(route) && !is_reachable(route, item));
  };
  const auto is_promising = [&](const Request* request) {
    return is_reachable(request->route, item) && !item.repeats_failed_decoding(request->route);
  };
  const GroupId group = item.get_request().group;
  if (!item.timeout_start_time || std::ranges::any_of(selector_.get_members(group), has_progress)) {
    item.timeout_start_time = item.clock.get_time();
  }
  const Duration timeout = item.call->request.unreachable_timeout;
  if (item.clock.get_time() - *item.timeout_start_time < timeout ||
      std::ranges::any_of(item.requests, is_promising)) {
    return false;
  }
  item.call->fail_items(make_unreadable_error(group, timeout, item.last_error));
  return true;
}

void ReadScheduler::handle_exhausted_item(const ItemPointer& item) {
  const Status& error = item->last_error;
  const bool has_failed_everywhere = item->requests.empty();
  if (has_failed_everywhere && is_refusal(error.code())) {
    item->call->fail_items(error);
  } else if (has_failed_everywhere && is_allocation_error(error)) {
    item->call->fail_items(make_allocation_error());
  } else if (!enforce_timeout(*item) && !std::exchange(item->is_awaiting_retry, true)) {
    if (!has_deferred_items_ && retry_delay_factor_ == 1) monitor_.request_refresh();
    retry_items_.push_back(item);
    if (retry_timer_) return;
    Duration delay = settings_.heartbeat_interval;
    retry_delay_factor_ = std::exchange(has_deferred_items_, false)
                              ? std::min(2 * retry_delay_factor_, kMaxRetryDelayFactor)
                              : 1;
    if (retry_delay_factor_ > 1)
      delay *= 1 + static_cast<int>(runtime_.generate_random() % retry_delay_factor_);
    retry_timer_ = runtime_.start_timer(delay, [this] {
      retry_timer_.reset();
      runtime_.get_metrics().increment("client_read_retries_total");
      retry_items(retry_items_.size());
    });
  }
}

void ReadScheduler::retry_items(size_t max_count) {
  for (; max_count != 0 && !retry_items_.empty(); --max_count, retry_items_.pop_front()) {
    Item& item = *unassigned_items_.emplace_back(std::move(retry_items_.front()));
    item.is_awaiting_retry = false;
    item.tried_servers.clear();
    for (const Request* request : item.requests)
      item.tried_servers.push_back(request->route.server);
  }
  schedule_dispatch();
}

}  // namespace epochstore::client
