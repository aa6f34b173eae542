#pragma once

#include <filesystem>

#include "config/config.h"

namespace epochstore::cluster {

struct Replacement {
  Config config;
  bool can_recover = false;  // Otherwise the new coordinator waits for further ones.
};

// Gives coordinator `index` the location in `replacement` and the next generation, in the config
// and on the other coordinators, which then refuse its old host. Empty fields of `replacement` keep
// their values. It needs no leader, and starts no process. If the coordinators that do not answer
// could have a leader of their own, it fails unless the caller states that `are_lost_hosts_off`.
Result<Replacement> replace_coordinator(const std::filesystem::path& config_path, uint32_t index,
                                        const NodeConfig& replacement, bool are_lost_hosts_off);

// Adds `added_nodes`, or removes the last coordinators, so that there are `count`. Empty fields of
// an added node follow the last coordinator's. It starts no process; an addition takes effect once
// one of the added coordinators starts. Returns the new config.
Result<Config> resize_coordinators(const std::filesystem::path& config_path, size_t count,
                                   const std::vector<NodeConfig>& added_nodes);

}  // namespace epochstore::cluster
