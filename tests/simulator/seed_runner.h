#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/metrics.h"
#include "runtime/runtime.h"
#include "simulator/scenario.h"

namespace epochstore::simulation {

struct SeedResult {
  std::optional<std::string> violation;
  uint64_t trace_hash = 0;
  Metrics::Values counters;  // Summed over all nodes.
};

struct LogOptions {
  LogLevel level = LogLevel::kDebug;
  bool should_log_messages = false;
};

// Runs the workload under faults, heals the cluster and applies the final checks.
SeedResult run_seed(uint64_t seed, Profile profile, std::optional<LogOptions> log_options);

}  // namespace epochstore::simulation
