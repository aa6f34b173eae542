#include "client/read/read_scheduler.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <set>

#include "client/read/read_error.h"
#include "client/read/ticking_clock.h"
#include "common/error.h"
#include "common/hash.h"
#include "protocol/coding/erasure_code.h"
#include "protocol/data/placement.h"
#include "protocol/rpc/request_tag.h"

namespace epochstore::client {
namespace {

// Up to this size, saving a request is worth more than an even load.
constexpr size_t kSharedRequestBytes = size_t{64} << 10;
// A larger request serves one process, since the agent copies the results of any further one.
constexpr size_t kMaxMixedRequestBytes = size_t{512} << 10;
// While servers defer requests, retries back off to this many heartbeat intervals.
constexpr int kMaxRetryDelayFactor = 32;
// A hedge for cells takes two round trips, and moves k whole fragments.
constexpr int kCellHedgeDelayFactor = 4;
// A server that has failed an item this often is not expected to serve it. An outage explains two.
constexpr int kMaxFailureCount = 4;

std::optional<ReplicaSelector::CellSlots> find_cell_slots(const ObjectId& object,
                                                          const ReadItem& item) {
  if (item.cells.selects_all()) return std::nullopt;
  const uint32_t data_count = item.cells.grid.data_count;
  const SlotRotation rotation(object, item.key, data_count);
  return {{static_cast<uint8_t>(rotation.get_slot(item.cells.index)),
           static_cast<uint8_t>(rotation.get_slot(data_count))}};
}

template <typename Values>
void erase_value(Values& values, typename Values::value_type value) {
  values.erase(std::remove(values.begin(), values.end(), value), values.end());
}

}  // namespace

struct ReadScheduler::Item {
  const std::shared_ptr<ReadCall> call;
  const TickingClock& clock;
  const uint32_t index;
  const ReplicaPolicy policy;
  const std::optional<ReplicaSelector::CellSlots> cell_slots;

  std::optional<ServerId> queue_server;  // The server in whose `own_items` it waits.
  absl::InlinedVector<ServerId, 4> tried_servers;
  absl::InlinedVector<Request*, 2> requests;  // Those without a response, oldest first.
  Time queue_time;
  std::optional<Duration> timeout_start_time;  // On `clock`.
  Time progress_check_time;                    // Responses after it may restart the timeout.
  std::vector<ServerId> failed_servers;        // Each up to kMaxFailureCount times.
  Status last_error;
  bool is_awaiting_retry = false;

  const ReadTarget& get_target() const { return call->request.target; }
  const ReadItem& get_request() const { return call->request.items[index]; }
  uint64_t get_process_id() const { return call->request.process_id; }
  size_t get_cost() const { return get_request().get_cost(); }
  size_t get_window_cost(Route route) const {
    return get_cost() * (route.is_degraded ? get_request().cells.grid.data_count : 1);
  }
  bool is_pending() const { return call->is_pending(index); }
  bool is_lookup() const { return get_target().object == kCatalogObject; }
  // A process that opens its objects does not wait behind the reads of those that already have.
  bool is_urgent() const { return is_lookup() || call->request.is_urgent; }
  bool can_share_request(const Item& other) const {
    return get_target().has_same_view(other.get_target()) && is_urgent() == other.is_urgent() &&
           is_lookup() == other.is_lookup();
  }
  bool has_tried(ServerId server) const { return std::ranges::count(tried_servers, server) != 0; }
  bool is_failing_at(ServerId server) const {
    return std::ranges::count(failed_servers, server) == kMaxFailureCount;
  }
};

struct ReadScheduler::Request {
  Route route;
  Items items;  // They have one view.
  RequestKind kind = RequestKind::kOrdinary;
  Time send_time;
  std::optional<ReadWindow::Ticket> ticket;  // Empty once the request is abandoned.
  std::unique_ptr<Timer> timer;
  std::optional<std::list<const Request*>::iterator> owner_position;  // In `owner_requests_`.
  bool was_bypassed = false;                                          // Its server, at `send_time`.
  bool is_stuck = false;  // See ServerState::stuck_request_count.
  uint64_t read_id = 0;   // 0 once the request is cancelled, or if it cannot be.
};

void ReadScheduler::start_read(const std::shared_ptr<ReadCall>& call) {
  const ReadTarget& target = call->request.target;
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
    unassigned_items_.emplace_back(
        block, &block->items.emplace_back(call, *block->clock, index, policy,
                                          find_cell_slots(target.object, item)));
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
    if (is_bypassed(server)) reassign_queue(server);
  }
  const Time now = runtime_.get_time();
  for (const ItemPointer& item : std::exchange(unassigned_items_, {})) queue_item(item, now);

  const std::vector<ServerId> servers = std::exchange(changed_servers_, {});
  for (const bool should_steal : {false, true}) {
    for (const ServerId server : servers) {
      servers_[server.value].is_changed = false;
      for (const Route route : {Route{server, false}, Route{server, true}}) {
        if (route.is_degraded && !servers_[server.value].degraded_queue) continue;
        for (Items items; !(items = take_items(route, should_steal)).empty();) {
          send_request(route, std::move(items), RequestKind::kOrdinary);
        }
      }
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

void ReadScheduler::queue_item(const ItemPointer& item, Time now) {
  item->call->poll_cancellation();
  if (!item->is_pending() || item->queue_server) return;
  const auto is_avoided = [&](ServerId server) {
    return is_bypassed(server) ||
           (item->cell_slots && servers_[server.value].stuck_request_count != 0);
  };
  item->queue_server = choose_replica(*item, item->policy, is_avoided, now);
  if (!item->queue_server) return handle_exhausted_item(item);
  Queue& queue = get_queue(get_route(*item->queue_server, *item));
  if (item->is_urgent()) {
    queue.own_items.push_front(item->get_process_id(), item);
  } else {
    queue.own_items.push_back(item->get_process_id(), item);
  }
  item->queue_time = now;
  servers_[item->queue_server->value].queued_bytes += item->get_cost();
  selector_.add_outstanding_bytes(*item->queue_server, item->get_cost());
  mark_changed(*item->queue_server);
  for (const auto& [server, is_learner, slot] : selector_.get_members(item->get_request().group)) {
    if (server == item->queue_server || is_learner) continue;
    if (item->cell_slots && slot != item->cell_slots->owner) continue;
    get_queue(get_route(server, *item)).stealable_items.push_back(/*process_id=*/0, item);
    mark_changed(server);
  }
}

// An overloaded server can be silent too.
bool ReadScheduler::is_bypassed(ServerId server) {
  const PeerHealth health = links_.get_link(server).get_health();
  return health == PeerHealth::kDown || (health == PeerHealth::kSilent && !are_owners_overloaded());
}

void ReadScheduler::dequeue_item(Item& item) {
  if (!item.queue_server) return;
  servers_[item.queue_server->value].queued_bytes -= item.get_cost();
  selector_.remove_outstanding_bytes(*item.queue_server, item.get_cost());
  item.queue_server.reset();
}

void ReadScheduler::reassign_queue(ServerId server) {
  ServerState& state = servers_[server.value];
  for (Queue* const queue : {&state.queue, state.degraded_queue.get()}) {
    for (; queue != nullptr && !queue->own_items.empty(); queue->own_items.pop_front()) {
      ItemPointer& item = queue->own_items.front();
      if (item->queue_server != server) continue;
      dequeue_item(*item);
      unassigned_items_.push_back(std::move(item));
    }
  }
}

std::optional<ServerId> ReadScheduler::choose_replica(const Item& item, ReplicaPolicy policy,
                                                      ReplicaSelector::Predicate is_avoided,
                                                      Time now) {
  ReplicaSelector::Query query{item.get_request().group, policy, item.tried_servers, now};
  query.cells = item.cell_slots;
  if (query.policy == ReplicaPolicy::kSpread) query.random = runtime_.generate_random();
  const auto can_share_request = [&](ServerId server) {
    const size_t queued_bytes = servers_[server.value].queued_bytes;
    return queued_bytes != 0 && queued_bytes + item.get_cost() <= kSharedRequestBytes;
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
  // A bypassed server has the items that no other can serve, whose timeouts must start.
  const bool can_steal = !is_bypassed(server) && state.stuck_request_count == 0;
  const bool can_send =
      should_steal ? can_steal && window.is_open() : is_bypassed(server) || window.is_open();
  Items items;
  for (size_t byte_count = 0; !queue.empty(); queue.pop_front()) {
    Item& item = *queue.front();
    item.call->poll_cancellation();
    if (!item.is_pending()) dequeue_item(item);
    if (should_steal ? !item.queue_server || item.has_tried(server) : item.queue_server != server) {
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
  request->was_bypassed = links_.get_link(server).is_bypassed();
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
      runtime_.get_metrics().increment("client_read_degraded_items_total");
    }
    item->tried_servers.push_back(server);
    item->requests.push_back(request.get());
    if (!item->timeout_start_time) {
      item->timeout_start_time = item->clock.get_time();
      item->progress_check_time = request->send_time;
    }
    byte_count += item->get_window_cost(route);
  }
  request->ticket = get_queue(route).window.add_request(byte_count);
  if (request->items.front()->cell_slots && !route.is_degraded) {
    request->owner_position = owner_requests_.insert(owner_requests_.end(), request.get());
  }
  selector_.add_outstanding_bytes(server, byte_count);
  start_request_timer(*request, get_hedge_delay(*request->items.front()));
  runtime_.get_metrics().increment("client_read_requests_total");
  links_.get_link(server).call(std::move(message), {}, wire::Message::kReadResponse,
                               [this, request = std::move(request)](const Response& response) {
                                 handle_response(*request, response);
                               });
}

void ReadScheduler::start_request_timer(Request& request, Duration delay) {
  delay = std::min(delay, timeouts_.max_hedge_delay);
  request.timer = runtime_.start_timer(delay, [this, &request, delay] {
    const Time now = runtime_.get_time();
    // A server that answers requests does not count as stuck, however long its queue is, unless it
    // answers ones that were sent much later.
    const ServerState& state = servers_[request.route.server.value];
    const Time progress_time = std::max(request.send_time, state.response_time);
    const Duration timeout = request.items.front()->cell_slots && are_owners_overloaded()
                                 ? timeouts_.peer_call
                                 : Duration(settings_.lag_timeout);
    if (is_bypassed(request.route.server) || now - progress_time >= timeout ||
        state.answered_send_time >= request.send_time + timeout) {
      return abandon_request(request);
    }
    if (!request.route.is_degraded &&
        now - request.send_time >= get_hedge_delay(*request.items.front())) {
      hedge_items(request);
    }
    start_request_timer(request, 2 * delay);
  });
}

Duration ReadScheduler::get_hedge_delay(const Item& item) const {
  return latency_.get_hedge_delay() * (item.cell_slots ? kCellHedgeDelayFactor : 1);
}

// Then the cause is load, as at the start of a restart, and k fragments per hedge would add to it.
bool ReadScheduler::are_many_owners_late(Duration min_delay) const {
  const Time max_send_time = runtime_.get_time() - min_delay;
  std::set<ServerId> servers;
  for (const Request* request : owner_requests_) {
    if (request->send_time > max_send_time || servers.size() > kParityCount) break;
    servers.insert(request->route.server);
  }
  return servers.size() > kParityCount;
}

// Counts failure domains, since all servers of a failed rack are late, whatever the load.
bool ReadScheduler::are_owners_overloaded() const {
  const Time max_send_time = runtime_.get_time() - timeouts_.max_hedge_delay;
  const auto& servers = monitor_.get_map().servers();
  std::set<std::string_view> domains;
  for (const Request* request : owner_requests_) {
    if (request->send_time > max_send_time || domains.size() > kParityCount) break;
    // The map of a restored log can lack the server.
    const auto index = static_cast<int>(request->route.server.value);
    if (index < servers.size()) domains.insert(servers[index].failure_domain());
  }
  return domains.size() > kParityCount;
}

// A hedge needs room in the window, and the server declines it unless it is idle. Hedges therefore
// add to no overload. Catalog lookups are too small to add to one, and are exempt.
void ReadScheduler::hedge_items(const Request& request) {
  const Time now = runtime_.get_time();
  const bool is_lookup = request.items.front()->is_lookup();
  if (!is_lookup && next_probe_time_ > now) return;
  const Duration late_delay =
      std::min(get_hedge_delay(*request.items.front()) / 2, timeouts_.max_hedge_delay);
  if (request.owner_position && are_many_owners_late(late_delay)) return;
  std::map<Route, Items> hedges;
  for (const ItemPointer& item : request.items) {
    // If a hedge is late itself, its own request hedges again.
    if (!item->is_pending() || item->queue_server || item->requests.back() != &request) continue;
    const auto is_busy = [&](ServerId server) {
      return is_bypassed(server) ||
             (!is_lookup && !get_queue(get_route(server, *item)).window.is_open());
    };
    // At random, so that one busy replica does not decline every attempt.
    const auto server = choose_replica(*item, ReplicaPolicy::kSpread, is_busy, now);
    if (server && !is_busy(*server)) hedges[get_route(*server, *item)].push_back(item);
  }
  for (auto& [route, items] : hedges) {
    runtime_.get_metrics().increment("client_read_hedges_total");
    send_request(route, std::move(items), is_lookup ? RequestKind::kOrdinary : RequestKind::kHedge);
    if (next_probe_time_ && !is_lookup) return delay_next_probe();
  }
}

// The random part lets the late requests take turns.
void ReadScheduler::delay_next_probe() {
  const Duration delay = timeouts_.max_hedge_delay / 2;
  next_probe_time_ =
      runtime_.get_time() + delay + delay * static_cast<int>(runtime_.generate_random() % 64) / 64;
}

// The request leaves the window and its items go elsewhere. Its response still counts.
void ReadScheduler::abandon_request(Request& request) {
  runtime_.get_metrics().increment("client_read_abandoned_requests_total");
  request.timer.reset();
  request.is_stuck = request.owner_position.has_value();
  servers_[request.route.server.value].stuck_request_count += request.is_stuck;
  release_window(request);
  if (!is_bypassed(request.route.server) && !request.route.is_degraded) {
    selector_.record_late_request(request.route.server, request.send_time, runtime_.get_time());
  }
  unassigned_items_.insert(unassigned_items_.end(), request.items.begin(), request.items.end());
  reassign_queue(request.route.server);
}

void ReadScheduler::release_window(Request& request) {
  if (const auto position = std::exchange(request.owner_position, std::nullopt)) {
    owner_requests_.erase(*position);
  }
  if (const auto ticket = std::exchange(request.ticket, std::nullopt)) {
    get_queue(request.route).window.remove_request(*ticket);
    selector_.remove_outstanding_bytes(request.route.server, ticket->byte_count);
  }
  mark_changed(request.route.server);
  schedule_dispatch();
}

void ReadScheduler::handle_response(Request& request, const Response& response) {
  request.timer.reset();
  servers_[request.route.server.value].stuck_request_count -= request.is_stuck;
  for (const ItemPointer& item : request.items) {
    erase_value(item->requests, &request);
  }
  if (!response.is_ok()) {
    const Status error = response.status();
    runtime_.get_metrics().increment("client_read_failovers_total");
    for (const ItemPointer& item : request.items) {
      item->last_error = error;
      record_failure(*item, request);
      if (item->is_pending() && is_final_read_error(error.code())) {
        item->call->fail_items(convert_request_error(item->get_target(), error));
      }
      unassigned_items_.push_back(item);
    }
  } else if (response->message.read_response().is_declined()) {
    if (request.read_id != 0) delay_next_probe();
    for (const ItemPointer& item : request.items) {
      erase_value(item->tried_servers, request.route.server);
      if (item->requests.empty()) unassigned_items_.push_back(item);
    }
  } else {
    servers_[request.route.server.value].response_time = runtime_.get_time();
    // A deferral is quick, but must not widen the window.
    if (!response->message.read_response().items().empty()) record_latency(request);
    if (request.kind == RequestKind::kHedge) next_probe_time_.reset();
    monitor_.observe_map_version(response->message.read_response().map_version());
    const size_t served_count = accept_results(request, *response);
    cancel_duplicates(request);
    // The served items have made room for as many deferred ones.
    if (has_deferred_items_ || retry_delay_factor_ > 1) retry_items(served_count);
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
  }
  if (request.ticket) {
    get_queue(request.route)
        .window.record_latency(*request.ticket, latency, latency_.get_target_latency());
  }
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
      if (item->is_pending()) record_failure(*item, request);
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
      if (loser->send_time < winner.send_time && !loser->route.is_degraded) {
        selector_.record_late_request(loser->route.server, loser->send_time, runtime_.get_time());
        // No other server steals cells, so the penalty must move those that wait.
        if (item->cell_slots) reassign_queue(loser->route.server);
      }
      if (std::ranges::any_of(loser->items, &Item::is_pending)) continue;
      wire::Message message;
      message.mutable_read()->set_cancelled_read_id(std::exchange(loser->read_id, 0));
      links_.get_link(loser->route.server)
          .call(std::move(message), {}, wire::Message::kReadResponse, [](const Response&) {});
    }
  }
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

void ReadScheduler::record_failure(Item& item, const Request& request) {
  if (!request.was_bypassed && !item.is_failing_at(request.route.server)) {
    item.failed_servers.push_back(request.route.server);
  }
}

// An item that waits behind others is not unreachable, so its timeout runs from the last response
// of a member that may still serve it.
void ReadScheduler::update_timeout_start(Item& item) {
  const Time check_time = std::exchange(item.progress_check_time, runtime_.get_time());
  const auto has_progress = [&](ServerId server) {
    return servers_[server.value].response_time > check_time && !item.is_failing_at(server);
  };
  if (!item.timeout_start_time || std::ranges::any_of(item.tried_servers, has_progress)) {
    item.timeout_start_time = item.clock.get_time();
  }
}

void ReadScheduler::handle_exhausted_item(const ItemPointer& item) {
  const Status& error = item->last_error;
  const Duration timeout = item->call->request.unreachable_timeout;
  update_timeout_start(*item);
  const bool has_failed_everywhere = item->requests.empty();
  const bool is_unreachable = std::ranges::all_of(item->requests, [this](const Request* request) {
    return is_bypassed(request->route.server);
  });
  if (has_failed_everywhere && is_refusal(error.code())) {
    item->call->fail_items(error);
  } else if (has_failed_everywhere && is_allocation_error(error)) {
    item->call->fail_items(make_allocation_error());
  } else if (is_unreachable && item->clock.get_time() - *item->timeout_start_time >= timeout) {
    item->call->fail_items(make_unreadable_error(item->get_request().group, timeout, error));
  } else if (!std::exchange(item->is_awaiting_retry, true)) {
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
