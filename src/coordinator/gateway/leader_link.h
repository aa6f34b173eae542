#pragma once

#include <memory>
#include <optional>

#include "coordinator/gateway/response_pacer.h"
#include "protocol/rpc/peer_connection.h"
#include "runtime/active_clock.h"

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
  bool is_leader_lost() const { return silence_ >= connection_.get_silence_timeout(); }

  // The link is established. The entry is sent at the end of the loop iteration.
  void add_entry(wire::RelayRequests::Entry entry);
  // Calls `fill_batch` as soon as the leader can take more.
  void request_batch();

 private:
  void reset_link();
  void send_batch(bool is_heartbeat);
  void handle_acknowledgement(const Response& response);
  void handle_responses(wire::RelayResponses& batch);

  Runtime& runtime_;
  Handlers handlers_;
  std::optional<uint32_t> leader_;
  PeerConnection connection_;
  ActiveClock clock_;
  // Of all connections since a leader was last heard. At first, none ever was.
  Duration silence_ = std::chrono::days(365);

  // These belong to one connection.
  bool is_established_ = false;
  wire::RelayRequests batch_;
  size_t batch_bytes_ = 0;
  size_t unacknowledged_count_ = 0;
  uint64_t sent_sequence_ = 0;
  uint64_t received_sequence_ = 0;
  ResponsePacer::EncodedMessage cached_message_;
  std::unique_ptr<Timer> batch_timer_;
};

}  // namespace epochstore::coordinator
