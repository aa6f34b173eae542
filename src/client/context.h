#pragma once

#include "client/read/catalog_reader.h"
#include "client/read/read_scheduler.h"
#include "client/session/agent_link.h"
#include "client/session/cleanup_tasks.h"
#include "client/session/cluster_monitor.h"
#include "client/session/core_options.h"
#include "client/session/dispatcher.h"
#include "client/session/server_link.h"
#include "client/write/batch_sender.h"
#include "client/write/epoch_tracker.h"
#include "client/write/write_buffer.h"

namespace epochstore::client {

// The components of one client. Callers reach those that belong to the loop through `dispatcher`.
struct Context {
  Context(Runtime& event_loop, ClusterDefinition cluster_definition, CoreOptions core_options,
          Dispatcher* custom_dispatcher);

  bool has_agent() const { return agent && agent->try_attach(); }
  // Delivers `batches` through the agent or the sender, and reports each to `on_batch_done`.
  void send_batches(std::vector<OutgoingBatch> batches);

  Runtime& runtime;
  const ClusterDefinition cluster;
  const CoreOptions options;
  DirectDispatcher direct_dispatcher;
  Dispatcher& dispatcher;

  ClusterMonitor monitor;
  WriteBuffer write_buffer;
  BatchSender::DoneHandler on_batch_done;  // An agent replaces it.
  BatchSender sender;
  EpochTracker epochs;
  ServerPool read_links;
  ReadScheduler reads;
  std::shared_ptr<AgentLink> agent;  // May be null.
  CatalogLister catalogs{*this};
  std::map<ContainerId, std::shared_ptr<ContainerState>> containers;
  CleanupTasks cleanup;
  TaskScope tasks;  // Background tasks that shutdown cancels.
};

}  // namespace epochstore::client
