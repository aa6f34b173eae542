#pragma once

#include <optional>

#include "epochstore/status.h"
#include "runtime/runtime.h"

// A job with one production client per rank, on limited links and processors, with default
// settings. All clients start at once, and then commit epochs of a few bytes per rank, so that the
// load is that of the control plane. All times are simulated.
namespace epochstore::simulation {

enum class Fault : uint8_t { kNone, kKill, kPause, kIsolate };
enum class FaultTarget : uint8_t { kLeader, kFollower, kServer, kAgent };

struct ScaleOptions {
  uint64_t seed = 1;
  uint32_t process_count = 20'000;
  uint32_t processes_per_host = 200;
  bool uses_agents = false;  // One per host, with one thread.
  uint32_t server_count = 400;
  uint32_t servers_per_host = 1;
  uint32_t coordinator_count = 5;
  uint32_t group_count = 0;       // 0: ten per server.
  uint32_t rank_bytes = 0;        // What each rank writes. With 0, ranks declare no array either.
  uint32_t field_count = 1;       // The arrays that a rank declares. It writes to the first.
  uint32_t launch_spread_ms = 0;  // The hosts start at even intervals within it.
  uint32_t commit_spread_ms = 0;  // Each rank starts to commit at a random time within it.
  double server_mbit = 200;
  double coordinator_mbit = 1000;
  double client_host_mbit = 1000;
  uint64_t queue_bytes = 2'000'000;
  // Multiplies the coordinators' processor costs, so that fewer processes cause the same load.
  uint32_t cost_factor = 1;
  // Begins in a second epoch, and does not end.
  Fault fault = Fault::kNone;
  FaultTarget fault_target = FaultTarget::kLeader;
  // It begins when the last finish reaches the leader, instead of before the writes.
  bool is_fault_at_seal = false;
  uint32_t timeout_seconds = 60;  // For the launch, and for each later step.
  std::optional<LogLevel> log_level;
};

// What one step took. Frames count pings too, and TCP's acknowledgements are not modelled.
struct StepCost {
  double seconds = 0;
  uint64_t log_entry_count = 0;
  double leader_cpu_seconds = 0;
  uint64_t leader_received_frame_count = 0;
  uint64_t leader_received_bytes = 0;  // Of headers.
};

struct ScaleReport {
  Status status;
  StepCost idle;    // Without a client.
  StepCost launch;  // Until every process has connected and joined.
  StepCost wait;    // With an open epoch, between the writes and the commit.
  // From the moment at which all ranks commit at once, until each has the decision. The second
  // epoch's includes the writes.
  StepCost commit;
  StepCost fault_commit;
  // These count from the start of the launch until a second after the last step.
  uint64_t election_count = 0;
  uint64_t reconnect_count = 0;
  uint64_t server_session_count = 0;
  uint64_t degraded_commit_count = 0;
  uint64_t agent_failure_count = 0;  // As the processes count them.
  uint64_t max_coordinator_sent_bytes = 0;
  double max_coordinator_cpu_seconds = 0;
};

ScaleReport run_scale_scenario(const ScaleOptions& options);

}  // namespace epochstore::simulation
