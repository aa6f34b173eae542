#pragma once

#include <string>

#include "cli/node_table.h"
#include "cli/output.h"
#include "cluster/admin_client.h"

namespace epochstore::cli {

// The output of `cluster status --json`.
Json describe_cluster(const Config& config, const cluster::ClusterHealth& health);
// The text form of describe_cluster().
std::string format_cluster_report(const Json& report, const NodeTableOptions& options);
// Such as "12 groups moving, 3.0 GB remaining at 1.0 GB/s, about 3.0s".
std::string format_rebuild_progress(const wire::ClusterStatus& status);

}  // namespace epochstore::cli
