#pragma once

#include <memory>

#include "client/cluster/catalog_reader.h"
#include "client/cluster/catalog_verifier.h"
#include "client/session/cluster_monitor.h"
#include "client/session/core_options.h"
#include "client/session/dispatcher.h"
#include "client/transport/direct_transport.h"
#include "client/transport/item_reader.h"

namespace epochstore::client {

class AgentConnection;

// The components that talk to the cluster. An agent's thread needs no others.
struct ClusterContext {
  struct Handlers {
    BatchHandler on_batch_done;
    // See ClusterMonitor::Handlers. Either may be empty.
    Callback<wire::HeartbeatRequest&> fill_heartbeat;
    Callback<Status> on_unreachable;
  };

  // A null `session` is replaced by the one that `core_options` imply.
  ClusterContext(Runtime& event_loop, ClusterDefinition cluster_definition,
                 CoreOptions core_options, Handlers handlers,
                 std::unique_ptr<CoordinatorTransport> session = nullptr);
  ~ClusterContext();

  Runtime& runtime;
  const ClusterDefinition cluster;
  const CoreOptions options;
  DirectDispatcher direct_dispatcher;
  const std::unique_ptr<AgentConnection> agent;  // Null without an agent connector.
  ClusterMonitor monitor;
  DirectTransport direct_transport;
  const std::unique_ptr<ServerTransport> agent_transport;  // Null like `agent`.
  ServerTransport& transport;
  ItemReader reads;
  CatalogLister catalogs{*this};
  CatalogVerifier catalog_verifier{*this, runtime};
};

}  // namespace epochstore::client
