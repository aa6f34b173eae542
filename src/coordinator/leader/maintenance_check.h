#pragma once

#include "coordinator/leader/server_monitor.h"
#include "coordinator/leader/witness_tracker.h"

namespace epochstore::coordinator {

// Fails with kConflict if stopping the request's nodes would leave a group with fewer than two
// complete copies, or the witnesses or coordinators without a quorum. Nodes in maintenance count as
// stopped. A node that is down already takes nothing away, so it is never the cause of a refusal.
Status check_maintenance(const LeaderContext& context, const ServerMonitor& monitor,
                         const WitnessTracker& witnesses,
                         const wire::SetMaintenanceRequest& request);

}  // namespace epochstore::coordinator
