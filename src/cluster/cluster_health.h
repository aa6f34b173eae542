#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/node.h"
#include "epochstore/status.h"
#include "protocol/schema/admin_service.pb.h"

namespace epochstore::cluster {

struct NodeHealth {
  NodeId id;
  std::string address;
  Result<wire::NodeStatus> status;  // An error if the node did not answer.
  // A ready coordinator that has not stored the leader's log in time, so it completes no majority.
  bool is_log_lagging = false;
};

struct ClusterHealth {
  Result<wire::ClusterStatus> cluster_status;  // An error if no leader answered.
  std::vector<NodeHealth> nodes;               // Coordinators, then servers that are not removed.
  std::vector<wire::Problem> problems;

  bool is_healthy() const { return problems.empty(); }
  // Every node is up, and every group has three complete replicas.
  bool is_redundant() const;
  std::optional<NodeId> find_leader() const;
};

// Returns the first problem and the number of others. `health` must have a problem.
std::string summarize_problems(const ClusterHealth& health);

}  // namespace epochstore::cluster
