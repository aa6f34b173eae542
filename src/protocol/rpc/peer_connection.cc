#include "protocol/rpc/peer_connection.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore {
namespace {

constexpr uint32_t kDownFailureCount = 2;
constexpr uint32_t kMaxReconnectDoublingCount = 2;
constexpr uint32_t kMaxBackoffDoublingCount = 16;
constexpr int kMinBackoffsPerHeartbeat = 16;

}  // namespace

PeerConnection::PeerConnection(Runtime& runtime, const Settings& settings,
                               const PeerTimeouts& timeouts, Handlers handlers)
    : runtime_(runtime),
      settings_(settings),
      timeouts_(timeouts),
      handlers_(std::move(handlers)),
      silence_timeout_(timeouts.silence, timeouts.max_silence_factor) {}

void PeerConnection::call(wire::Message request, BufferList payload,
                          Callback<Response> on_response) {
  if (!channel_) open_channel(request);
  ++call_count_;
  channel_->call(std::move(request), std::move(payload),
                 [this, channel = channel_.get(),
                  on_response = std::move(on_response)](Response response) mutable {
                   if (channel == channel_.get()) {
                     --call_count_;
                     has_response_ = true;
                     failure_count_ = silent_connection_count_ = 0;
                     record_contact();
                   }
                   on_response(std::move(response));
                 });
}

bool PeerConnection::send(const wire::Message& message) {
  if (backoff_timer_) return false;
  if (channel_) {
    channel_->send(message);
  } else {
    wire::Message first_message = message;
    open_channel(first_message);
    channel_->send(first_message);
  }
  return true;
}

void PeerConnection::close(const Status& reason) {
  if (channel_) channel_->close(reason);
}

void PeerConnection::disconnect() {
  channel_.reset();
  closed_channel_.reset();
  backoff_timer_.reset();
  call_count_ = failure_count_ = 0;
}

PeerHealth PeerConnection::get_health() const {
  if (failure_count_ >= kDownFailureCount) return PeerHealth::kDown;
  return std::max(classify_silence(get_silence()),
                  failure_count_ == 0 ? PeerHealth::kHealthy : PeerHealth::kLagging);
}

PeerHealth PeerConnection::classify_silence(Duration silence) const {
  if (silence >= get_silence_timeout()) return PeerHealth::kSilent;
  // A healthy peer is silent for one heartbeat_interval before each ping.
  const bool is_ping_unanswered = 2 * silence > 3 * settings_.heartbeat_interval;
  return is_ping_unanswered && 2 * silence >= get_silence_timeout() ? PeerHealth::kLagging
                                                                    : PeerHealth::kHealthy;
}

void PeerConnection::open_channel(wire::Message& first_message) {
  if (handlers_.target_index) first_message.set_target_index(*handlers_.target_index);
  backoff_timer_.reset();
  has_response_ = false;
  silence_ = drain_silence_ = {};
  queued_bytes_ = 0;
  channel_ = std::make_unique<Channel>(
      runtime_, handlers_.connect(), settings_,
      Channel::Handlers{.on_message =
                            [this](Envelope envelope) {
                              if (handlers_.on_message) handlers_.on_message(std::move(envelope));
                            },
                        .on_close = [this](const Status& reason) { handle_close(reason); },
                        .on_check = [this](Duration silence) { handle_silence(silence); }});
  if (handlers_.carries_data) channel_->set_busy_check([this] { return has_calls(); });
}

void PeerConnection::record_contact() {
  silence_timeout_.record_silence(std::exchange(silence_, {}),
                                  runtime_.get_time().time_since_epoch());
  drain_silence_ = {};
}

void PeerConnection::handle_silence(Duration silence) {
  if (silence <= silence_) record_contact();
  const PeerHealth previous_health = classify_silence(std::exchange(silence_, silence));
  // Pings queue behind a large frame, so a send queue that drains also shows a live peer.
  if (const size_t previous = std::exchange(queued_bytes_, get_queued_bytes());
      queued_bytes_ < previous) {
    drain_silence_ = silence;
  }
  const Duration reconnect_timeout =
      timeouts_.reconnect * (get_silence_timeout() / timeouts_.silence) *
      (1 << std::min(silent_connection_count_, kMaxReconnectDoublingCount));
  if (silence - drain_silence_ >= reconnect_timeout) {
    runtime_.get_metrics().increment("silent_connections_total");
    ++silent_connection_count_;
    failure_count_ = std::max(failure_count_, kDownFailureCount);
    close(make_error(ErrorCode::kTimeout, "no response for {} ms",
                     silence / std::chrono::milliseconds(1)));
  } else if (const PeerHealth health = classify_silence(silence);
             health > previous_health && handlers_.on_silence) {
    handlers_.on_silence(health);
  }
}

void PeerConnection::handle_close(const Status& reason) {
  closed_channel_ = std::move(channel_);
  if (std::exchange(call_count_, 0) != 0 || !has_response_) ++failure_count_;
  const Duration backoff = Duration(settings_.heartbeat_interval) / kMinBackoffsPerHeartbeat *
                           (1 << std::min(failure_count_, kMaxBackoffDoublingCount));
  backoff_timer_ = runtime_.start_timer(std::min(backoff, timeouts_.max_backoff), [this] {
    backoff_timer_.reset();
    if (handlers_.on_retry) handlers_.on_retry();
  });
  if (handlers_.on_close) handlers_.on_close(reason);
}

}  // namespace epochstore
