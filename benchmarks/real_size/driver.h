#pragma once

#include "benchmarks/real_size/options.h"
#include "epochstore/status.h"

namespace epochstore::rank_benchmark {

// The `epochstore` executable beside this one.
std::filesystem::path find_epochstore_executable();

// Runs a cluster in `directory` and the ranks, and prints the report. The caller has no other
// thread.
Status run_benchmark(const Options& options, const std::filesystem::path& directory);

}  // namespace epochstore::rank_benchmark
