#pragma once

#include "benchmarks/checkpoint/backend.h"

namespace epochstore::bench {

// Connects through the public client library.
Result<std::unique_ptr<Session>> connect_session(const CheckpointOptions& options,
                                                 const std::filesystem::path& config_path,
                                                 const std::string& container_name);

}  // namespace epochstore::bench
