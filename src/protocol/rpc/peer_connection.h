#pragma once

#include <memory>
#include <optional>

#include "protocol/rpc/adaptive_timeout.h"
#include "protocol/rpc/channel.h"
#include "protocol/timeouts.h"

namespace epochstore {

// From best to worst.
enum class PeerHealth : uint8_t {
  kHealthy,
  // It has been silent for half of the timeout, or one connection has failed, which can be the
  // eviction of an idle one.
  kLagging,
  kSilent,  // It owes a response, and has sent nothing for the timeout.
  kDown,    // Two connections in a row have failed, or one was replaced for its silence.
};

// Calls to one peer, over a connection that is opened on demand. A connection that stays silent
// for PeerTimeouts::reconnect is closed with kTimeout. That limit doubles with each such connection
// in a row, up to four times, since an overloaded peer is silent too and handshakes add to its
// load. The callback rules are those of Channel.
class PeerConnection {
 public:
  // Only `connect` is required.
  struct Handlers {
    absl::AnyInvocable<std::unique_ptr<Connection>()> connect;
    Callback<Envelope> on_message;
    Callback<Status> on_close;  // Runs before the outstanding calls fail with the same status.
    // The backoff after a close has passed, and no call has opened a connection meanwhile.
    Callback<> on_retry;
    Callback<PeerHealth> on_silence;  // Silence has just made the peer kLagging or kSilent.
    // Sent with the first message of each connection; see Channel::set_node_index().
    std::optional<uint32_t> target_index;
    bool carries_data = false;  // See Connection::set_busy_check().
  };

  PeerConnection(Runtime& runtime, const Settings& settings, const PeerTimeouts& timeouts,
                 Handlers handlers);
  PeerConnection(const PeerConnection&) = delete;
  PeerConnection& operator=(const PeerConnection&) = delete;

  // Opens a connection if there is none, during the backoff too.
  void call(wire::Message request, BufferList payload, Callback<Response> on_response);
  // Drops the message and returns false during the backoff.
  bool send(const wire::Message& message);
  // Ends the connection as if the peer had closed it.
  void close(const Status& reason);
  // Ends the connection and the backoff, drops the callbacks of its calls, and forgets failures.
  void disconnect();

  PeerHealth get_health() const;
  bool is_connected() const { return channel_ != nullptr; }  // Or connecting.
  bool has_calls() const { return call_count_ != 0; }
  Duration get_silence() const { return channel_ ? channel_->get_silence() : Duration::zero(); }
  // PeerTimeouts::silence, or more after false alarms.
  Duration get_silence_timeout() const { return silence_timeout_.get_timeout(); }
  void inherit_silence_timeout(const PeerConnection& other) {
    silence_timeout_ = other.silence_timeout_;
  }
  void limit_silence_timeout(Duration max_timeout) { silence_timeout_.limit_timeout(max_timeout); }
  // For a false alarm that the owner has recognized without hearing from the peer.
  void raise_silence_timeout() {
    silence_timeout_.record_silence(Duration::max(), runtime_.get_time().time_since_epoch());
  }
  uint64_t get_received_bytes() const { return channel_ ? channel_->get_received_bytes() : 0; }
  size_t get_queued_bytes() const { return channel_ ? channel_->get_queued_bytes() : 0; }

 private:
  void open_channel(wire::Message& first_message);
  PeerHealth classify_silence(Duration silence) const;
  void record_contact();
  void handle_silence(Duration silence);
  void handle_close(const Status& reason);

  Runtime& runtime_;
  const Settings& settings_;
  const PeerTimeouts timeouts_;
  Handlers handlers_;
  AdaptiveTimeout silence_timeout_;
  // These two count since the last response.
  uint32_t failure_count_ = 0;
  uint32_t silent_connection_count_ = 0;
  std::unique_ptr<Timer> backoff_timer_;
  std::unique_ptr<Channel> closed_channel_;  // Kept so that its calls fail.

  // These belong to one connection.
  std::unique_ptr<Channel> channel_;
  size_t call_count_ = 0;
  bool has_response_ = false;
  Duration silence_{};  // At the channel's last check.
  size_t queued_bytes_ = 0;
  Duration drain_silence_{};  // `silence_` when `queued_bytes_` last fell.
};

}  // namespace epochstore
