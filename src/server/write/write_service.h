#pragma once

#include <vector>

#include "server/inbound_connection.h"
#include "server/write/space_wait.h"
#include "server/write/write_credit.h"
#include "server/write/write_relay.h"

namespace epochstore::server {

// Accepts clients' batches. The caller has checked that the principal may write.
class WriteService {
 public:
  WriteService(ServerContext& context, PeerClient& peers)
      : context_(context), relay_(context, peers), credit_(context) {}

  // The PayloadDecoder of the connections that it serves.
  static std::any decode_payload(const Buffer& payload) { return decode_batches(payload); }
  Task<Result<Reply>> handle_write(InboundConnection& connection, Envelope& frame);
  Task<Result<Reply>> handle_credit(InboundConnection& connection,
                                    const wire::WriteCreditRequest& request);

  void handle_drain() { context_.update_inbound_limits(); }
  // Called every heartbeat_interval.
  void handle_tick() { credit_.handle_tick(); }
  void record_retransmissions(uint64_t connection_id, size_t byte_count) {
    credit_.record_retransmissions(connection_id, byte_count);
  }
  bool expects_frame(uint64_t connection_id) const { return credit_.expects_frame(connection_id); }
  void remove_connection(uint64_t connection_id) { credit_.remove_connection(connection_id); }
  wire::InboundLoad describe_load() const;

 private:
  Result<std::vector<Batch>> append_batches(const Principal& principal, Envelope& frame,
                                            const Buffer& payload, wire::WriteResponse& response);
  Status check_slot(const Batch& batch) const;
  // A forwarded batch is only checked, because its receiver trusts this server.
  Status append_batch(const Principal& principal, const Batch& batch, bool is_forwarded);

  ServerContext& context_;
  SpaceWait space_wait_;
  WriteRelay relay_;
  WriteCredit credit_;
  uint64_t batch_count_ = 0;
};

}  // namespace epochstore::server
