#pragma once

#include "server/read/reply_scheduler.h"

namespace epochstore::server {

// Decides when this server sends parts and fragments to its peers.
class PeerReplyScheduler {
 public:
  explicit PeerReplyScheduler(ServerContext& context) : context_(context) {}

  // A sent byte costs the processor as much as a received one, and the inbound link's queue is what
  // shows a shortage of either. So beside writes or urgent fetches, a background reply takes its
  // bytes from the same share of that link as the server's own fetches.
  Task<> wait_for_background_share(TrafficClass traffic_class, size_t byte_count);
  // The caller sends its reply in the loop step in which this returns.
  Task<> wait_for_link(InboundConnection& connection, ContainerId container,
                       TrafficClass traffic_class, size_t byte_count) {
    return replies_.wait_for_turn(connection, container, byte_count, /*read_id=*/0, traffic_class);
  }

 private:
  Task<> take_inbound_turn(size_t byte_count, Callback<bool> on_turn);

  ServerContext& context_;
  ReplyScheduler replies_{context_};
  // A job of its own, so that the replies together get as many turns as all fetches.
  LinkScheduler::Flow inbound_flow_{.job_id = 1};
};

}  // namespace epochstore::server
