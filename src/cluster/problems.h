#pragma once

#include <vector>

#include "cluster/cluster_health.h"

namespace epochstore::cluster {

// Returns the problems that the leader and the nodes report, and those that their answers imply.
// Causes precede their consequences. `health.problems` is not read.
std::vector<wire::Problem> find_problems(const ClusterHealth& health);

}  // namespace epochstore::cluster
