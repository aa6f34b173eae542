#pragma once

#include <cstdint>
#include <functional>

#include "simulator/seed_runner.h"

namespace epochstore::simulation {

struct SeedRange {
  uint64_t first_seed = 0;
  uint64_t seed_count = 0;
};

// Calls `run` for each seed in a child process of its own, so that a crash, a sanitizer report or
// an endless loop becomes a violation of that seed. `on_result` returns false to start no more.
void run_seeds_in_processes(SeedRange seeds, unsigned worker_count, unsigned max_cpu_seconds,
                            const std::function<SeedResult(uint64_t)>& run,
                            const std::function<bool(uint64_t, const SeedResult&)>& on_result);

}  // namespace epochstore::simulation
