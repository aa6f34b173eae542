#pragma once

#include <deque>
#include <memory>
#include <string>

#include "coordinator/connection_table.h"
#include "protocol/rpc/link_scheduler.h"

namespace epochstore::coordinator {

// Sends responses to thousands of clients without delaying Raft and the servers' sessions, which
// share the event loop and the network link. One loop iteration sends a limited number. Large
// responses wait until the link's scheduler admits them, so that they queue here and not in
// the network (journal/design/control-plane.md).
class ResponsePacer {
 public:
  using EncodedMessage = std::shared_ptr<const std::string>;  // Without a request id.

  ResponsePacer(Runtime& runtime, ConnectionTable& connections);

  void add_response(ConnectionId connection, uint64_t request_id, EncodedMessage message);

 private:
  struct QueuedResponse {
    ConnectionId connection = 0;
    uint64_t request_id = 0;
    EncodedMessage message;
    size_t counted_bytes = 0;  // Its part of `queued_bytes_`.
  };

  void schedule_small_responses();
  void send_small_responses();
  Task<> send_large_responses();
  void send_first_response(std::deque<QueuedResponse>& queue);
  Task<> confirm_delivery(ConnectionId connection, LinkScheduler::Permit permit, size_t byte_count);

  Runtime& runtime_;
  ConnectionTable& connections_;
  std::deque<QueuedResponse> small_responses_;
  std::deque<QueuedResponse> large_responses_;
  size_t queued_bytes_ = 0;
  std::unique_ptr<Timer> timer_;
  LinkScheduler link_;
  LinkScheduler::Flow flow_{.has_large_transfers = true};
  TaskScope tasks_;
};

}  // namespace epochstore::coordinator
