#include "client/agent/agent_session.h"

#include <algorithm>

#include "protocol/timeouts.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

// Whether later calls must follow `request` on its connection, as the deletion of a container must
// follow the release of its last pin, which nobody waits for.
bool is_ordered(const wire::Message& request) {
  return !request.has_heartbeat() && !request.has_get_epoch() && !request.has_wait_for_epoch();
}

}  // namespace

// A new process can succeed a rank whose lease is running. Until it has opened a container, it does
// not know that lease, and bypasses a suspected agent. Its requests so far are queries or carry a
// CallIdentity, so the copies that the agent still holds have no effect.
AgentSession::AgentSession(Runtime& runtime, ClusterDefinition cluster, AgentConnection& agent,
                           uint64_t client_id)
    : runtime_(runtime), cluster_(std::move(cluster)), agent_(agent), client_id_(client_id) {
  agent_.set_suspicion_handler([this] { repeat_calls_directly(/*only_heartbeats=*/false); });
}

AgentSession::CallId AgentSession::call(wire::Message request,
                                        std::optional<Duration> unreachable_timeout,
                                        Callback<Response> on_response) {
  record_writer_timeout(request);
  // Half of a short timeout remains for a direct attempt.
  if (unreachable_timeout) agent_.limit_silence(*unreachable_timeout / 2);
  const CallId id = next_call_id_++;
  const bool is_relayed = should_use_agent();
  Call& call = calls_[id] = {std::move(request), unreachable_timeout, std::move(on_response)};
  if (is_relayed) {
    send_to_agent(id, call);
  } else {
    send_directly(id, call);
  }
  return id;
}

void AgentSession::cancel_call(CallId id) {
  const auto call = calls_.extract(id);
  if (!call) return;
  if (call.mapped().is_relayed) {
    agent_.cancel_call(call.mapped().transport_id);
  } else {
    direct_->cancel_call(call.mapped().transport_id);
  }
}

// Such a lease could expire before a silent agent is told from a busy one.
bool AgentSession::is_lease_too_short() const {
  return min_writer_timeout_ / kSilencesPerLease < cluster_.settings.suspect_timeout;
}

// The first agent is trusted before it has answered, or every process of a launch would connect
// directly.
bool AgentSession::should_use_agent() {
  if (is_lease_too_short() || !agent_.try_attach() || agent_.is_suspected()) return false;
  if (!agent_.is_confirmed() && agent_.get_attachment_number() != 0) return false;
  return !direct_ || std::ranges::none_of(calls_, [](const auto& entry) {
    return !entry.second.is_relayed && is_ordered(entry.second.request);
  });
}

wire::Message AgentSession::add_route(wire::Message request, bool is_relayed) const {
  if (!is_relayed && agent_.get_attachment_number() == 0) return request;
  wire::Route& route = *request.mutable_route();
  route.set_client_id(client_id_);
  route.set_attachment(agent_.get_attachment_number());
  route.set_is_relayed(is_relayed);
  return request;
}

void AgentSession::send_to_agent(CallId id, Call& call) {
  call.is_relayed = true;
  if (direct_ &&
      std::ranges::all_of(calls_, [](const auto& entry) { return entry.second.is_relayed; })) {
    cluster_.coordinator_addresses = direct_->get_addresses();
    direct_.reset();
  }
  wire::AgentMessage::Call relayed;
  *relayed.mutable_coordinator_request() = add_route(call.request, /*is_relayed=*/true);
  if (call.unreachable_timeout)
    relayed.set_unreachable_timeout_ns(call.unreachable_timeout->count());
  relayed.set_writer_timeout_ns(min_writer_timeout_.count());
  call.transport_id =
      agent_.call(std::move(relayed), [this, id](AgentConnection::CallResult result) {
        if (result) return complete_call(id, *std::move(result));
        send_directly(id, calls_.at(id));
      });
}

void AgentSession::send_directly(CallId id, Call& call) {
  if (!direct_) {
    runtime_.get_metrics().increment("client_direct_sessions_total");
    if (std::vector<std::string> addresses = agent_.take_coordinator_addresses();
        !addresses.empty()) {
      cluster_.coordinator_addresses = std::move(addresses);
    }
    direct_ = std::make_unique<LeaderChannel>(runtime_, cluster_);
  }
  call.is_relayed = false;
  call.transport_id =
      direct_->call(add_route(call.request, /*is_relayed=*/false), call.unreachable_timeout,
                    std::bind_front(&AgentSession::complete_call, this, id));
}

void AgentSession::repeat_calls_directly(bool only_heartbeats) {
  for (auto& [id, call] : calls_) {
    if (!call.is_relayed || (only_heartbeats && !call.request.has_heartbeat())) continue;
    agent_.cancel_call(call.transport_id);
    send_directly(id, call);
  }
}

void AgentSession::complete_call(CallId id, Response response) {
  if (response.is_ok()) record_writer_timeout(response->message);
  calls_.extract(id).mapped().on_response(std::move(response));
}

// A lease starts when the leader logs a join, so the timeout must be known before its response.
void AgentSession::record_writer_timeout(const wire::Message& message) {
  const wire::ContainerSettings& settings = message.container_info().settings();
  for (const uint64_t timeout_ms :
       {settings.writer_timeout_ms(), settings.stall_timeout_ms(), settings.epoch_timeout_ms(),
        message.join_epoch_response().progress_timeout_ms(),
        message.join_epoch().writer_timeout_ms(), message.join_epoch_response().writer_timeout_ms(),
        message.take_over_response().writer_timeout_ms()}) {
    if (timeout_ms == 0 || std::cmp_greater_equal(timeout_ms, min_writer_timeout_ / 1ms)) continue;
    if (min_writer_timeout_ == Duration::max()) agent_.set_suspicion_handler({});
    min_writer_timeout_ = std::chrono::milliseconds(timeout_ms);
    agent_.limit_silence(min_writer_timeout_ / kSilencesPerLease);
    // The process sends no further heartbeat while the agent holds one.
    if (is_lease_too_short()) repeat_calls_directly(/*only_heartbeats=*/true);
  }
  // The run that this process may join can have a shorter timeout than its container.
  const std::chrono::milliseconds run_timeout(
      message.container_info().active_run().writer_timeout_ms());
  if (run_timeout != 0ms) agent_.limit_silence(run_timeout / kSilencesPerLease);
}

}  // namespace epochstore::client
