#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>

#include "coordinator/connection_table.h"

namespace epochstore::coordinator {

// Sends responses to thousands of clients without delaying Raft and the servers' sessions, which
// share the event loop and the network link. One loop iteration sends a limited number. Large
// responses wait until the clients have confirmed earlier ones, so that they queue here and not in
// the network (journal/control-plane.md).
class ResponsePacer {
 public:
  using EncodedMessage = std::shared_ptr<const std::string>;  // Without a request id.

  ResponsePacer(Runtime& runtime, ConnectionTable& connections)
      : runtime_(runtime), connections_(connections) {}

  void add_response(ConnectionId connection, uint64_t request_id, EncodedMessage message);

 private:
  struct QueuedResponse {
    ConnectionId connection = 0;
    uint64_t request_id = 0;
    EncodedMessage message;
    size_t counted_bytes = 0;  // Its part of `queued_bytes_`.
  };
  struct UnconfirmedResponse {
    ConnectionId connection = 0;
    size_t byte_count = 0;
    std::unique_ptr<Timer> timeout;
  };

  bool can_send_large_response() const;
  void schedule_sending();
  void send_responses();
  void await_confirmation(ConnectionId connection, size_t byte_count);
  void release_window(uint64_t id);

  Runtime& runtime_;
  ConnectionTable& connections_;
  std::deque<QueuedResponse> small_responses_;
  std::deque<QueuedResponse> large_responses_;
  size_t queued_bytes_ = 0;
  std::map<uint64_t, UnconfirmedResponse> unconfirmed_responses_;
  size_t unconfirmed_bytes_ = 0;
  uint64_t next_id_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace epochstore::coordinator
