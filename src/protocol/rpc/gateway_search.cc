#include "protocol/rpc/gateway_search.h"

#include <algorithm>

#include "protocol/rpc/target_index.h"

namespace epochstore {
namespace {

// Only a leader answers it, and without a log entry.
wire::Message make_probe(Duration leader_wait) {
  wire::Message request;
  request.mutable_heartbeat();
  request.set_leader_wait_ms(static_cast<uint32_t>(leader_wait / std::chrono::milliseconds(1)));
  return request;
}

}  // namespace

GatewaySearch::GatewaySearch(Runtime& runtime, const ClusterDefinition& cluster, Handlers handlers)
    : runtime_(runtime),
      settings_(cluster.settings),
      handlers_(std::move(handlers)),
      coordinators_(runtime, cluster),
      connections_(coordinators_.get_count()),
      target_(coordinators_.get_first()) {
  get_connection(target_);
}

PeerConnection& GatewaySearch::get_connection(size_t index) {
  std::unique_ptr<PeerConnection>& connection = connections_[index];
  if (connection) return *connection;
  // With one coordinator, only a new connection can end a silence.
  const PeerTimeouts& timeouts =
      connections_.size() > 1 ? timeouts_.client_to_gateway : timeouts_.server_to_leader;
  connection = std::make_unique<PeerConnection>(
      runtime_, settings_, timeouts,
      PeerConnection::Handlers{
          .connect = [this, index] { return coordinators_.connect_coordinator(index); },
          .on_message =
              [this](const Envelope& envelope) {
                coordinators_.update_addresses(envelope.message);
                connections_.resize(coordinators_.get_addresses().size());
              },
          .on_close = [this, index](const Status& reason) { handle_close(index, reason); },
          .target_index = kAnyCoordinatorTarget});
  return *connection;
}

void GatewaySearch::call(wire::Message request, Callback<Response> on_response) {
  if (move_timer_) return;
  if (!connections_[target_]->is_connected()) {
    connect_time_ = runtime_.get_time();
    has_answer_ = false;
    is_awaiting_leader_ = leaderless_count_ > 1;
    if (is_awaiting_leader_) request_leader_wait();
  }
  send_call(std::move(request), std::move(on_response));
}

void GatewaySearch::send_call(wire::Message request, Callback<Response> on_response) {
  connections_[target_]->call(
      std::move(request), {},
      [this, on_response = std::move(on_response)](Response response) mutable {
        if (response.status().code() == ErrorCode::kNotLeader) {
          coordinators_.record_redirect(target_, response.status());
          ++leaderless_count_;
          move_to(coordinators_.find_next(target_));
          return;
        }
        if (response.is_ok()) limit_failover_time(response->message);
        has_answer_ = true;
        has_only_probe_answer_ = false;
        forget_failures();
        on_response(std::move(response));
      });
}

// A failover must end well before the timeouts of the containers that the client uses.
void GatewaySearch::limit_failover_time(const wire::Message& response) {
  const auto& settings = response.container_info().settings();
  for (const uint64_t timeout_ms :
       {settings.writer_timeout_ms(), settings.stall_timeout_ms(), settings.epoch_timeout_ms(),
        response.join_epoch_response().progress_timeout_ms(),
        response.join_epoch_response().writer_timeout_ms()}) {
    if (timeout_ms == 0 || timeout_ms > UINT32_MAX) continue;
    const Duration silence = std::chrono::milliseconds(timeout_ms / kSilencesPerLease);
    connections_[target_]->limit_silence_timeout(silence);
    max_probe_pass_duration_ =
        std::min(max_probe_pass_duration_, std::max(silence, timeouts_.client_to_gateway.silence));
  }
}

// The backoff passes on the connection, so that a new leader ends it at once.
void GatewaySearch::request_leader_wait() {
  const Duration max_wait =
      std::min<Duration>(settings_.suspect_timeout * (1 << std::min(leaderless_count_ - 2, 8U)),
                         timeouts_.max_leader_wait);
  const Duration wait = max_wait - Duration(runtime_.generate_random() % (max_wait.count() / 2));
  send_call(make_probe(wait), [](const Response& /*response*/) {});
}

void GatewaySearch::forget_failures() {
  coordinators_.forget_failures();
  leaderless_count_ = 0;
  is_awaiting_leader_ = false;
}

bool GatewaySearch::is_responsive() const {
  const PeerConnection& connection = *connections_[target_];
  return connection.is_connected() && !is_awaiting_leader_ &&
         runtime_.get_time() - connect_time_ > settings_.suspect_timeout &&
         connection.get_health() == PeerHealth::kHealthy;
}

bool GatewaySearch::has_leader() const {
  return is_responsive() &&
         (has_answer_ || runtime_.get_time() - connect_time_ > timeouts_.max_leaderless_hold);
}

void GatewaySearch::handle_tick() {
  if (has_leader()) forget_failures();
  if (connections_[target_]->get_health() != PeerHealth::kSilent) {
    suspend_probing();
  } else if (connections_.size() > 1 && runtime_.get_time() >= next_probe_time_) {
    probe_next_coordinator();
  }
}

void GatewaySearch::handle_close(size_t index, const Status& reason) {
  if (index != target_) return;
  const Status refusal = coordinators_.record_close(index, reason);
  move_to(coordinators_.find_next(target_));
  if (!refusal.is_ok()) handlers_.on_refusal(refusal);
}

void GatewaySearch::move_to(size_t index, bool is_probed) {
  has_answer_ = has_only_probe_answer_ = is_probed;
  connect_time_ = runtime_.get_time();
  // Clients spread evenly, so the next gateway is as busy as this one.
  get_connection(index).inherit_silence_timeout(*connections_[target_]);
  connections_[std::exchange(target_, index)]->disconnect();
  stop_probing(std::nullopt);
  if (!is_probed) connections_[index]->disconnect();
  move_timer_ = runtime_.start_timer(coordinators_.choose_attempt_delay(), [this] {
    move_timer_.reset();
    handlers_.on_move();
  });
}

// A probe waits for a leader by itself, so further ones only cover a second failed coordinator.
void GatewaySearch::probe_next_coordinator() {
  if (probe_count_++ == 0) probe_index_ = target_;
  do {
    probe_index_ = coordinators_.get_successor(probe_index_);
  } while (probe_index_ == target_);
  const Duration interval =
      connections_[target_]->get_silence_timeout() * (1 << std::min(probe_count_, 2U));
  // A partition may leave the client only the last of the others.
  const bool is_last = probe_count_ + 1 >= connections_.size();
  next_probe_time_ =
      runtime_.get_time() +
      (is_last ? interval
               : std::min(interval, max_probe_pass_duration_ / (std::ssize(connections_) - 2)));
  runtime_.get_metrics().increment("leader_probes_total");
  // A refusal of the last probe would leave none open during the backoff, when an election may end.
  get_connection(probe_index_)
      .call(make_probe(is_last ? interval : Duration::zero()), {},
            [this, index = probe_index_](const Response& response) {
              handle_probe_response(index, response);
            });
}

void GatewaySearch::handle_probe_response(size_t index, const Response& response) {
  if (probe_count_ == 0 || index == target_) return;  // The probe belongs to an earlier silence.
  if (!response.is_ok()) {
    if (probe_count_ + 1 < connections_.size()) next_probe_time_ = Time::min();
  } else if (!coordinators_.is_avoided(index)) {
    // A gateway that is silent right after it has answered a probe is busy. Without a longer
    // timeout, the calls would join the end of one gateway's queue after another.
    PeerConnection& target = *connections_[target_];
    if (has_only_probe_answer_ &&
        runtime_.get_time() - connect_time_ < 2 * target.get_silence_timeout()) {
      target.raise_silence_timeout();
    }
    coordinators_.record_silence(target_);
    forget_failures();
    move_to(index, /*is_probed=*/true);
  }
}

void GatewaySearch::stop_probing(std::optional<size_t> kept_index) {
  for (size_t index = 0; index < connections_.size(); ++index) {
    if (connections_[index] && index != target_ && index != kept_index)
      connections_[index]->disconnect();
  }
  probe_count_ = 0;
  next_probe_time_ = Time::min();
}

// While false alarms keep the target's timeout raised, the first probe's connection stays open as
// a standby. Otherwise each silence costs an overloaded coordinator a handshake, and the handshakes
// cause the next silence (journal/design/control-plane.md).
void GatewaySearch::suspend_probing() {
  const bool is_raised = connections_[target_]->get_silence_timeout() > settings_.suspect_timeout;
  stop_probing(is_raised ? std::optional(coordinators_.get_successor(target_)) : std::nullopt);
}

}  // namespace epochstore
