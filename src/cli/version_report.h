#pragma once

#include <string>

#include "cli/output.h"
#include "cluster/cluster_health.h"

namespace epochstore::cli {

// The cluster version, and the releases of the nodes that answer.
Json describe_versions(const cluster::ClusterHealth& health);
// Returns the lines of `cluster status` for the result of describe_versions().
std::string format_versions(const Json& versions);

}  // namespace epochstore::cli
