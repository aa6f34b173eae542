#pragma once

#include <atomic>
#include <future>

#include "benchmarks/checkpoint/backend.h"
#include "cluster/local_cluster.h"

namespace epochstore::bench {

// Tells the coordinator that a killed server will not return.
Status remove_server(cluster::LocalCluster& cluster, cluster::NodeId server);
// Waits until every group has three complete replicas and no learner.
Status wait_for_rebuild(cluster::LocalCluster& cluster, double timeout_seconds);

// Injects one node fault from a thread of its own. `cluster` must not be used otherwise until
// finish() returns.
class FaultInjector {
 public:
  struct Target {
    uint64_t container_id = 0;
    EpochNumber epoch = 0;
    double expected_seconds = 0;
  };
  static constexpr cluster::NodeId kTargetServer{cluster::Role::kServer, 1};

  static Result<std::unique_ptr<FaultInjector>> start(const CheckpointOptions& options,
                                                      cluster::LocalCluster& cluster,
                                                      const Target& target);
  ~FaultInjector() { is_finishing_ = true; }

  // Restarts or resumes the target node, once the epoch has committed.
  Status end_fault();
  // Waits until the cluster has recovered, and describes the fault.
  Status finish(Json& report, double start_time);

 private:
  FaultInjector(const CheckpointOptions& options, cluster::LocalCluster& cluster,
                const Target& target, cluster::NodeId target_node)
      : options_(options), cluster_(cluster), target_(target), target_node_(target_node) {}

  Status inject_fault();
  Status wait_for_epoch_progress();
  Result<bool> wait_for_aggregation();
  Status lose_server();
  Status throttle_server();

  const CheckpointOptions& options_;
  cluster::LocalCluster& cluster_;
  const Target target_;
  const cluster::NodeId target_node_;
  std::optional<double> injection_time_;
  double end_time_ = 0;
  Json details_ = Json::object();
  std::atomic<bool> is_finishing_ = false;
  std::future<Status> status_;  // Last, because its destructor waits for the thread.
};

}  // namespace epochstore::bench
