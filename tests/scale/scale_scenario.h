#pragma once

#include <optional>

#include "epochstore/status.h"
#include "runtime/runtime.h"

// A job with one production client per rank, on limited links and processors, with default
// settings. All clients start at once, and then commit epochs of a few bytes per rank, so that the
// load is that of the control plane. All times are simulated.
namespace epochstore::simulation {

enum class CoordinatorFault : uint8_t { kNone, kKill, kPause, kIsolate };

struct ScaleOptions {
  uint64_t seed = 1;
  uint32_t process_count = 20'000;
  uint32_t processes_per_host = 200;
  uint32_t server_count = 400;
  uint32_t servers_per_host = 1;
  uint32_t coordinator_count = 5;
  uint32_t group_count = 0;  // 0: ten per server.
  uint32_t rank_bytes = 0;   // What each rank writes. With 0, ranks declare no array either.
  double server_mbit = 200;
  double coordinator_mbit = 1000;
  double client_host_mbit = 1000;
  uint64_t queue_bytes = 2'000'000;
  // Multiplies the coordinators' processor costs, so that fewer processes cause the same load.
  uint32_t cost_factor = 1;
  // Begins in the last epoch, when the ranks start to commit, and does not end.
  CoordinatorFault fault = CoordinatorFault::kNone;
  bool is_fault_on_leader = true;
  uint32_t timeout_seconds = 60;  // For the launch, and for each later step.
  std::optional<LogLevel> log_level;
};

struct ScaleReport {
  Status status;
  // Until every process has connected and joined. Empty, like the next two, after a timeout.
  std::optional<double> launch_seconds;
  // From the moment at which all ranks commit at once, until each has the decision.
  std::optional<double> commit_seconds;
  std::optional<double> fault_commit_seconds;
  // These count from the start of the launch until a second after the last step.
  uint64_t election_count = 0;
  uint64_t reconnect_count = 0;
  uint64_t server_session_count = 0;
  uint64_t max_coordinator_sent_bytes = 0;
  double max_coordinator_cpu_seconds = 0;
};

ScaleReport run_scale_scenario(const ScaleOptions& options);

}  // namespace epochstore::simulation
