#pragma once

#include "server/inbound_connection.h"

namespace epochstore::server {

// In a restart, the replies to all readers together would queue for seconds on the server's link,
// ahead of its heartbeats and its answers to pings. This class holds them back until the link's
// scheduler admits them. A ping behind a reply tells when it has arrived.
class ReplyScheduler {
 public:
  explicit ReplyScheduler(ServerContext& context)
      : runtime_(context.runtime), link_(context.outbound_link), send_rate_(context.send_rate) {}

  // The caller sends its reply of `byte_count` in the loop step in which this returns, unless the
  // read with `read_id` is cancelled by then. The reply counts against the share of `container`.
  Task<> wait_for_turn(InboundConnection& connection, ContainerId container, size_t byte_count,
                       uint64_t read_id = 0, TrafficClass traffic_class = TrafficClass::kClient);
  // The link's window needs seconds to grow to a long round trip. Like whole large replies, two
  // responses in pieces may therefore exceed it for a while, as long as no other reply waits.
  std::optional<Semaphore::Permit> try_acquire_bypass() { return bypasses_.try_acquire_permit(1); }
  // Of the replies that wait for their turn.
  size_t get_queued_bytes() const { return link_.get_queued_bytes(); }

 private:
  Task<> confirm_delivery(std::shared_ptr<InboundConnection> connection,
                          LinkScheduler::Permit permit, size_t byte_count);

  Runtime& runtime_;
  LinkScheduler& link_;
  PeakSendRate& send_rate_;
  Semaphore bypasses_{runtime_, 2};
  TaskScope tasks_;
};

}  // namespace epochstore::server
