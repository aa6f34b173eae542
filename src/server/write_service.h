#pragma once

#include <set>
#include <vector>

#include "server/inbound_connection.h"
#include "server/space_wait.h"
#include "server/write_credit.h"
#include "server/write_relay.h"

namespace epochstore::server {

// Accepts clients' batches. The caller has checked that the principal may write.
class WriteService {
 public:
  WriteService(ServerContext& context, PeerClient& peers)
      : context_(context),
        relay_(context, peers),
        store_credit_(
            context, [&context] { return context.store.get_buffered_bytes(); },
            &context.inbound_window),
        relay_credit_(context, [this] { return relaying_bytes_; }) {}

  Task<Result<Reply>> handle_write(InboundConnection& connection, const wire::WriteRequest& request,
                                   Buffer payload);
  Task<Result<Reply>> handle_credit(InboundConnection& connection,
                                    const wire::WriteCreditRequest& request);

  void handle_drain() { store_credit_.admit_waiters(); }
  // Called every heartbeat_interval.
  void expire_credit();
  void remove_connection(uint64_t connection_id);
  // `peer_bytes` is what catch-up has received over the same link.
  wire::InboundLoad describe_load(uint64_t peer_bytes) const;

 private:
  // Returns the granted bytes, or nothing if the connection closed first.
  Task<std::optional<size_t>> acquire_credit(const InboundConnection& connection,
                                             const wire::WriteCreditRequest& request);
  Result<std::vector<Batch>> append_batches(const Principal& principal,
                                            const wire::WriteRequest& request,
                                            const Buffer& payload, wire::WriteResponse& response);
  Status append_batch(const Principal& principal, const Batch& batch);

  ServerContext& context_;
  SpaceWait space_wait_;
  WriteRelay relay_;
  size_t relaying_bytes_ = 0;
  uint64_t batch_count_ = 0;
  std::set<uint64_t> writer_connections_;  // They share the bytes that need no credit.
  // With one budget for both, two servers that relay to each other could deadlock.
  WriteCredit store_credit_;
  WriteCredit relay_credit_;
};

}  // namespace epochstore::server
