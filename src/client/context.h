#pragma once

#include "client/read/catalog_reader.h"
#include "client/read/read_scheduler.h"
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

  Runtime& runtime;
  const ClusterDefinition cluster;
  const CoreOptions options;
  DirectDispatcher direct_dispatcher;
  Dispatcher& dispatcher;

  ClusterMonitor monitor;
  WriteBuffer write_buffer;
  BatchSender sender;
  EpochTracker epochs;
  ServerPool read_links;
  ReadScheduler reads;
  CatalogLister catalogs{*this};
  std::map<ContainerId, std::shared_ptr<ContainerState>> containers;
  CleanupTasks cleanup;
  TaskScope tasks;  // Background tasks that shutdown cancels.
};

}  // namespace epochstore::client
