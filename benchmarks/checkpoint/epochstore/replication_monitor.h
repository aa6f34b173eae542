#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <thread>

#include "benchmarks/checkpoint/backend.h"
#include "cluster/admin_client.h"

namespace epochstore::bench {

// Measures the time from each commit until its epoch has three copies. Its thread polls the leader,
// and is the only user of `admin`.
class ReplicationMonitor {
 public:
  ReplicationMonitor(cluster::AdminClient& admin, uint64_t container_id);

  void add_commit(EpochNumber epoch);
  // Waits until all epochs have three copies, except on servers that are down, or for
  // `timeout_seconds`. Then adds the measurements.
  void finish(Json& report, double timeout_seconds);

 private:
  struct WatchedCommit {
    EpochNumber epoch = 0;
    double time = 0;
  };

  std::optional<WatchedCommit> find_oldest_commit();
  // Whether a server is down, and no other copy is under way.
  bool is_replication_blocked();
  void poll_commits(const std::stop_token& stop);

  cluster::AdminClient& admin_;
  const uint64_t container_id_;
  std::mutex mutex_;                   // Guards the next three members.
  std::deque<WatchedCommit> commits_;  // Those without three copies, oldest first.
  std::vector<double> seconds_;
  uint32_t deferred_count_ = 0;
  std::atomic<bool> is_finishing_ = false;
  std::atomic<bool> is_blocked_ = false;
  std::jthread thread_;
};

}  // namespace epochstore::bench
