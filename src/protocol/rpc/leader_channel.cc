#include "protocol/rpc/leader_channel.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "common/error.h"
#include "common/lookup.h"
#include "protocol/rpc/adaptive_timeout.h"
#include "runtime/network/refusal.h"

namespace epochstore {

// Methods that run callbacks hold a reference, since a callback may destroy the LeaderChannel.
struct LeaderChannel::State : std::enable_shared_from_this<State> {
  static constexpr uint32_t kImmediateAttemptCount = 2;
  // A leader is unreachable after this many closed connections in a row, or a silent one.
  static constexpr uint32_t kUnreachableFailureCount = 3;
  // In suspect_timeouts.
  static constexpr int kMaxProbeTimeoutFactor = 4;
  static constexpr int kMaxLeaderWaitFactor = 8;
  static constexpr int kMaxStandbySilenceFactor = 16;

  struct Call {
    wire::Message request;
    std::optional<Duration> unreachable_timeout;
    Callback<Response> on_response;
    Duration unreachable_duration{};
    Duration held_duration{};  // At leaders whose log the servers have not confirmed.
  };

  Runtime& runtime;
  std::vector<std::string> addresses;
  std::vector<uint64_t> generations;  // Of the addresses that coordinators announced; else 0.
  const Settings settings;
  const Route route;
  Handlers handlers;
  bool is_destroyed = false;

  CallId next_call_id = 1;
  std::map<CallId, Call> calls;
  // A random order, so that the clients of a failed coordinator spread over all others.
  std::vector<size_t> search_order;
  size_t target = 0;
  bool is_relayed = false;  // The target need not be the leader.
  // Followers name a paused leader until the election ends, so a failed coordinator is avoided.
  std::vector<Time> avoid_until;
  std::unique_ptr<Channel> channel;
  Time connect_time;
  bool has_answer = false;                // A leader has answered on `channel`.
  std::unique_ptr<Channel> next_channel;  // A successful probe, which becomes `channel`.
  // Outside a silence, at most the standby connection; see suspend_probing().
  std::map<size_t, std::unique_ptr<Channel>> probes_by_index;
  size_t probe_index = 0;
  // The silence that starts probes. False alarms raise it, since the handshakes of probes delay
  // the answers of a busy coordinator further (journal/control-plane.md).
  AdaptiveTimeout probe_timeout{settings.suspect_timeout,
                                route == Route::kAnyCoordinator ? kMaxProbeTimeoutFactor : 1};
  Duration last_silence{};          // Of `channel`.
  uint32_t leaderless_count = 0;    // Refusals without a hint, since the last answer from a leader.
  bool is_awaiting_leader = false;  // The target was asked to hold the calls until it has one.
  uint32_t probe_count = 0;         // In this silence.
  Time next_probe_time = Time::min();
  uint32_t silent_connection_count = 0;  // Since the last answer from a leader.
  // The coordinator that failed last, and how many times in a row.
  size_t failed_target = 0;
  uint32_t target_failure_count = 0;
  uint32_t failure_count = 0;  // Since the last answer from a leader.
  Status last_failure;
  std::map<size_t, Status> refusals_by_index;  // Of handshakes, since a leader last answered.
  std::unique_ptr<Timer> connect_timer;
  std::unique_ptr<Timer> disconnect_timer;
  std::unique_ptr<Timer> check_timer;

  State(Runtime& loop, const ClusterDefinition& cluster, Handlers callbacks, Route preferred_route)
      : runtime(loop),
        addresses(cluster.coordinator_addresses),
        generations(addresses.size()),
        settings(cluster.settings),
        route(preferred_route),
        handlers(std::move(callbacks)),
        search_order(addresses.size()),
        is_relayed(route == Route::kAnyCoordinator),
        avoid_until(addresses.size(), Time::min()) {
    std::iota(search_order.begin(), search_order.end(), 0);
    for (size_t index = 1; index < search_order.size(); ++index) {
      std::swap(search_order[index], search_order[runtime.generate_random() % (index + 1)]);
    }
    target = search_order.front();
  }

  std::unique_ptr<Channel> open_channel(size_t index) {
    return std::make_unique<Channel>(
        runtime, runtime.get_network().connect(addresses[index]), settings,
        Channel::Handlers{.on_message = [this](Envelope envelope) { receive(std::move(envelope)); },
                          .on_close =
                              [this, index](const Status& reason) {
                                if (channel && index == target) handle_close(reason);
                              }});
  }

  void connect() {
    connect_timer.reset();
    std::unique_ptr<Channel> probe = std::move(next_channel);
    if (calls.empty()) return;
    connect_time = runtime.get_time();
    has_answer = probe && !probe->is_closed();
    channel = has_answer ? std::move(probe) : open_channel(target);
    is_awaiting_leader = !has_answer && route == Route::kAnyCoordinator && leaderless_count > 1;
    if (is_awaiting_leader) request_leader_wait();
    for (const auto& [id, call] : calls) send_call(id, call);
  }

  // The backoff passes on the connection, so that a new leader ends it at once.
  void request_leader_wait() {
    const Duration max_wait =
        std::min<Duration>(settings.suspect_timeout * (1 << std::min(leaderless_count - 2, 8U)),
                           kMaxLeaderWaitFactor * settings.suspect_timeout);
    const Duration wait = max_wait - Duration(runtime.generate_random() % (max_wait.count() / 2));
    wire::Message request;
    request.mutable_heartbeat();
    request.set_leader_wait_ms(static_cast<uint32_t>(wait / std::chrono::milliseconds(1)));
    send_call(/*id=*/0, {std::move(request)});
  }

  wire::Message add_route(wire::Message message) const {
    message.set_requires_leader(!is_relayed);
    return message;
  }

  void receive(Envelope envelope) {
    const auto self = shared_from_this();
    if (envelope.message.has_coordinator_replacements()) {
      update_addresses(envelope.message.coordinator_replacements());
    } else if (handlers.on_message) {
      handlers.on_message(std::move(envelope));
    }
  }

  void update_addresses(const wire::CoordinatorReplacements& replacements) {
    for (const auto& entry : replacements.entries()) {
      const size_t index = entry.coordinator();
      if (index >= addresses.size() || entry.generation() <= generations[index]) continue;
      addresses[index] = entry.address();
      generations[index] = entry.generation();
      avoid_until[index] = Time::min();
      refusals_by_index.erase(index);
    }
  }

  void send_call(CallId id, const Call& call) {
    channel->call(add_route(call.request), {},
                  [this, id](Response response) { handle_response(id, std::move(response)); });
  }

  void handle_response(CallId id, Response response) {
    const auto self = shared_from_this();
    if (!response.is_ok() && response.status().code() == ErrorCode::kNotLeader) {
      refusals_by_index.erase(target);
      follow_hint(response.status().message());
      return;
    }
    has_answer = true;
    forget_failures();
    if (response.status().code() == ErrorCode::kTimeout && repeat_held_call(id)) return;
    if (auto call = calls.extract(id)) call.mapped().on_response(std::move(response));
  }

  // A leader answers kTimeout after it has held a call for lag_timeout, because too few servers
  // have confirmed its log. That time counts as if the leader were unreachable.
  bool repeat_held_call(CallId id) {
    Call* call = find_or_null(calls, id);
    if (!call) return false;
    call->held_duration += settings.lag_timeout;
    if (call->held_duration >= call->unreachable_timeout.value_or(Duration::max())) return false;
    send_call(id, *call);
    return true;
  }

  void forget_failures() {
    failure_count = silent_connection_count = target_failure_count = leaderless_count = 0;
    is_awaiting_leader = false;
    refusals_by_index.clear();
  }

  // Returns addresses.size() for an unknown address.
  size_t find_index(const std::string& address) const {
    return static_cast<size_t>(std::ranges::find(addresses, address) - addresses.begin());
  }

  // A congested link or a busy coordinator is silent too, and a reconnection would add to its load.
  void handle_silence(Duration silence) {
    if (const Duration previous = std::exchange(last_silence, silence);
        silence < previous || silence == Duration::zero()) {
      probe_timeout.record_silence(previous, runtime.get_time().time_since_epoch());
    }
    // Probes find any working coordinator, so a new connection only replaces half-open ones.
    const bool can_move = route == Route::kAnyCoordinator && addresses.size() > 1;
    const int max_silence_factor = can_move ? 16 : 4 << std::min(silent_connection_count, 2U);
    if (!channel || silence < probe_timeout.get_timeout()) {
      suspend_probing();
    } else if (silence >= max_silence_factor * probe_timeout.get_timeout()) {
      ++silent_connection_count;
      abandon_silent_target();
      target_failure_count = kUnreachableFailureCount;
    } else if (addresses.size() > 1 && runtime.get_time() >= next_probe_time) {
      probe_next_coordinator();
    }
  }

  void stop_probing() {
    probes_by_index.clear();
    probe_count = 0;
    next_probe_time = Time::min();
  }

  // While false alarms keep probe_timeout raised, the first probe's connection stays open as a
  // standby. Otherwise each silence costs an overloaded coordinator a handshake, and the handshakes
  // cause the next silence. A standby that stays silent may be half-open, and is closed.
  void suspend_probing() {
    auto standby = probes_by_index.extract(get_successor(target));
    stop_probing();
    if (standby && probe_timeout.get_timeout() > settings.suspect_timeout &&
        standby.mapped()->get_silence() < kMaxStandbySilenceFactor * settings.suspect_timeout) {
      probes_by_index.insert(std::move(standby));
    }
  }

  void abandon_silent_target(std::optional<size_t> next_target = {}) {
    runtime.get_metrics().increment("silent_leaders_total");
    abandon_target(
        make_error(ErrorCode::kUnavailable, "coordinator {} is silent", addresses[target]),
        next_target);
  }

  // A direct probe asks who leads now, and is repeated. A relayed one waits for a leader by itself,
  // so further ones only cover the failure of a second coordinator.
  void probe_next_coordinator() {
    if (probe_count++ == 0) probe_index = target;
    do {
      probe_index = get_successor(probe_index);
    } while (probe_index == target);
    if (route == Route::kAnyCoordinator) {
      next_probe_time =
          runtime.get_time() + probe_timeout.get_timeout() * (1 << std::min(probe_count, 2U));
    }
    std::unique_ptr<Channel>& probe = probes_by_index[probe_index];
    if (!probe || probe->is_closed()) probe = open_channel(probe_index);
    runtime.get_metrics().increment("leader_probes_total");
    wire::Message request;
    request.mutable_heartbeat();  // Only a leader answers it, and without a log entry.
    request.set_requires_leader(route == Route::kPreferLeader);
    // A refusal of this probe would leave none open during the backoff, when an election may end.
    if (route == Route::kAnyCoordinator && probe_count + 1 >= addresses.size()) {
      request.set_leader_wait_ms(static_cast<uint32_t>((next_probe_time - runtime.get_time()) /
                                                       std::chrono::milliseconds(1)));
    }
    probe->call(std::move(request), {}, [this, index = probe_index](const Response& response) {
      if (probe_count == 0) return;  // The silence has ended.
      const auto self = shared_from_this();
      const Status status = response.status();
      if (!status.is_ok() && probe_count + 1 < addresses.size()) next_probe_time = Time::min();
      if (!status.is_ok() && status.code() != ErrorCode::kNotLeader) return;
      const size_t next_target = status.is_ok() ? index : find_index(status.message());
      if (next_target >= addresses.size() || next_target == target || is_avoided(next_target))
        return;
      std::unique_ptr<Channel> working_probe =
          status.is_ok() ? std::move(probes_by_index[index]) : nullptr;
      failure_count = 0;
      abandon_silent_target(next_target);
      next_channel = std::move(working_probe);
    });
  }

  void follow_hint(const std::string& leader_address) {
    last_failure = make_error(ErrorCode::kUnavailable, "coordinator {} {}", addresses[target],
                              leader_address.empty() ? "reaches no leader" : "is not the leader");
    if (leader_address.empty()) ++leaderless_count;
    const size_t hint = find_index(leader_address);
    if (!is_relayed && hint == failed_target && target_failure_count >= kUnreachableFailureCount) {
      switch_target(target);
      is_relayed = true;
      return;
    }
    const bool has_hint = hint < addresses.size() && !is_avoided(hint);
    // A named leader ends the long backoff of a leaderless period.
    if (has_hint) failure_count = std::min(failure_count, kImmediateAttemptCount);
    if (target == failed_target) target_failure_count = 0;
    switch_target(has_hint ? hint : find_next_target());
  }

  // A refused handshake does not show which side has the wrong key or version. A minority of the
  // coordinators that refuses counts as down, since the others can still elect a leader.
  void handle_close(const Status& reason) {
    const auto self = shared_from_this();
    if (!is_handshake_refusal(reason)) {
      refusals_by_index.erase(target);
      abandon_target(reason);
      return;
    }
    const Status refusal =
        make_error(reason.code(), "coordinator {}: {}", target, reason.message());
    refusals_by_index[target] = refusal;
    abandon_target(refusal);
    if (2 * refusals_by_index.size() <= addresses.size()) return;
    refusals_by_index.clear();
    fail_calls(std::exchange(calls, {}), refusal);
  }

  std::string describe_failure() const {
    std::string text = last_failure.is_ok() ? "no answer" : last_failure.message();
    for (const auto& [index, refusal] : refusals_by_index) {
      if (refusal.message() != last_failure.message()) text += "; " + refusal.message();
    }
    return text;
  }

  void abandon_target(const Status& reason, std::optional<size_t> next_target = {}) {
    last_failure = reason;
    if (std::exchange(failed_target, target) != target) target_failure_count = 0;
    ++target_failure_count;
    // A closed connection costs little to try again; a silent one costs suspect_timeout.
    const bool was_silent = channel && !channel->is_closed();
    if (was_silent) avoid_until[target] = runtime.get_time() + settings.suspect_timeout;
    switch_target(next_target.value_or(find_next_target()));
  }

  bool is_avoided(size_t index) const { return runtime.get_time() < avoid_until[index]; }

  size_t get_successor(size_t index) const {
    const auto next = std::ranges::find(search_order, index) + 1;
    return next == search_order.end() ? search_order.front() : *next;
  }

  size_t find_next_target() const {
    size_t index = target;
    do {
      index = get_successor(index);
    } while (index != target && is_avoided(index));
    return is_avoided(index) ? get_successor(target) : index;
  }

  // The first attempts are immediate. Later ones are spread, since every process searches at once:
  // over a heartbeat_interval while an election may last, and then over twice as long each time.
  Duration choose_connect_delay() {
    constexpr uint32_t kQuickAttemptCount = 24;
    constexpr uint32_t kMaxDoublingCount = 10;
    if (failure_count <= kImmediateAttemptCount) return {};
    const uint32_t doubling_count =
        std::min(failure_count - std::min(failure_count, kQuickAttemptCount), kMaxDoublingCount);
    const Duration max_delay = std::min<Duration>(
        settings.heartbeat_interval * (1 << doubling_count), settings.suspect_timeout);
    return Duration(runtime.generate_random() % (max_delay.count() + 1));
  }

  void switch_target(size_t next_target) {
    channel.reset();
    next_channel.reset();
    stop_probing();
    last_silence = {};
    target = next_target;
    is_relayed = route == Route::kAnyCoordinator;
    runtime.get_metrics().increment("leader_reconnects_total");
    if (handlers.on_disconnect && !disconnect_timer) {
      disconnect_timer = runtime.start_timer({}, [this] { report_disconnect(); });
    }
    ++failure_count;
    connect_timer = runtime.start_timer(choose_connect_delay(), [this] {
      const auto self = shared_from_this();
      if (disconnect_timer) report_disconnect();
      if (!is_destroyed) connect();
    });
  }

  void report_disconnect() {
    const auto self = shared_from_this();
    disconnect_timer.reset();
    handlers.on_disconnect();
  }

  void start_check_timer() {
    check_timer = runtime.start_timer(settings.heartbeat_interval, [this] { check_progress(); });
  }

  // Time is counted in timer expirations, so a pause of this process does not cause a timeout.
  void check_progress() {
    const auto self = shared_from_this();
    check_timer.reset();
    if (channel) handle_silence(channel->get_silence());
    const Duration connection_age = runtime.get_time() - connect_time;
    const bool is_responsive = channel && !is_awaiting_leader &&
                               connection_age > settings.suspect_timeout &&
                               channel->get_silence() <= settings.heartbeat_interval;
    // A coordinator without a leader also holds calls, but not for this many suspect_timeouts.
    constexpr int kMaxLeaderlessHoldFactor = 10;
    const bool has_leader =
        is_responsive &&
        (has_answer || connection_age > kMaxLeaderlessHoldFactor * settings.suspect_timeout);
    if (has_leader) forget_failures();

    std::map<CallId, Call> expired_calls;
    for (auto position = calls.begin(); position != calls.end();) {
      Call& call = (position++)->second;
      call.unreachable_duration =
          has_leader ? Duration::zero() : call.unreachable_duration + settings.heartbeat_interval;
      if (!is_responsive && call.unreachable_timeout &&
          call.unreachable_duration > *call.unreachable_timeout) {
        expired_calls.insert(calls.extract(std::prev(position)));
      }
    }
    if (!calls.empty()) start_check_timer();
    if (expired_calls.empty()) return;
    fail_calls(std::move(expired_calls),
               make_error(ErrorCode::kTimeout, "no coordinator leader is reachable: {}",
                          describe_failure()));
  }

  void fail_calls(std::map<CallId, Call> failed_calls, const Status& error) {
    failing_calls.merge(failed_calls);
    while (!failing_calls.empty() && !is_destroyed) {
      failing_calls.extract(failing_calls.begin()).mapped().on_response(error);
    }
  }

  std::map<CallId, Call> failing_calls;  // A member, so that a callback can still cancel them.
};

LeaderChannel::LeaderChannel(Runtime& runtime, const ClusterDefinition& cluster, Handlers handlers,
                             Route route)
    : state_(std::make_shared<State>(runtime, cluster, std::move(handlers), route)) {}

LeaderChannel::~LeaderChannel() {
  state_->is_destroyed = true;
  state_->channel.reset();
  state_->next_channel.reset();
  state_->probes_by_index.clear();
  state_->connect_timer.reset();
  state_->disconnect_timer.reset();
  state_->check_timer.reset();
}

LeaderChannel::CallId LeaderChannel::call(wire::Message request,
                                          std::optional<Duration> unreachable_timeout,
                                          Callback<Response> on_response) {
  State& state = *state_;
  const CallId id = state.next_call_id++;
  const State::Call& call =
      state.calls[id] = {std::move(request), unreachable_timeout, std::move(on_response)};
  if (state.channel) {
    state.send_call(id, call);
  } else if (!state.connect_timer) {
    state.connect();
  }
  if (!state.check_timer) state.start_check_timer();
  return id;
}

void LeaderChannel::cancel_call(CallId id) {
  state_->calls.erase(id);
  state_->failing_calls.erase(id);
}

void LeaderChannel::send(const wire::Message& message) {
  if (state_->channel) state_->channel->send(state_->add_route(message));
}

void LeaderChannel::report_silence(Duration silence) { state_->handle_silence(silence); }

const std::vector<std::string>& LeaderChannel::get_addresses() const { return state_->addresses; }

void LeaderChannel::reconnect() {
  state_->abandon_target(make_error(ErrorCode::kUnavailable, "coordinator {} is stale",
                                    state_->addresses[state_->target]));
}

}  // namespace epochstore
