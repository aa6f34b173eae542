#pragma once

#include <vector>

#include "client/read/catalog_reader.h"
#include "client/write/pending_batch.h"
#include "protocol/rpc/channel.h"

namespace epochstore::client {

// Carries a client's traffic with the servers through the agent of its host. Traffic with the
// coordinators never takes this path, so leases and pins do not depend on the agent. If the agent
// fails, the link repeats its outstanding work through a new one, or directly. Used on the loop.
class AgentLink {
 public:
  virtual ~AgentLink() = default;

  // Returns whether the client has an agent now, which the next four methods require.
  virtual bool try_attach() = 0;
  // These mean what their namesakes in BatchSender, ServerLink and CatalogLister mean.
  virtual void send_batches(std::vector<OutgoingBatch> batches) = 0;
  virtual void call(ServerId server, wire::Message request, wire::Message::BodyCase expected,
                    Callback<Response> on_response) = 0;
  virtual Task<CatalogListing> get_listing(CatalogVersion version) = 0;
  // Returns those of the agent's thread that serves this client; none if the agent fails.
  virtual Task<Metrics::Values> get_metrics() = 0;

  virtual bool is_bypassed(ServerId server) const = 0;
};

}  // namespace epochstore::client
