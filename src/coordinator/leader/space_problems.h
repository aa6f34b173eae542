#pragma once

#include "coordinator/leader/space_monitor.h"

namespace epochstore::coordinator {

// Whether the server has reported that the next checkpoint does not fit.
bool is_full(const SpaceMonitor& space, const wire::ClusterStatus& status, ServerId server);

// Adds to `status.problems`: full servers, containers that can hold no further epoch, and rebuilds
// that wait for space. The rest of `status` must be complete.
void add_space_problems(const LeaderContext& context, const SpaceMonitor& space,
                        wire::ClusterStatus& status);

}  // namespace epochstore::coordinator
