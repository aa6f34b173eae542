#pragma once

#include "coordinator/leader/server_monitor.h"

namespace epochstore::coordinator {

// Whether the group gets all its copies once `late_members` have fetched the last write, which
// writers have skipped although the member was up. At full load that follows most checkpoints, so
// it is no problem unless the catch-up is overdue.
bool is_routine_lag(const LeaderContext& context, const ServerMonitor& monitor, GroupId group,
                    MemberMask late_members);

}  // namespace epochstore::coordinator
