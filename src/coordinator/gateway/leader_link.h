#pragma once

#include <memory>
#include <optional>

#include "coordinator/gateway/response_pacer.h"
#include "protocol/rpc/adaptive_timeout.h"
#include "protocol/rpc/channel.h"

namespace epochstore::coordinator {

// A gateway's connection to the leader. It is separate from the one for Raft, whose messages must
// not wait behind those of clients.
class LeaderLink {
 public:
  using Connector = absl::AnyInvocable<std::unique_ptr<Connection>(uint32_t /*coordinator*/)>;
  struct Handlers {
    // The link is established and has room; the handler may call add_entry().
    Callback<> fill_batch;
    // A null message asks to close the connection.
    Callback<ConnectionId, uint64_t /*request_id*/, const ResponsePacer::EncodedMessage&>
        on_message;
    // An established link has ended, and the leader has forgotten its connections.
    Callback<> on_loss;
  };

  LeaderLink(Runtime& runtime, const Settings& settings, Connector connect, Handlers handlers);

  void set_leader(uint32_t coordinator);
  // Called every heartbeat_interval.
  void handle_tick();

  // A leader has accepted the link.
  bool is_established() const { return is_established_; }
  // So much is unsent that the caller must add no further message.
  bool is_congested() const;
  // No leader was heard for longer than an election or a recent stall of the leader lasts.
  bool is_leader_lost() const { return silence_ >= silence_timeout_.get_timeout(); }

  // The link is established. The entry is sent at the end of the loop iteration.
  void add_entry(wire::RelayRequests::Entry entry);
  // Calls `fill_batch` as soon as the leader can take more.
  void request_batch();

 private:
  void connect_link();
  void drop_link(Duration reconnect_delay);
  void send_batch(bool is_heartbeat);
  void handle_acknowledgement(const Response& response);
  void handle_responses(wire::RelayResponses& batch);

  Runtime& runtime_;
  const Settings& settings_;
  Connector connect_;
  Handlers handlers_;
  std::optional<uint32_t> leader_;
  // Counted in ticks, so a stall of this process is left out. At first, no leader was ever heard.
  Duration silence_ = std::chrono::days(365);
  AdaptiveTimeout silence_timeout_;
  int silent_connection_count_ = 0;  // In a row.

  // These belong to one connection.
  std::unique_ptr<Channel> channel_;
  bool is_established_ = false;
  wire::RelayRequests batch_;
  size_t batch_bytes_ = 0;
  size_t unacknowledged_count_ = 0;
  uint64_t sent_sequence_ = 0;
  uint64_t received_sequence_ = 0;
  ResponsePacer::EncodedMessage cached_message_;

  std::unique_ptr<Timer> batch_timer_;
  std::unique_ptr<Timer> connect_timer_;
};

}  // namespace epochstore::coordinator
