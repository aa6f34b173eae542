#include "cluster/cluster_health.h"

#include <fmt/format.h>
#include <algorithm>
#include <map>
#include <set>

#include "config/spelling.h"
#include "runtime/network/address.h"

namespace epochstore::cluster {

bool NodeHealth::has_failed_disk() const {
  return status.is_ok() &&
         std::ranges::count(status->problems(), "disk_failed", &wire::Problem::kind) != 0;
}

uint32_t count_replicating_groups(const wire::ClusterStatus& status) {
  return status.replicating_group_count() + status.catching_up_group_count();
}

uint32_t count_degraded_groups(const wire::ClusterStatus& status) {
  return status.degraded_group_count() - status.catching_up_group_count();
}

bool ClusterHealth::has_all_copies() const {
  return is_healthy() && count_replicating_groups(*cluster_status) == 0;
}

bool ClusterHealth::is_redundant() const {
  return std::ranges::all_of(problems, &wire::Problem::allows_restart) &&
         (!cluster_status.is_ok() || cluster_status->catching_up_group_count() == 0);
}

std::optional<NodeId> ClusterHealth::find_leader() const {
  for (const NodeHealth& node : nodes) {
    if (node.status.is_ok() && node.status->is_leader()) return node.id;
  }
  return std::nullopt;
}

void add_node_details(const Config& config, ClusterHealth& health) {
  using std::chrono::milliseconds;
  const auto& status = health.cluster_status;
  std::map<std::string, std::set<std::string>> racks_by_host;
  for (NodeHealth& node : health.nodes) {
    const auto address = split_address(node.address);
    node.host = address.is_ok() ? address->host : node.address;
    // The config may predate the replacement of a coordinator.
    if (node.status.is_ok() && !node.status->failure_domain().empty()) {
      node.rack = node.status->failure_domain();
    } else if (node.id.index < get_node_configs(config, node.id.role).size() &&
               get_node_config(config, node.id).address == node.address) {
      node.rack = get_node_config(config, node.id).failure_domain;
    }
    if (node.id.role != Role::kServer) continue;
    if (status.is_ok()) {
      const wire::ClusterStatus::Server& server = status->servers(static_cast<int>(node.id.index));
      node.rack = server.entry().failure_domain();
      node.remaining_maintenance = milliseconds(server.remaining_maintenance_ms());
      node.is_vacated = server.pid() != 0 && server.group_count() == 0 && !server.is_witness();
    }
    racks_by_host[node.host].insert(node.rack);
  }
  // A coordinator stays in its rack when the servers of its host are removed.
  for (const NodeConfig& server : config.servers) {
    const auto address = split_address(server.address);
    if (address.is_ok()) racks_by_host.try_emplace(address->host, std::set{server.failure_domain});
  }
  for (NodeHealth& node : health.nodes) {
    if (node.id.role != Role::kCoordinator) break;
    for (const auto& [host, racks] : racks_by_host) {
      if (node.rack.empty() && racks.size() == 1 && is_same_host(host, node.host))
        node.rack = *racks.begin();
    }
    const auto index = static_cast<int>(node.id.index);
    if (status.is_ok() && index < status->remaining_coordinator_maintenance_ms_size()) {
      node.remaining_maintenance =
          milliseconds(status->remaining_coordinator_maintenance_ms(index));
    }
  }
}

std::string summarize_problems(const ClusterHealth& health) {
  if (health.is_healthy()) {
    return fmt::format("{} groups are still getting their last copy",
                       count_replicating_groups(*health.cluster_status));
  }
  if (health.problems.size() == 1) return health.problems.front().cause();
  return fmt::format("{} (and {} more problems)", health.problems.at(0).cause(),
                     health.problems.size() - 1);
}

}  // namespace epochstore::cluster
