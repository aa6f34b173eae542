// A directory on a drive that is not mounted looks like one that never existed. Nodes therefore do
// not create their data directories, which could be on the root file system.
#pragma once

#include "cluster/node.h"
#include "cluster/process.h"

namespace epochstore::cluster {

// That of a local cluster, which usually shares a drive with the config.
std::filesystem::path get_default_data_directory(const Config& config, NodeId node);

// Held by the node's process, whoever started it. The offset is specific to the cluster and the
// node, so that an outdated config never names the process that now uses the directory.
LockLocation get_identity_lock(const Config& config, NodeId node);

// The process on this host that runs `node`, also if it is paused.
std::optional<pid_t> find_node_pid(const Config& config, NodeId node);

bool is_formatted(const Config& config, NodeId node);
// Creates the node's data directory. Root gives the directory and its new ancestors to the owner of
// the key file, who is the user that runs the nodes. A formatted one is unchanged, except that root
// also gives away an unused one of its own.
Status format_data_directory(const Config& config, NodeId node);
// Fails if the formatted data directory is in use, or belongs to another node.
Status check_data_directory_identity(const Config& config, NodeId node);
// Fails with kNotFound unless the node's data directory is formatted, or is the default one and is
// not on a drive that is missing.
Status check_data_directory(const Config& config, NodeId node);
// If the default data directory is on another drive than the config, notes that beside the config.
void record_separate_drive(const Config& config, NodeId node);

}  // namespace epochstore::cluster
