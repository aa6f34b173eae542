#pragma once

#include <memory>
#include <set>

#include "protocol/rpc/channel.h"
#include "runtime/semaphore.h"
#include "server/context.h"

namespace epochstore::server {

// A connection from a client or a peer. Requests in progress keep the object alive after it closed.
struct InboundConnection : std::enable_shared_from_this<InboundConnection> {
  InboundConnection(ServerContext& context, uint64_t connection_id, Principal peer_principal)
      : id(connection_id),
        principal(peer_principal),
        read_memory(context.runtime, context.limits.read_bytes / 4),
        large_value_memory(context.runtime, context.limits.read_bytes / 4),
        read_admission(context.runtime, 1) {}

  bool is_closed() const { return channel == nullptr; }
  bool is_read_cancelled(uint64_t read_id) const {
    return read_id != 0 && !needed_read_ids.contains(read_id);
  }

  const uint64_t id;
  const Principal principal;
  std::unique_ptr<Channel> channel;  // Null once closed.
  Semaphore read_memory;             // This connection's share of Limits::read_bytes.
  Semaphore large_value_memory;      // The same, for values whose size was unknown at admission.
  Semaphore read_admission;  // Held by the one large read that waits for the server's memory.
  Time slow_reader_end_time = Time::min();  // Until then, it is a slow reader; see ReadMemory.
  // Until then, it is known to receive a response of that size quickly, which needs no pieces.
  Time fast_reader_end_time = Time::min();
  double max_whole_response_bytes = 0;
  // Of the requests that are not yet answered.
  size_t backlog_bytes = 0;
  std::set<uint64_t> needed_read_ids;  // Of the unanswered reads that are not cancelled.
  LinkScheduler::Flow reply_flow{.has_large_transfers = true};
};

struct Reply {
  wire::Message message;
  BufferList payload;
};

inline Status make_closed_error() { return {ErrorCode::kUnavailable, "the connection closed"}; }

}  // namespace epochstore::server
