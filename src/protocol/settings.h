#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

namespace epochstore {

// Write bytes that one connection may have unacknowledged without credit.
inline constexpr size_t kUncreditedWriteBytes = size_t{32} << 10;

// A client's largest write frame, unless one batch exceeds it.
inline constexpr size_t kWriteFrameBytes = size_t{1} << 20;

// Cluster-wide timing and budgets: the [settings] table of cluster.toml. No safety property
// depends on them.
struct Settings {
  using Milliseconds = std::chrono::milliseconds;

  // Between pings to a peer that owes a response. Other intervals derive from it; see Timeouts.
  Milliseconds heartbeat_interval{100};
  // A peer that is silent for this long is bypassed until it is heard again.
  Milliseconds suspect_timeout{600};
  // A replica that answers pings but makes no progress is skipped by writers and commits after
  // this.
  Milliseconds lag_timeout{5000};
  // Writers skip a server that has accepted writes much more slowly than the others for this long.
  Milliseconds slow_server_timeout{4000};
  // A commit waits for the repair of a third copy, or for a slow server, for this long or for 5% of
  // the epoch's duration.
  Milliseconds third_copy_timeout{1000};
  Milliseconds election_timeout{300};
  // A server that stays down for this long is replaced in its groups.
  Milliseconds rebuild_delay{300'000};
  Milliseconds scrub_interval{7 * 24 * 3'600'000};

  uint64_t log_snapshot_entry_count = 4096;  // Raft entries between coordinator snapshots.
  uint64_t server_memory_bytes = uint64_t{512} << 20;
  uint64_t server_capacity_bytes = 0;  // 0: the whole file system.
  uint64_t segment_bytes = uint64_t{256} << 20;

  // A client whose own link is the limit sends one copy of a batch, and its receiver relays the
  // other two. This makes clients always do so, which cuts the bytes on their links to a third. It
  // is off because it costs the servers half as much CPU again. Turn it on if other traffic needs
  // the clients' links. See journal/design/relayed-writes.md.
  bool should_relay_writes = false;

  // For the simulator only. Unless 0, it draws each value of Timeouts from its permitted range.
  uint64_t timeout_seed = 0;
};

struct ServerLocation {
  std::string address;
  std::string failure_domain;
  bool is_removed = false;  // The entry only reserves a retired server id.
};

// What protocol code knows of cluster.toml.
struct ClusterDefinition {
  std::vector<std::string> coordinator_addresses;
  // These two format a new cluster; afterwards the cluster map is authoritative.
  std::vector<ServerLocation> initial_servers;
  uint32_t group_count = 0;
  Settings settings;
};

}  // namespace epochstore
