#pragma once

#include "client/cluster/cluster_context.h"
#include "client/epoch/container_registry.h"
#include "client/epoch/epoch_tracker.h"
#include "client/epoch/write_buffer.h"
#include "client/session/cleanup_tasks.h"

namespace epochstore::client {

// The components of one client. Callers reach those that belong to the loop through `dispatcher`.
struct Context : ClusterContext {
  Context(Runtime& event_loop, ClusterDefinition cluster_definition, CoreOptions core_options,
          Dispatcher* custom_dispatcher);

  Dispatcher& dispatcher;
  WriteBuffer write_buffer;
  EpochTracker epochs;
  ContainerRegistry containers{monitor, epochs};
  CleanupTasks cleanup;
  TaskScope tasks;  // Background tasks that shutdown cancels.
};

}  // namespace epochstore::client
