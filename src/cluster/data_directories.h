// A directory on a drive that is not mounted looks like one that never existed. Nodes therefore do
// not create their data directories, which could be on the root file system.
#pragma once

#include "cluster/node.h"

namespace epochstore::cluster {

// That of a local cluster, which shares a drive with the config.
std::filesystem::path get_default_data_directory(const Config& config, NodeId node);

bool is_formatted(const Config& config, NodeId node);
// Creates the node's data directory. Leaves a formatted one unchanged.
Status format_data_directory(const Config& config, NodeId node);
// Fails with kNotFound unless the node's data directory is formatted, or is the default one.
Status check_data_directory(const Config& config, NodeId node);

}  // namespace epochstore::cluster
