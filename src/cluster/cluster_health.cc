#include "cluster/cluster_health.h"

#include <fmt/format.h>
#include <algorithm>

namespace epochstore::cluster {

bool ClusterHealth::is_redundant() const {
  return std::ranges::all_of(problems, &wire::Problem::allows_restart);
}

std::optional<NodeId> ClusterHealth::find_leader() const {
  for (const NodeHealth& node : nodes) {
    if (node.status.is_ok() && node.status->is_leader()) return node.id;
  }
  return std::nullopt;
}

std::string summarize_problems(const ClusterHealth& health) {
  if (health.problems.size() == 1) return health.problems.front().cause();
  return fmt::format("{} (and {} more problems)", health.problems.at(0).cause(),
                     health.problems.size() - 1);
}

}  // namespace epochstore::cluster
