// Which active servers can hold replicas. A lost server stays active until an operator removes it,
// and an added one is active before it has started, so the map alone cannot tell.
#pragma once

#include "coordinator/leader/server_monitor.h"

namespace epochstore::coordinator {

// Returns the servers of the map, in which only those that a new `layout` may use are active. Fails
// if they span too few failure domains.
Result<wire::ClusterMap> select_layout_servers(const Membership& membership,
                                               const ServerMonitor& monitor,
                                               const GroupLayout& layout);

// Refuses a drain or removal that could never end, because it would need a lost failure domain.
Status check_remaining_domains(const Membership& membership, const ServerMonitor& monitor,
                               const wire::SetServerStateRequest& request);

}  // namespace epochstore::coordinator
