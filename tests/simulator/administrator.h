#pragma once

#include <string>

#include "protocol/rpc/call_sequencer.h"
#include "protocol/rpc/leader_channel.h"
#include "simulator/simulated_cluster.h"

namespace epochstore::simulation {

// The operator's requests, sent from a node that no fault targets.
class Administrator {
 public:
  static constexpr Duration kNodeCallTimeout = std::chrono::seconds(3);
  static constexpr Duration kPollInterval = std::chrono::milliseconds(200);

  Administrator(Runtime& runtime, const ClusterDefinition& definition, SimulatedCluster& cluster)
      : runtime_(runtime),
        definition_(definition),
        cluster_(cluster),
        leader_(runtime, definition) {}

  // Waits for a leader without a timeout.
  Task<Response> call_leader(wire::Message request);
  Task<Response> call_node(const ClusterNode& node, wire::Message request, BufferList payload = {},
                           Duration timeout = kNodeCallTimeout);

  Task<Result<wire::NodeStatus>> get_node_status(const ClusterNode& node);
  Task<Result<wire::ClusterStatus>> get_cluster_status();
  Task<Status> set_server_state(uint32_t server, wire::ServerEntry::State state);
  // Returns null if no coordinator claims to lead.
  Task<ClusterNode*> find_leader();
  Task<> wait_until_ready(const ClusterNode& node);
  // Until every group has three complete replicas on servers that are up.
  Task<> wait_until_replicated();
  // Until every node is ready and every group has three complete replicas and no learner.
  Task<> wait_until_healthy();
  // What wait_until_healthy() last waited for.
  const std::string& get_health_problem() const { return health_problem_; }

 private:
  Task<std::string> find_health_problem();

  Runtime& runtime_;
  const ClusterDefinition& definition_;
  SimulatedCluster& cluster_;
  LeaderChannel leader_;
  CallSequencer sequencer_{runtime_, leader_};
  std::string health_problem_;
};

}  // namespace epochstore::simulation
