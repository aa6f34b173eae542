#include "client/agent/agent_connection.h"

#include <algorithm>

#include "common/error.h"
#include "protocol/timeouts.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

// An agent is suspected or abandoned after this many intervals of silence.
constexpr uint32_t kPingCount = 5;
constexpr uint32_t kGenerationCount = 8;
constexpr Duration kPollInterval = 1s;
// After this many failures that are less than kFailureInterval apart, the client connects directly
// for kRetryInterval.
constexpr uint32_t kMaxFailureCount = 3;
constexpr Duration kFailureInterval = 15s;
constexpr Duration kRetryInterval = 60s;

}  // namespace

AgentConnection::AgentConnection(Runtime& runtime, const Settings& settings,
                                 std::shared_ptr<AgentConnector> connector)
    : runtime_(runtime),
      connector_(std::move(connector)),
      min_silence_(settings.suspect_timeout),
      max_silence_(Timeouts(settings).agent_silence) {}

bool AgentConnection::try_attach() {
  if (channel_) return true;
  const Time now = runtime_.get_time();
  const size_t server_count = handlers_.get_server_count();
  const bool has_new_servers = std::exchange(last_server_count_, server_count) < server_count;
  if (now < next_attempt_time_ && (!has_new_servers || failure_count_ != 0)) return false;
  next_attempt_time_ = now + kPollInterval;

  auto channel = connector_->connect(generation_, server_count);
  if (!channel.is_ok()) schedule_attempt(channel.status(), /*is_permanent=*/true);
  if (!channel.is_ok() || !*channel) return false;
  channel_ = *std::move(channel);
  channel_->set_handlers({.on_message = std::bind_front(&AgentConnection::handle_message, this),
                          .on_close = [this](const Status& reason) { handle_failure(reason); }});
  wire::AgentMessage message;
  message.mutable_hello()->set_token(connector_->get_token());
  send_message(std::move(message));
  return true;
}

void AgentConnection::send_message(wire::AgentMessage message, BufferList buffers) {
  channel_->send_message(std::move(message), std::move(buffers));
  start_ping_timer();
}

AgentConnection::CallId AgentConnection::call(wire::AgentMessage::Call request,
                                              Callback<CallResult> on_result) {
  const CallId id = next_call_id_++;
  calls_.emplace_hint(calls_.end(), id, std::move(on_result));
  wire::AgentMessage message;
  *message.mutable_call() = std::move(request);
  message.mutable_call()->set_id(id);
  send_message(std::move(message));
  return id;
}

void AgentConnection::cancel_call(CallId id) {
  if (calls_.erase(id) == 0 || !channel_) return;
  wire::AgentMessage message;
  message.set_cancel_call(id);
  send_message(std::move(message));
}

void AgentConnection::limit_silence(Duration timeout) {
  timeout = std::max(timeout, min_silence_);
  if (timeout >= max_silence_) return;
  max_silence_ = timeout;
  if (std::exchange(ping_timer_, nullptr)) start_ping_timer();
}

void AgentConnection::set_suspicion_handler(Callback<> on_suspicion) {
  on_suspicion_ = std::move(on_suspicion);
  silent_interval_count_ = 0;  // The interval changes.
  if (std::exchange(ping_timer_, nullptr)) start_ping_timer();
}

bool AgentConnection::is_suspected() const { return silent_interval_count_ > kPingCount; }

void AgentConnection::handle_message(wire::AgentMessage& message, BufferList buffers) {
  silent_interval_count_ = 0;
  if (const auto& addresses = message.call_result().coordinator_addresses(); !addresses.empty()) {
    coordinator_addresses_.assign(addresses.begin(), addresses.end());
  }
  if (message.has_hello_response()) {
    is_confirmed_ = true;
    runtime_.get_metrics().set_gauge("client_agent_pid", message.hello_response().pid());
  } else if (message.has_refusal()) {
    is_refused_ = true;
    channel_->close(decode_error(message.refusal()));
  } else if (!message.has_call_result()) {
    handlers_.on_message(message, buffers);
  } else if (auto call = calls_.extract(message.call_result().id())) {
    wire::Message& response = *message.mutable_call_result()->mutable_response();
    buffers.resize(1);
    call.mapped()(response.has_error() ? Response(decode_error(response.error()))
                                       : Envelope{std::move(response), std::move(buffers.front())});
  }
}

Duration AgentConnection::get_ping_interval() const {
  return (on_suspicion_ ? std::min(min_silence_, max_silence_) : max_silence_) / kPingCount;
}

// Silence is counted in timer expirations, so a pause of this process adds one interval at most.
void AgentConnection::start_ping_timer() {
  if (ping_timer_) return;
  ping_timer_ = runtime_.start_timer(get_ping_interval(), [this] {
    ping_timer_.reset();
    if (calls_.empty() && !handlers_.is_waiting()) return;
    if (++silent_interval_count_ * get_ping_interval() > max_silence_) {
      // A silent agent keeps its socket's name, so its successor gets the next one.
      generation_ = (generation_ + 1) % kGenerationCount;
      return handle_failure(make_error(ErrorCode::kUnavailable, "the agent was silent for {} ms",
                                       max_silence_ / 1ms));
    }
    if (silent_interval_count_ > 1) {
      wire::AgentMessage message;
      message.mutable_ping();
      send_message(std::move(message));
    }
    start_ping_timer();
    if (is_suspected()) on_suspicion_();
  });
}

void AgentConnection::handle_failure(const Status& reason) {
  channel_.reset();
  ping_timer_.reset();
  is_confirmed_ = false;
  silent_interval_count_ = 0;
  ++attachment_number_;
  runtime_.get_metrics().set_gauge("client_agent_pid", 0);
  schedule_attempt(reason, std::exchange(is_refused_, false));

  // A callback may cancel a later call, or add one for the next agent.
  const CallId end_id = next_call_id_;
  handlers_.on_failure();
  while (!calls_.empty() && calls_.begin()->first < end_id) {
    calls_.extract(calls_.begin()).mapped()(std::nullopt);
  }
}

void AgentConnection::schedule_attempt(const Status& reason, bool is_permanent) {
  runtime_.get_metrics().increment("client_agent_failures_total");
  const Time now = runtime_.get_time();
  // A refusal that is repeated after kRetryInterval is not logged again.
  if (now - std::exchange(last_failure_time_, now) > kFailureInterval && !is_permanent) {
    failure_count_ = 0;
  }
  failure_count_ = std::max(failure_count_ + 1, is_permanent ? kMaxFailureCount : 0);
  next_attempt_time_ = failure_count_ < kMaxFailureCount ? now : now + kRetryInterval;
  if (failure_count_ != kMaxFailureCount) return;
  runtime_.log(LogLevel::kWarning, "connecting to the servers without an agent: {}",
               reason.message());
}

}  // namespace epochstore::client
