#pragma once

#include "benchmarks/checkpoint/backend.h"

namespace epochstore::bench {

// Runs the workers of a host other than host 0, and returns the exit code. It relays their barrier
// messages over one connection, so that the driver needs one descriptor per host, not per worker.
int run_secondary_host(const CheckpointOptions& options, const Backend& backend);

}  // namespace epochstore::bench
