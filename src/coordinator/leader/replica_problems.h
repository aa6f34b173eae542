#pragma once

#include <vector>

#include "coordinator/leader/server_monitor.h"

namespace epochstore::coordinator {

// Describes the damaged, unreachable and lost data that servers report of `container`, the most
// serious first.
std::vector<wire::Problem> find_replica_problems(const ServerMonitor& monitor,
                                                 const Container& container);

// Explains why replicas cannot certify the container's epochs, with the remedies. Empty, or starts
// with a separator.
std::string describe_replica_problems(const LeaderContext& context, const ServerMonitor& monitor,
                                      const Container& container);

}  // namespace epochstore::coordinator
