#pragma once

#include <cstdint>
#include <filesystem>

#include "epochstore/status.h"

namespace epochstore::rank_benchmark {

// Runs server `index` of the cluster on a NullDisk, until a termination signal.
Status run_null_server(const std::filesystem::path& config_path, uint32_t index);

}  // namespace epochstore::rank_benchmark
