#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "benchmarks/checkpoint/backend.h"
#include "cluster/admin_client.h"

namespace epochstore::bench {

RoleUsage parse_node_usage(const wire::NodeStatus& status);

// Sums the nodes' metrics across their restarts. Thread-safe.
class UsageMonitor {
 public:
  UsageMonitor(std::unique_ptr<cluster::AdminClient> admin,
               const std::vector<cluster::NodeHealth>& nodes);

  Usage sample_usage(double timeout_seconds);
  // Ends the contribution of a removed server's disk.
  void remove_node(cluster::NodeId id);

 private:
  struct Node {
    std::string address;
    uint32_t pid = 0;
    RoleUsage current_process;
    RoleUsage exited_processes;
    bool is_removed = false;
  };

  std::mutex mutex_;
  std::unique_ptr<cluster::AdminClient> admin_;
  std::map<cluster::NodeId, Node> nodes_;
};

}  // namespace epochstore::bench
