#pragma once

#include "benchmarks/checkpoint/backend.h"

namespace epochstore::bench {

// Runs this host's part of the main job, prints the report on host 0, and returns the exit code.
// The caller must have no other thread.
int run_checkpoint_benchmark(const CheckpointOptions& options, const Backend& backend);

}  // namespace epochstore::bench
