#pragma once

#include "benchmarks/checkpoint/backend.h"

namespace epochstore::bench {

// Uses options.config_path if it is set, and otherwise starts a local cluster in `directory`.
Backend make_epochstore_backend(const CheckpointOptions& options,
                                const std::filesystem::path& directory);

}  // namespace epochstore::bench
