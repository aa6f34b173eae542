#pragma once

#include "coordinator/coordinator.h"
#include "scale/scale_scenario.h"
#include "server/server.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::simulation {

// The production nodes of ScaleOptions, with one container. A scenario derives from it.
class ScaleCluster {
 protected:
  using Nodes = std::vector<SimulatedNode*>;
  static constexpr const char* kContainerName = "ocean";

  explicit ScaleCluster(const ScaleOptions& options);

  Status start_cluster();
  Nodes add_nodes(std::string_view role, uint32_t count, uint32_t count_per_host, double host_mbit);
  static std::string get_host_name(const SimulatedNode& node);

  const ScaleOptions options_;
  Simulation simulation_;
  ClusterDefinition cluster_;
  Nodes coordinator_nodes_;
  Nodes server_nodes_;
  SimulatedNode* leader_node_ = nullptr;  // The first one.

 private:
  std::vector<std::unique_ptr<coordinator::Coordinator>> coordinators_;
  std::vector<std::unique_ptr<server::Server>> servers_;
};

}  // namespace epochstore::simulation
