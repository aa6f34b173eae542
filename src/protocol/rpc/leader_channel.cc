#include "protocol/rpc/leader_channel.h"

#include <map>

#include "common/error.h"
#include "common/lookup.h"
#include "protocol/rpc/gateway_search.h"
#include "runtime/active_clock.h"

namespace epochstore {

struct LeaderChannel::State : std::enable_shared_from_this<State> {
  struct Call {
    wire::Message request;
    std::optional<Duration> unreachable_timeout;
    Callback<Response> on_response;
    Duration start_time{};     // On `clock`.
    Duration held_duration{};  // At leaders whose log the servers have not confirmed.
  };
  using Calls = std::map<CallId, Call>;

  Runtime& runtime;
  const ClusterDefinition cluster;
  ActiveClock clock{runtime, cluster.settings.heartbeat_interval};
  Duration leader_contact_time{};  // The last tick with a leader, on `clock`.
  CallId next_call_id = 1;
  Calls calls;
  Calls failing_calls;  // A member, so that a callback can still cancel them.
  std::unique_ptr<Timer> tick_timer;
  std::optional<GatewaySearch> search;  // Empty once the LeaderChannel is destroyed.

  State(Runtime& loop, const ClusterDefinition& definition)
      : runtime(loop),
        cluster{.coordinator_addresses = definition.coordinator_addresses,
                .settings = definition.settings} {
    search.emplace(runtime, cluster,
                   GatewaySearch::Handlers{.on_move = [this] { repeat_calls(); },
                                           .on_refusal =
                                               [this](const Status& refusal) {
                                                 fail_calls(std::exchange(calls, {}), refusal);
                                               }});
  }

  void send_call(CallId id, const Call& call) {
    search->call(call.request,
                 [this, id](Response response) { handle_response(id, std::move(response)); });
  }

  void repeat_calls() {
    for (const auto& [id, call] : calls) send_call(id, call);
  }

  void handle_response(CallId id, Response response) {
    if (response.status().code() == ErrorCode::kTimeout && repeat_held_call(id)) return;
    if (auto call = calls.extract(id)) call.mapped().on_response(std::move(response));
  }

  // A leader answers kTimeout after it has held a call for lag_timeout, because too few servers
  // have confirmed its log. That time counts as if the leader were unreachable.
  bool repeat_held_call(CallId id) {
    Call* call = find_or_null(calls, id);
    if (!call) return false;
    call->held_duration += cluster.settings.lag_timeout;
    if (call->held_duration >= call->unreachable_timeout.value_or(Duration::max())) return false;
    send_call(id, *call);
    return true;
  }

  void start_tick_timer() {
    tick_timer = runtime.start_timer(clock.get_tick_interval(), [this] { handle_tick(); });
  }

  void handle_tick() {
    tick_timer.reset();
    clock.handle_tick();
    search->handle_tick();
    if (search->has_leader()) leader_contact_time = clock.get_time();
    if (calls.empty()) return;
    start_tick_timer();
    if (search->is_responsive()) return;
    Calls expired_calls;
    for (auto position = calls.begin(); position != calls.end();) {
      const Call& call = (position++)->second;
      if (clock.get_time() - std::max(call.start_time, leader_contact_time) >
          call.unreachable_timeout.value_or(Duration::max())) {
        expired_calls.insert(calls.extract(std::prev(position)));
      }
    }
    if (expired_calls.empty()) return;
    fail_calls(std::move(expired_calls),
               make_error(ErrorCode::kTimeout, "no coordinator leader is reachable: {}",
                          search->get_coordinators().describe_failures()));
  }

  void fail_calls(Calls failed_calls, const Status& error) {
    const auto self = shared_from_this();  // A callback may destroy the LeaderChannel.
    failing_calls.merge(failed_calls);
    while (!failing_calls.empty() && search) {
      failing_calls.extract(failing_calls.begin()).mapped().on_response(error);
    }
  }
};

LeaderChannel::LeaderChannel(Runtime& runtime, const ClusterDefinition& cluster)
    : state_(std::make_shared<State>(runtime, cluster)) {}

LeaderChannel::~LeaderChannel() {
  state_->search.reset();
  state_->tick_timer.reset();
}

LeaderChannel::CallId LeaderChannel::call(wire::Message request,
                                          std::optional<Duration> unreachable_timeout,
                                          Callback<Response> on_response) {
  State& state = *state_;
  if (!state.tick_timer) {
    state.clock.handle_tick();
    state.start_tick_timer();
  }
  const CallId id = state.next_call_id++;
  const State::Call& call = state.calls[id] = {std::move(request), unreachable_timeout,
                                               std::move(on_response), state.clock.get_time()};
  state.send_call(id, call);
  return id;
}

void LeaderChannel::cancel_call(CallId id) {
  state_->calls.erase(id);
  state_->failing_calls.erase(id);
}

const std::vector<std::string>& LeaderChannel::get_addresses() const {
  return state_->search->get_coordinators().get_addresses();
}

size_t LeaderChannel::get_coordinator_count() const {
  return state_->search->get_coordinators().get_count();
}

}  // namespace epochstore
