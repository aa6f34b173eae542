#pragma once

#include <absl/functional/function_ref.h>

#include "coordinator/leader/leader_context.h"
#include "coordinator/leader/replica_tracker.h"

namespace epochstore::coordinator {

// The log's uptime since which a server has been up without a break; empty if it is not up.
using UpTimeGetter = absl::FunctionRef<std::optional<uint64_t>(ServerId)>;

// Whether the group gets all its copies once `late_members` have fetched the last write, which
// writers have skipped although the member was up. At full load that follows most checkpoints, so
// it is no problem unless the catch-up is overdue.
bool is_routine_lag(const LeaderContext& context, const ReplicaTracker& replicas, GroupId group,
                    MemberMask late_members, UpTimeGetter get_up_since_ms);

}  // namespace epochstore::coordinator
