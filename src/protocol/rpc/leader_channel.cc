#include "protocol/rpc/leader_channel.h"

#include <algorithm>
#include <map>

#include "common/error.h"
#include "runtime/network/refusal.h"

namespace epochstore {

// Methods that run callbacks hold a reference, since a callback may destroy the LeaderChannel.
struct LeaderChannel::State : std::enable_shared_from_this<State> {
  static constexpr uint32_t kImmediateAttemptCount = 2;

  struct Call {
    wire::Message request;
    std::optional<Duration> unreachable_timeout;
    Callback<Response> on_response;
    Duration unreachable_duration{};
  };

  Runtime& runtime;
  std::vector<std::string> addresses;
  std::vector<uint64_t> generations;  // Of the addresses that coordinators announced; else 0.
  const Settings settings;
  Handlers handlers;
  bool is_destroyed = false;

  CallId next_call_id = 1;
  std::map<CallId, Call> calls;
  size_t target = 0;
  // Followers name a paused leader until the election ends, so a failed coordinator is avoided.
  std::vector<Time> avoid_until;
  std::unique_ptr<Channel> channel;
  Time connect_time;
  std::map<size_t, std::unique_ptr<Channel>> probes_by_index;  // Only during a silence.
  size_t probe_index = 0;
  uint32_t failure_count = 0;  // Since the last answer from a leader.
  Status last_failure;
  std::map<size_t, Status> refusals_by_index;  // Of handshakes, since a leader last answered.
  std::unique_ptr<Timer> connect_timer;
  std::unique_ptr<Timer> disconnect_timer;
  std::unique_ptr<Timer> check_timer;

  State(Runtime& loop, const ClusterDefinition& cluster, Handlers callbacks)
      : runtime(loop),
        addresses(cluster.coordinator_addresses),
        generations(addresses.size()),
        settings(cluster.settings),
        handlers(std::move(callbacks)),
        target(loop.generate_random() % addresses.size()),
        avoid_until(addresses.size(), Time::min()) {}

  void connect() {
    connect_timer.reset();
    if (calls.empty()) return;
    connect_time = runtime.get_time();
    channel = std::make_unique<Channel>(
        runtime, runtime.get_network().connect(addresses[target]), settings,
        Channel::Handlers{.on_message = [this](Envelope envelope) { receive(std::move(envelope)); },
                          .on_close = [this](const Status& reason) { handle_close(reason); }});
    for (const auto& [id, call] : calls) send_call(id, call);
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
    channel->call(call.request, {},
                  [this, id](Response response) { handle_response(id, std::move(response)); });
  }

  void handle_response(CallId id, Response response) {
    const auto self = shared_from_this();
    if (!response.is_ok() && response.status().code() == ErrorCode::kNotLeader) {
      refusals_by_index.erase(target);
      follow_hint(response.status().message());
      return;
    }
    forget_failures();
    if (auto call = calls.extract(id)) call.mapped().on_response(std::move(response));
  }

  void forget_failures() {
    failure_count = 0;
    refusals_by_index.clear();
  }

  // Returns addresses.size() for an unknown address.
  size_t find_index(const std::string& address) const {
    return static_cast<size_t>(std::ranges::find(addresses, address) - addresses.begin());
  }

  // A congested link or a busy leader is silent too, and a reconnection would add to its load.
  void handle_silence(Duration silence) {
    constexpr int kMaxSilenceFactor = 4;
    if (!channel || silence < settings.suspect_timeout) {
      probes_by_index.clear();
    } else if (silence >= kMaxSilenceFactor * settings.suspect_timeout) {
      abandon_silent_target();
    } else if (addresses.size() > 1) {
      probe_next_coordinator();
    }
  }

  void abandon_silent_target(std::optional<size_t> next_target = {}) {
    runtime.get_metrics().increment("silent_leaders_total");
    abandon_target(
        make_error(ErrorCode::kUnavailable, "coordinator {} is silent", addresses[target]),
        next_target);
  }

  void probe_next_coordinator() {
    do {
      probe_index = (probe_index + 1) % addresses.size();
    } while (probe_index == target);
    std::unique_ptr<Channel>& probe = probes_by_index[probe_index];
    if (!probe || probe->is_closed()) {
      probe = std::make_unique<Channel>(
          runtime, runtime.get_network().connect(addresses[probe_index]), settings,
          Channel::Handlers{.on_message = [this](const Envelope& envelope) {
            update_addresses(envelope.message.coordinator_replacements());
          }});
    }
    runtime.get_metrics().increment("leader_probes_total");
    wire::Message request;
    request.mutable_heartbeat();  // Only a leader answers it, and without a log entry.
    probe->call(std::move(request), {}, [this, index = probe_index](const Response& response) {
      const auto self = shared_from_this();
      const Status status = response.status();
      if (!status.is_ok() && status.code() != ErrorCode::kNotLeader) return;
      const size_t leader = status.is_ok() ? index : find_index(status.message());
      if (leader < addresses.size() && leader != target && !is_avoided(leader)) {
        abandon_silent_target(leader);
      }
    });
  }

  void follow_hint(const std::string& leader_address) {
    last_failure =
        make_error(ErrorCode::kUnavailable, "coordinator {} is not the leader", addresses[target]);
    const size_t hint = find_index(leader_address);
    const bool has_hint = hint < addresses.size() && !is_avoided(hint);
    // A named leader ends the long backoff of a leaderless period.
    if (has_hint) failure_count = std::min(failure_count, kImmediateAttemptCount);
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
    // A closed connection costs little to try again; a silent one costs suspect_timeout.
    const bool was_silent = channel && !channel->is_closed();
    if (was_silent) avoid_until[target] = runtime.get_time() + settings.suspect_timeout;
    switch_target(next_target.value_or(find_next_target()));
  }

  bool is_avoided(size_t index) const { return runtime.get_time() < avoid_until[index]; }

  size_t find_next_target() const {
    for (size_t offset = 1; offset <= addresses.size(); ++offset) {
      const size_t index = (target + offset) % addresses.size();
      if (!is_avoided(index)) return index;
    }
    return (target + 1) % addresses.size();
  }

  void switch_target(size_t next_target) {
    channel.reset();
    probes_by_index.clear();
    target = next_target;
    runtime.get_metrics().increment("leader_reconnects_total");
    if (handlers.on_disconnect && !disconnect_timer) {
      disconnect_timer = runtime.start_timer({}, [this] { report_disconnect(); });
    }
    // The first attempts are immediate. Later ones are spread, since every process searches at
    // once.
    constexpr uint32_t kQuickAttemptCount = 32;
    ++failure_count;
    const Duration max_delay =
        failure_count < kQuickAttemptCount ? settings.heartbeat_interval : settings.suspect_timeout;
    const Duration delay(failure_count <= kImmediateAttemptCount
                             ? 0
                             : runtime.generate_random() % (max_delay.count() + 1));
    connect_timer = runtime.start_timer(delay, [this] {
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
    const bool has_leader = channel &&
                            runtime.get_time() - connect_time > settings.suspect_timeout &&
                            channel->get_silence() <= settings.heartbeat_interval;
    if (has_leader) forget_failures();

    std::map<CallId, Call> expired_calls;
    for (auto position = calls.begin(); position != calls.end();) {
      Call& call = (position++)->second;
      call.unreachable_duration =
          has_leader ? Duration::zero() : call.unreachable_duration + settings.heartbeat_interval;
      if (call.unreachable_timeout && call.unreachable_duration > *call.unreachable_timeout) {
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

LeaderChannel::LeaderChannel(Runtime& runtime, const ClusterDefinition& cluster, Handlers handlers)
    : state_(std::make_shared<State>(runtime, cluster, std::move(handlers))) {}

LeaderChannel::~LeaderChannel() {
  state_->is_destroyed = true;
  state_->channel.reset();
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
  if (state_->channel) state_->channel->send(message);
}

void LeaderChannel::report_silence(Duration silence) { state_->handle_silence(silence); }

const std::vector<std::string>& LeaderChannel::get_addresses() const { return state_->addresses; }

void LeaderChannel::reconnect() {
  state_->abandon_target(make_error(ErrorCode::kUnavailable, "coordinator {} is stale",
                                    state_->addresses[state_->target]));
}

}  // namespace epochstore
