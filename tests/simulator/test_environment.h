#pragma once

#include <memory>
#include <vector>

#include "simulator/administrator.h"
#include "simulator/client_process.h"
#include "simulator/history.h"
#include "simulator/replica_prober.h"
#include "simulator/scenario.h"
#include "simulator/simulated_cluster.h"

namespace epochstore::simulation {

// The nodes and the history of one run, shared by its workloads, faults and checks.
struct TestEnvironment {
  using ClientList = std::vector<std::unique_ptr<ClientProcess>>;

  TestEnvironment(Simulation& owner, Profile profile)
      : simulation(owner),
        random(owner.get_random()),
        scenario(generate_scenario(random, profile)),
        controller(owner.add_node("controller")),
        history(controller),
        cluster(owner, scenario, history, controller),
        administrator(controller, scenario.cluster, cluster),
        prober(administrator, history),
        agent_host(owner, "host", scenario.cluster,
                   {ClientProcess::kUnreachableTimeout, scenario.workload.agent_worker_count}),
        operator_process(controller, scenario) {}

  void count_event(std::string_view name) const {
    controller.get_metrics().increment(fmt::format("simulator_{}_total", name));
  }

  Simulation& simulation;
  Random& random;
  const Scenario scenario;
  SimulatedNode& controller;  // Runs the test's own tasks. No fault targets it.
  History history;
  SimulatedCluster cluster;
  Administrator administrator;
  ReplicaProber prober;
  AgentHost agent_host;
  ClientProcess operator_process;  // On the controller.
  std::vector<ContainerHandle> containers;
  ClientList writers;
  ClientList readers;
  // Answered requests of the reader workload, and of check_retained_epochs().
  uint64_t reader_answer_count = 0;
  uint64_t final_check_answer_count = 0;
  bool has_filled_disks = false;  // From then on, readers may be refused a pin with kNoSpace.
};

}  // namespace epochstore::simulation
