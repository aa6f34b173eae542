#pragma once

#include <map>
#include <vector>

#include "protocol/rpc/credit_window.h"
#include "server/peer_client.h"

namespace epochstore::server {

// Passes a client's batches on to the other members of their groups. It never retries, and relays
// nothing while its memory is in use: the client sends whatever was not acknowledged. Waiting for
// memory instead could deadlock two servers that relay to each other.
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
  CreditWindow& get_window(ServerId server);

  ServerContext& context_;
  PeerClient& peers_;
  size_t relaying_bytes_ = 0;
  // Apart from the replies, whose window the queues at the peers would shrink.
  LinkScheduler outbound_link_{context_.runtime, CreditWindow::kOutboundOptions};
  std::map<ServerId, CreditWindow> windows_;
};

}  // namespace epochstore::server
