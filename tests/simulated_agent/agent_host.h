#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/agent/agent_connector.h"
#include "protocol/settings.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::simulation {

struct AgentHostOptions {
  Duration unreachable_timeout = std::chrono::minutes(5);
  uint32_t worker_count = 1;                // All run on the agent's one event loop.
  std::shared_ptr<SimulatedLink> link;      // Null: unlimited.
  std::optional<ProcessorCosts> processor;  // Empty: events take no time.
};

// A client host whose processes share production agents. Each generation of agent has a node of its
// own, and starts when a process connects to it. It must outlive the processes.
class AgentHost {
 public:
  AgentHost(Simulation& simulation, std::string name, const ClusterDefinition& cluster,
            AgentHostOptions options);
  AgentHost(const AgentHost&) = delete;
  AgentHost& operator=(const AgentHost&) = delete;
  ~AgentHost();

  // For CoreOptions::agent_connector of a client on `process`.
  std::shared_ptr<client::AgentConnector> make_connector(const SimulatedNode& process);
  // Returns the nodes of the agents that run or are paused, by generation.
  std::vector<SimulatedNode*> list_agents() const;
  void kill_agent(SimulatedNode& node);

 private:
  class Connector;
  struct Agent;
  struct Generation {
    SimulatedNode* node = nullptr;
    std::unique_ptr<Agent> agent;
  };

  std::unique_ptr<client::LocalChannel> connect_process(const SimulatedNode& process,
                                                        uint32_t generation);

  Simulation& simulation_;
  const std::string name_;
  const ClusterDefinition& cluster_;
  const AgentHostOptions options_;
  std::map<uint32_t, Generation> generations_;
  uint32_t last_pid_ = 0;
};

}  // namespace epochstore::simulation
