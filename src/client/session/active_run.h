#pragma once

#include "client/session/cluster_monitor.h"

namespace epochstore::client {

Task<Response> fetch_container_info(ClusterMonitor& monitor, ContainerId container);

wire::Message make_end_run_request(ContainerId container, std::string run_id,
                                   uint64_t owner_generation);

// Sends a join or a takeover, which the container's active run refuses while it is alive. If the
// leader cannot tell yet, this repeats the request until that run sends a heartbeat, has been
// silent for its writer_timeout, or is found to have exited on this host. It stops repeating once
// `is_abandoned` is set, and fails with kTimeout once that takes unreachable_timeout longer.
Task<Response> call_with_liveness_check(Runtime& runtime, const CoreOptions& options,
                                        ClusterMonitor& monitor, wire::Message request,
                                        const bool& is_abandoned);

}  // namespace epochstore::client
