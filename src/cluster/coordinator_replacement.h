#pragma once

#include <filesystem>

#include "config/config.h"

namespace epochstore::cluster {

// Gives coordinator `index` the location in `replacement` and the next generation, in the config
// and on the other coordinators, which then refuse its old host. Empty fields of `replacement` keep
// their values. It needs no leader, and starts no process. Returns the new config.
Result<Config> replace_coordinator(const std::filesystem::path& config_path, uint32_t index,
                                   const NodeConfig& replacement);

}  // namespace epochstore::cluster
