#pragma once

#include <string>

#include "cli/node_selection.h"
#include "cli/output.h"

namespace epochstore::cli {

struct NodeTableOptions {
  bool include_all_nodes = false;
  NodeSelection selection;  // Empty: the whole cluster.
};

// `nodes` are those of describe_cluster(). If they do not fit one screen, the servers are summed by
// rack or by host, and only a few that need attention are listed.
std::string format_node_table(const Json& nodes, const NodeTableOptions& options);

}  // namespace epochstore::cli
