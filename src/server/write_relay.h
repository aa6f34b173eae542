#pragma once

#include <map>
#include <vector>

#include "server/peer_client.h"

namespace epochstore::server {

// Passes a client's batches on to the other members of their groups
// (Settings::should_relay_writes). It never retries: the client sends whatever was not
// acknowledged.
class WriteRelay {
 public:
  WriteRelay(ServerContext& context, PeerClient& peers) : context_(context), peers_(peers) {}

  static Status validate_relays(const wire::WriteRequest& request, size_t batch_count);
  // Fills `acknowledged_relays`. Batches in the response's `refusals` are not relayed, since peers
  // trust this server to have checked the client's credential.
  Task<> relay_batches(const wire::WriteRequest& request, const std::vector<Batch>& batches,
                       wire::WriteResponse& response);

 private:
  // Returns the part of `relay` that its server acknowledged.
  Task<wire::Relay> send_relay(wire::Relay relay, const std::vector<Batch>& batches);
  Task<Response> send_write(ServerId server, BufferList payload);

  ServerContext& context_;
  PeerClient& peers_;
  std::map<ServerId, size_t> uncredited_bytes_;  // Unacknowledged.
};

}  // namespace epochstore::server
