#pragma once

#include "client/read/catalog_reader.h"
#include "client/read/read_scheduler.h"
#include "client/session/cleanup_tasks.h"
#include "client/session/cluster_monitor.h"
#include "client/session/core_options.h"
#include "client/session/direct_transport.h"
#include "client/session/dispatcher.h"
#include "client/write/epoch_tracker.h"
#include "client/write/write_buffer.h"

namespace epochstore::client {

// The components of one client. Callers reach those that belong to the loop through `dispatcher`.
struct Context {
  // Without `batch_handler`, the results of batches go to `epochs`.
  Context(Runtime& event_loop, ClusterDefinition cluster_definition, CoreOptions core_options,
          Dispatcher* custom_dispatcher, BatchHandler batch_handler = nullptr);

  Runtime& runtime;
  const ClusterDefinition cluster;
  const CoreOptions options;
  DirectDispatcher direct_dispatcher;
  Dispatcher& dispatcher;

  ClusterMonitor monitor;
  WriteBuffer write_buffer;
  const BatchHandler on_batch_done;
  DirectTransport direct_transport;
  const std::shared_ptr<ServerTransport> agent_transport;  // May be null.
  ServerTransport& transport;
  EpochTracker epochs;
  ReadScheduler reads;
  CatalogLister catalogs{*this};
  std::map<ContainerId, std::shared_ptr<ContainerState>> containers;
  CleanupTasks cleanup;
  TaskScope tasks;  // Background tasks that shutdown cancels.
};

}  // namespace epochstore::client
