#pragma once

#include <map>
#include <memory>
#include <string>

#include "client/client_core.h"
#include "simulated_agent/agent_host.h"
#include "simulator/scenario.h"

namespace epochstore::simulation {

struct ContainerHandle {
  ContainerId id;
  std::string name;
};

// An application process with one production client.
class ClientProcess {
 public:
  // Every fault ends, so no call may time out, not even after a clock jump.
  static constexpr Duration kUnreachableTimeout = std::chrono::days(365);

  // Without a `host`, the client uses no agent.
  ClientProcess(SimulatedNode& node, const Scenario& scenario, AgentHost* host = nullptr)
      : node_(node), scenario_(scenario), host_(host) {
    start();
  }

  // Cancels the process's tasks, and starts a new process on its node.
  void restart(CrashKind kind);
  // `task` ends with the process. Its first step must be a wait on get_node(), since the process
  // may be paused.
  void spawn(Task<> task) { state_->tasks.spawn(std::move(task)); }

  Task<Result<client::ContainerClient>> open_container(const ContainerHandle& container);
  client::ClientCore& get_core() { return state_->core; }
  SimulatedNode& get_node() const { return node_; }
  AgentHost* get_agent_host() const { return host_; }
  size_t get_task_count() const { return state_->tasks.get_task_count(); }

 private:
  struct State {
    State(Runtime& runtime, const ClusterDefinition& cluster, client::CoreOptions options)
        : core(runtime, cluster, std::move(options)) {}

    client::ClientCore core;
    std::map<ContainerId, client::ContainerClient> containers;
    TaskScope tasks;
  };

  void start();

  SimulatedNode& node_;
  const Scenario& scenario_;
  AgentHost* host_;
  uint32_t pid_ = 0;
  std::unique_ptr<State> state_;
};

}  // namespace epochstore::simulation
