#pragma once

#include <vector>

#include "client/read/read_call.h"
#include "client/session/catalog_cache.h"
#include "client/write/outgoing_batch.h"
#include "protocol/rpc/channel.h"

namespace epochstore::client {

// Carries a client's traffic with the storage servers: over its own connections, or through the
// agent of its host. Used on the loop only.
class ServerTransport {
 public:
  virtual ~ServerTransport() = default;

  // Delivers each batch to the members of its group, and reports it to the BatchHandler.
  virtual void send_batches(std::vector<OutgoingBatch> batches) = 0;
  // Reads the pending items of `call`. Its handlers run later, from the event loop.
  virtual void start_read(std::shared_ptr<ReadCall> call) = 0;
  // Sends a listing; see ServerLink::call().
  virtual void call_server(ServerId server, wire::Message request, wire::Message::BodyCase expected,
                           Callback<Response> on_response) = 0;
  // Returns null if the listing fails.
  virtual Task<CatalogListing> list_catalog(CatalogVersion version) = 0;
  // Whether calls should go to another replica; see ServerLink::is_bypassed().
  virtual bool is_bypassed(ServerId server) = 0;
  // Returns this client's metrics, and those of its agent.
  virtual Task<Metrics::Values> collect_metrics() = 0;
};

}  // namespace epochstore::client
