#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/node.h"
#include "epochstore/status.h"
#include "protocol/schema/admin_service.pb.h"
#include "runtime/runtime.h"

namespace epochstore::cluster {

struct NodeHealth {
  NodeId id;
  std::string address;
  Result<wire::NodeStatus> status;  // An error if the node did not answer.
  // A ready coordinator that has not stored the leader's log in time, so it completes no majority.
  bool is_log_lagging = false;
  std::string host;  // Of `address`.
  // Its failure domain. A coordinator without one has that of its host's servers, if they share
  // one.
  std::string rack;
  Duration remaining_maintenance{};
  // A server that has run, but has no replicas left and is no witness, so its failure harms
  // nothing.
  bool is_vacated = false;

  bool is_in_maintenance() const { return remaining_maintenance != Duration::zero(); }
  bool has_failed_disk() const;
};

struct ClusterHealth {
  Result<wire::ClusterStatus> cluster_status;  // An error if no leader answered.
  std::vector<NodeHealth> nodes;               // Coordinators, then servers that are not removed.
  std::vector<wire::Problem> problems;
  std::vector<wire::Problem> notices;  // They call for an action, but the cluster is healthy.

  bool is_healthy() const { return problems.empty(); }
  // It is healthy, and no deferred or skipped copy is outstanding.
  bool has_all_copies() const;
  // Every node that is not vacated is up, and every group has three complete replicas.
  bool is_redundant() const;
  std::optional<NodeId> find_leader() const;
};

// The groups that lack a copy, split into those that are getting it on time and the others.
uint32_t count_replicating_groups(const wire::ClusterStatus& status);
uint32_t count_degraded_groups(const wire::ClusterStatus& status);

// Sets the fields of `health.nodes` that follow from their addresses, the config and the leader's
// status.
void add_node_details(const Config& config, ClusterHealth& health);

// Returns the first problem and the number of others, or else the number of outstanding copies.
std::string summarize_problems(const ClusterHealth& health);

}  // namespace epochstore::cluster
