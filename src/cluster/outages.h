// Describes servers that are down with one problem per rack, however many servers it has.
#pragma once

#include <vector>

#include "cluster/cluster_health.h"

namespace epochstore::cluster {

// Whether one of the functions below describes the node.
bool is_part_of_outage(const ClusterHealth& health, const NodeHealth& node);
// The servers that the cluster still needs.
std::vector<wire::Problem> find_outages(const ClusterHealth& health);
// The vacated servers.
std::vector<wire::Problem> find_notices(const ClusterHealth& health);

}  // namespace epochstore::cluster
