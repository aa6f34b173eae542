// The part of the ReadScheduler that moves work away from slow servers. Each decision compares a
// server with the members that would take its work, so an even overload moves none. See
// journal/design/restart-balancing.md.

#include <boost/unordered/unordered_flat_map.hpp>

#include "client/read/scheduled_read.h"
#include "common/lookup.h"
#include "protocol/coding/erasure_code.h"

namespace epochstore::client {
namespace {

// Members take work from a server that is this many times slower than they are.
constexpr int kIdleDelayFactor = 2;
// The same for abandoning a request, after which the members get work although they are busy.
constexpr int kStuckDelayFactor = 4;
// A server is slow if its stated rate is below this share of the median.
constexpr double kSlowRateShare = 0.6;
// One balancing step shortens the longest backlog by this fraction. Its owner keeps the rest, most
// of which it may deliver before the decoding members have room again.
constexpr int kBalancingStepCount = 4;
// The steps pause for this long per chunk or group that they visit, which is over ten times its
// cost.
constexpr Duration kBalancingPause = std::chrono::microseconds(4);
// A step leaves an owner once this many chunks in a row have found their decoders' windows full.
constexpr int kMaxBlockedChunkCount = 32;

}  // namespace

// The last latency of an idle queue fades, since its load was also that of other clients.
Duration ReadScheduler::Queue::get_delay(Time now) const {
  if (send_times.empty()) return std::max(Duration(), latency - (now - served_time));
  const Duration idle_duration = std::max(Duration(), send_times.front() - served_time);
  return std::max(now - send_times.front(), latency - idle_duration);
}

Duration ReadScheduler::Queue::get_backlog(Time now) const {
  const size_t round_bytes = std::max(window.get_transit_bytes(), window.get_request_bytes());
  return std::chrono::duration_cast<Duration>(
      get_delay(now) * (1 + static_cast<double>(queued_bytes) / static_cast<double>(round_bytes)));
}

bool ReadScheduler::is_prompt(ServerId member, Duration max_delay, Time now) {
  const Queue& queue = servers_[member.value].queue;
  return queue.stuck_request_count == 0 && queue.get_delay(now) <= max_delay && !is_silent(member);
}

bool ReadScheduler::is_idle(ServerId member, Duration max_delay, Time now) {
  return servers_[member.value].queue.queued_bytes == 0 && is_prompt(member, max_delay, now);
}

// A slow member gains nothing if it supplies a fragment for another one. But a server with little
// to send states a low rate too, and an idle one is faster than any that delays for lag_timeout.
bool ReadScheduler::is_faster(ServerId idle_member, Duration delay, Time now) const {
  return !is_slow(idle_member, now) || delay >= settings_.lag_timeout;
}

bool ReadScheduler::has_stated_rate(ServerId server, Time now) const {
  const ServerState& state = servers_[server.value];
  return state.peak_bytes_per_second != 0 && now - state.response_time < timeouts_.peer_call;
}

// A client's own share of a server varies too much with the other clients, so servers state their
// total rates. A slow server gets no decoding, which would cost it k times a fragment.
void ReadScheduler::find_slow_servers() {
  const Time now = runtime_.get_time();
  std::vector<std::pair<uint64_t, ServerId>> rates;
  for (ServerId server(0); server.value < servers_.size(); ++server.value) {
    if (!has_stated_rate(server, now)) continue;
    rates.emplace_back(servers_[server.value].peak_bytes_per_second, server);
  }
  if (rates.empty()) return;
  const auto median = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, median);
  for (const auto& [rate, server] : rates) {
    ServerState& state = servers_[server.value];
    if (static_cast<double>(rate) >= kSlowRateShare * static_cast<double>(median->first)) {
      state.slow_end_time = Time::min();
      continue;
    }
    if (!is_slow(server, now) && state.degraded_queue) reassign_queue({server, true});
    state.slow_end_time = now + timeouts_.peer_call;
  }
}

std::optional<uint8_t> ReadScheduler::choose_slow_slot(const Item& item, ServerId decoder) {
  const Time now = runtime_.get_time();
  std::optional<std::tuple<bool, bool, Duration, uint8_t>> worst_rank;
  uint32_t source_count = 0;  // Besides the decoder.
  for (const auto& [server, is_learner, slot] : selector_.get_members(item.get_request().group)) {
    if (server == decoder || is_learner || slot == item.cell_slots->owner || is_bypassed(server)) {
      continue;
    }
    ++source_count;
    worst_rank = std::max(worst_rank, {{is_silent(server), is_slow(server, now),
                                        servers_[server.value].queue.get_backlog(now), slot}});
  }
  // Without a spare member, the decoder must ask all of them.
  if (source_count < item.get_data_count()) return std::nullopt;
  const auto [is_silent_member, is_slow_member, backlog, slot] = *worst_rank;
  if (!is_silent_member && !is_slow_member && backlog < settings_.suspect_timeout) {
    return std::nullopt;
  }
  return slot;
}

bool ReadScheduler::has_other_members(const Item& item, ServerId server,
                                      ReplicaSelector::Predicate is_usable) {
  const auto count = std::ranges::count_if(
      selector_.get_members(item.get_request().group), [&](const ReplicaSelector::Member& member) {
        return member.server != server && !member.is_learner && is_usable(member.server);
      });
  return std::cmp_greater_equal(count, item.get_data_count());
}

void ReadScheduler::start_request_timer(Request& request, Duration delay) {
  delay = std::min(delay, timeouts_.max_hedge_delay);
  request.timer = runtime_.start_timer(delay, [this, &request, delay] {
    check_request(request);
    start_request_timer(request, 2 * delay);
  });
}

void ReadScheduler::check_request(Request& request) {
  for (const ItemPointer& item : request.items) item->call->poll_cancellation();
  cancel_if_useless(request);
  if (!request.ticket) return;
  const Time now = runtime_.get_time();
  const PeerHealth health = links_.get_link(request.route.server).get_health();
  if (health == PeerHealth::kLagging || health == PeerHealth::kSilent) {
    request.has_silence = true;
    // A server that lags on every request is the cause itself.
    if (!std::exchange(servers_[request.route.server.value].has_lagged, true)) {
      inbound_window_.record_silence(request.cost);
    }
  }
  // Otherwise a few slow servers would fill the window.
  if (request.inbound_bytes != 0 && now - request.send_time >= settings_.suspect_timeout) {
    release_inbound_bytes(request);
  }
  if (should_abandon(request, now)) return abandon_request(request);
  if (now - request.send_time >= get_hedge_delay(request)) hedge_items(request);
}

bool ReadScheduler::should_abandon(const Request& request, Time now) {
  const ServerId server = request.route.server;
  if (is_bypassed(server)) return true;
  const Item& first_item = *request.items.front();
  const Duration age = now - request.send_time;
  Duration timeout = settings_.lag_timeout;
  // Another member would wait for the same peers, and fetch the same fragments again.
  if (request.route.is_degraded) {
    // Unless one has already decoded all of its items.
    if (age >= timeout && std::ranges::none_of(request.items, &Item::is_pending)) return true;
    timeout = std::max(timeout, kStuckDelayFactor * get_decoding_latency()) *
              static_cast<int>(first_item.requests.size());
  }
  // A starved owner can take longer than lag_timeout, and all of its cells would then be decoded.
  const bool is_owner = first_item.cell_slots && !request.route.is_degraded;
  const Duration response_timeout = is_owner ? timeouts_.peer_call : timeout;
  // A server that answers requests does not count as stuck, however long its queue is, unless it
  // answers ones that were sent much later.
  const ServerState& state = servers_[server.value];
  if ((first_item.cell_slots || !is_silent(server)) &&
      std::min(age, now - state.response_time) < response_timeout &&
      state.answered_send_time < request.send_time + timeout) {
    return false;
  }
  if (age >= max_wait_) return true;
  return std::ranges::any_of(request.items, [&](const ItemPointer& item) {
    // A member without requests can be busy with other clients. Only a hedge may risk k times the
    // work on it, so cells need proof.
    const auto is_ahead = [&](ServerId member) {
      return is_prompt(member, age / kStuckDelayFactor, now) &&
             (servers_[member.value].answered_send_time >= now - age / 2 ||
              (!item->cell_slots && servers_[member.value].queue.queued_bytes == 0));
    };
    return has_other_members(*item, server, is_ahead);
  });
}

// The request leaves the windows and its items go elsewhere. Its response still counts, and it is
// cancelled once no item needs it.
void ReadScheduler::abandon_request(Request& request) {
  runtime_.get_metrics().increment("client_read_abandoned_requests_total");
  request.is_stuck = request.items.front()->cell_slots || is_bypassed(request.route.server);
  get_queue(request.route).stuck_request_count += request.is_stuck;
  release_window(request);
  if (!is_silent(request.route.server) && !request.items.front()->cell_slots) {
    selector_.record_late_request(request.route.server, request.send_time, runtime_.get_time());
  }
  unassigned_items_.insert(unassigned_items_.end(), request.items.begin(), request.items.end());
  reassign_queue(request.route);
}

// An old average must expire, since a high one prevents the requests that would correct it.
Duration ReadScheduler::get_decoding_latency() const {
  const Duration max_age = std::max<Duration>(settings_.suspect_timeout, 2 * decoding_latency_);
  if (decoding_latency_ != Duration() && runtime_.get_time() - decoding_time_ < max_age) {
    return decoding_latency_;
  }
  return 2 * latency_.get_hedge_delay();  // It takes two round trips.
}

Duration ReadScheduler::get_max_owner_delay() const {
  return std::max(timeouts_.max_hedge_delay, 2 * get_decoding_latency());
}

Duration ReadScheduler::get_hedge_delay(const Request& request) const {
  return request.route.is_degraded ||
                 (request.items.front()->cell_slots && request.cost > Request::kSmallBytes)
             ? get_max_owner_delay()
             : latency_.get_hedge_delay();
}

// A hedge needs room in the windows, and the server declines it unless it is idle. Hedges therefore
// add to no overload. Catalog lookups are too small to add to one, and are exempt.
void ReadScheduler::hedge_items(const Request& request) {
  const Time now = runtime_.get_time();
  const bool is_lookup = request.items.front()->is_lookup();
  if (!is_lookup && (next_probe_time_ > now || !inbound_window_.is_open())) return;
  const Duration age = now - request.send_time;
  const auto can_take = [&](ServerId member) {
    return is_idle(member, age / kIdleDelayFactor, now) &&
           (request.cost <= Request::kSmallBytes || is_faster(member, age, now));
  };
  // Moving the owner's queued cells instead wastes none of its work. A second decoder would
  // usually wait for the same peers as the first.
  const bool is_decoding_due = request.route.is_degraded
                                   ? age >= settings_.lag_timeout
                                   : get_queue(request.route).queued_bytes == 0;
  Hedges hedges;
  for (const ItemPointer& item : request.items) {
    // If a hedge is late itself, its own request hedges again.
    if (!item->is_pending() || item->queue_route || item->requests.back() != &request) continue;
    const bool may_decode = item->cell_slots && is_decoding_due &&
                            has_other_members(*item, request.route.server, can_take);
    const auto is_busy = [&](ServerId server) {
      const Route route = get_route(server, *item);
      if (is_lookup) return is_silent(server);
      return (route.is_degraded && !may_decode) || !can_take(server) ||
             !get_queue(route).window.is_open();
    };
    // At random, so that one busy replica does not decline every attempt.
    const auto server = choose_replica(*item, ReplicaPolicy::kSpread, is_busy, now);
    if (server && !is_busy(*server)) hedges[get_route(*server, *item)].items.push_back(item);
  }
  for (auto& [route, hedge] : hedges) {
    runtime_.get_metrics().increment("client_read_hedges_total");
    send_request(route, std::move(hedge.items),
                 is_lookup ? RequestKind::kOrdinary : RequestKind::kHedge);
    if (next_probe_time_ && !is_lookup) return delay_next_probe();
  }
}

// The random part lets the late requests take turns.
void ReadScheduler::delay_next_probe() {
  const Duration delay = std::max(timeouts_.max_hedge_delay / 2, decline_latency_);
  next_probe_time_ =
      runtime_.get_time() + delay + delay * static_cast<int>(runtime_.generate_random() % 64) / 64;
}

void ReadScheduler::schedule_balancing() {
  if (balancing_timer_ || queued_cell_count_ == 0) return;
  const Duration delay =
      std::max(timeouts_.max_hedge_delay / 4,
               kBalancingPause * static_cast<int64_t>(std::exchange(balancing_cost_, 0)));
  balancing_timer_ = runtime_.start_timer(delay, [this] {
    balancing_timer_.reset();
    find_slow_servers();
    if (inbound_window_.is_open()) balance_owners();
    schedule_dispatch();
  });
}

// In most of a restart every server has a long backlog, and an agent has 400,000 items. Only owners
// in a group whose other members have no queues are worth a visit. Decoding a small item costs 20
// times its read, so an owner that states a normal rate keeps a short backlog.
std::vector<ReadScheduler::Backlog> ReadScheduler::list_backlogs() {
  const Time now = runtime_.get_time();
  std::vector<uint8_t> has_queue;
  has_queue.reserve(servers_.size());
  for (const ServerState& state : servers_) has_queue.push_back(state.queue.queued_bytes != 0);
  std::vector<uint8_t> has_idle_group(servers_.size());
  for (GroupId group(0); group.value < selector_.get_group_count(); ++group.value) {
    const auto members = selector_.get_members(group);
    uint32_t voter_count = 0;
    uint32_t busy_count = 0;
    for (const auto& member : members) {
      voter_count += !member.is_learner;
      busy_count += !member.is_learner && has_queue[member.server.value];
    }
    if (voter_count <= 1 + kParityCount || busy_count > kParityCount) continue;
    for (const auto& member : members) has_idle_group[member.server.value] = 1;
  }
  balancing_cost_ += selector_.get_group_count();
  std::vector<Backlog> backlogs;
  for (ServerId server(0); server.value < servers_.size(); ++server.value) {
    const Queue& queue = servers_[server.value].queue;
    if (!has_queue[server.value] || !has_idle_group[server.value] || queue.window.is_open()) {
      continue;
    }
    // A slow owner can throttle its readers, and thereby all other servers, to its own rate.
    const Duration backlog = queue.get_backlog(now);
    if (is_slow(server, now) || !has_stated_rate(server, now) || backlog > settings_.lag_timeout) {
      backlogs.push_back({backlog, server});
    }
  }
  std::ranges::sort(backlogs, std::greater(), &Backlog::duration);
  return backlogs;
}

void ReadScheduler::balance_owners() {
  const Duration max_delay = get_max_owner_delay();
  std::optional<Duration> target_duration;  // Follows from the longest backlog that can move.
  Hedges hedges;
  for (const Backlog& backlog : list_backlogs()) {
    const Duration duration = target_duration.value_or(
        std::max(max_delay, backlog.duration - backlog.duration / kBalancingStepCount));
    if (backlog.duration <= duration) break;
    if (move_cells(backlog, duration, hedges)) target_duration = duration;
  }
  for (auto& [route, hedge] : hedges) {
    runtime_.get_metrics().increment("client_read_stolen_items_total",
                                     static_cast<double>(hedge.items.size()));
    send_request(route, std::move(hedge.items), RequestKind::kHedge);
  }
}

// It starts at the back, which the owner would reach last, and moves whole chunks, so that each of
// their records is decoded once.
bool ReadScheduler::move_cells(Backlog backlog, Duration target_duration, Hedges& hedges) {
  const Time now = runtime_.get_time();
  const Route owner{backlog.server, false};
  Queue& queue = get_queue(owner);
  const double max_bytes =
      static_cast<double>(queue.queued_bytes + queue.window.get_transit_bytes()) *
          (1.0 * target_duration / backlog.duration) -
      static_cast<double>(queue.window.get_transit_bytes());
  const Duration delay = queue.get_delay(now);
  const auto can_decode = [&](ServerId member) {
    return member != owner.server && is_faster(member, delay, now) &&
           is_idle(member, delay / kIdleDelayFactor, now);
  };
  boost::unordered_flat_map<uint32_t, bool> is_group_idle;
  bool has_idle_group = false;
  int blocked_count = 0;
  queue.own_items.visit_backwards([&](CyclicQueue<ItemPointer>::Values& items) {
    ++balancing_cost_;
    std::optional<Route> decoder;
    for (; !items.empty(); items.pop_back()) {
      const ItemPointer& item = items.back();
      if (!item->is_pending()) dequeue_item(*item);
      if (item->queue_route != owner) continue;
      if (!item->cell_slots) break;
      const auto [entry, is_new] = is_group_idle.try_emplace(item->get_request().group.value);
      if (is_new) entry->second = has_other_members(*item, owner.server, can_decode);
      if (!entry->second) break;
      has_idle_group = true;
      ++blocked_count;
      const auto server = choose_replica(*item, item->policy, std::not_fn(can_decode), now);
      if (!server || !can_decode(*server)) break;
      const Route route = get_route(*server, *item);
      // A decoder gets one request, which may exceed its size to complete a chunk.
      const Queue& target = get_queue(route);
      const Hedge* const hedge = find_or_null(hedges, route);
      if (target.stuck_request_count != 0 || !target.window.is_open() ||
          (hedge != nullptr &&
           (!item->can_share_request(*hedge->items.front()) ||
            hedge->byte_count >= (decoder == route ? ReadWindow::kMaxRequestBytes
                                                   : target.window.get_request_bytes())))) {
        break;
      }
      if (hedge == nullptr && next_probe_time_) {
        if (now < next_probe_time_) break;
        delay_next_probe();
      }
      decoder = route;
      blocked_count = 0;
      dequeue_item(*item);
      hedges[route].byte_count += item->get_window_cost(route);
      hedges[route].items.push_back(item);
    }
    return static_cast<double>(queue.queued_bytes) > std::max(max_bytes, 0.0) &&
           blocked_count < kMaxBlockedChunkCount;
  });
  return has_idle_group;
}

}  // namespace epochstore::client
