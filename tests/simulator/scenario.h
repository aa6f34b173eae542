#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "epochstore/types.h"
#include "protocol/group_layout.h"
#include "protocol/settings.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::simulation {

enum class FaultKind : uint8_t {
  kCrashServer,
  kRestartServerGracefully,
  kPauseServer,
  kIsolateServer,
  kDelayCatchUp,
  kSlowDisk,
  kFailDiskWrites,
  kFailServerDisk,
  kFillDisks,
  kEmptyServerDisk,
  kRollBackServerDisk,
  kFlipBits,
  kFailDiskReads,
  kCrashCoordinator,
  kPauseCoordinator,
  kIsolateCoordinator,
  kCutOffCoordinator,
  kRollBackCoordinatorDisk,
  kLoseClusterPower,
  kBlockLinks,
  kResetConnections,
  kJumpClock,
  kAddServer,
  kDrainServer,
  kRemoveServer,
  kAbortEpoch,
  kChangeRetention,
  kKillClient,
  kPauseClient,
  kKillAgent,
  kPauseAgent,
  kIsolateClient,
};
inline constexpr size_t kFaultKindCount = static_cast<size_t>(FaultKind::kIsolateClient) + 1;

inline constexpr std::chrono::seconds kStallTimeout{4};

struct WorkloadOptions {
  uint32_t container_count = 1;
  uint32_t epoch_count = 1;  // Per container.
  std::vector<std::string> object_names;
  uint32_t key_count = 1;
  uint32_t max_writer_count = 1;
  uint32_t max_operation_count = 1;  // Per rank and object.
  uint32_t max_value_bytes = 1;
  bool has_large_arrays = false;  // Most writes are then large enough to be coded.
  uint32_t writer_process_count = 1;
  uint32_t reader_process_count = 1;
  double agent_probability = 0;  // That such a process is on the host with the agent.
  uint32_t agent_worker_count = 1;
  size_t write_buffer_bytes = 0;
  Duration max_epoch_interval{};
  double pipeline_probability = 0;
  double schema_change_probability = 0;
  double rank_failure_probability = 0;   // Per epoch.
  double rollback_probability = 0;       // Per epoch that is not pipelined.
  bool has_temporary_container = false;  // One more, which is deleted under faults.
  ContainerOptions container;
};

struct FaultOptions {
  std::vector<FaultKind> kinds;  // A random subset, so that some runs concentrate on a few kinds.
  uint32_t max_concurrent_count = 1;
  Duration max_interval{};
  Duration max_duration{};
  // Commits take milliseconds, so faults at uniformly random times would rarely interrupt one.
  double probability_at_commit = 0;
  double replica_loss_probability_after_commit = 0;
};

// Everything that a seed decides before its run starts.
struct Scenario {
  ClusterDefinition cluster;
  NetworkOptions network;
  DiskOptions disk;
  WorkloadOptions workload;
  FaultOptions faults;
  // Of the workload's containers. A coded one follows the cluster's first layout.
  GroupLayout layout{0, 1};
  bool has_mixed_drives = false;  // Each start of a server has a random drive size.

  // The servers have less memory than a config must give them, so nearly every read needs the disk.
  bool lacks_server_cache() const {
    return cluster.settings.server_memory_bytes < uint64_t{1} << 20;
  }
};

enum class Profile : uint8_t {
  kGeneral,
  kMembership,  // Groups move all the time, under overlapping epochs and single server failures.
  kCoded,       // One of the above, with the code 2+2, 4+2 or 8+2 and enough servers.
  kSparse,      // More servers than witnesses, so that a commit involves only some of them.
};

Scenario generate_scenario(Random& random, Profile profile);
std::string describe_scenario(const Scenario& scenario);
std::string_view get_fault_name(FaultKind kind);

}  // namespace epochstore::simulation
