#pragma once

#include <map>
#include <vector>

#include "simulator/test_environment.h"

namespace epochstore::simulation {

// Injects the scenario's faults, each for a bounded time, within the fault model: durable data is
// lost on one server at a time, and one coordinator at a time has an old or empty disk.
class FaultInjector {
 public:
  explicit FaultInjector(TestEnvironment& environment)
      : environment_(environment),
        options_(environment.scenario.faults),
        random_(environment.random),
        cluster_(environment.cluster),
        administrator_(environment.administrator) {}

  void start();
  // Starts no further fault, and waits until the active ones have ended.
  Task<> stop();

  // The writer workload calls these, so that faults hit each step of the commit protocol.
  void handle_last_finish();
  void handle_commit();

  // Blocks or unblocks the coordinator's links to all nodes except the other coordinators.
  void set_partitioned(const ClusterNode& coordinator, bool is_partitioned);

  // Returns the server that may hold undetected damage, or null.
  ClusterNode* get_corrupted_server() const { return corrupted_server_; }

 private:
  Task<> inject_faults_periodically();
  Task<> capture_disk_images();
  Task<> inject_random_fault(Duration delay);
  Task<> inject_fault(FaultKind kind);
  Task<> destroy_replica_after_commit();

  Task<> crash_node(ClusterNode& node);
  Task<> restart_server_gracefully(ClusterNode& server);
  Task<> pause_node(SimulatedNode& node);
  Task<> isolate_node(SimulatedNode& node);
  Task<> partition_coordinator(const ClusterNode& coordinator);
  Task<> delay_catch_up(ClusterNode& server);
  Task<> probe_servers(EpochId id, SimulatedCluster::NodeList servers);
  Task<> block_random_links();
  Task<> lose_cluster_power();
  Task<> jump_clock();
  Task<> disturb_client(FaultKind kind);
  Task<> isolate_client(const ClientProcess& client);
  Task<> disturb_agent(FaultKind kind);

  Task<> slow_disk(ClusterNode& node);
  Task<> fail_disk_writes(ClusterNode& node);
  Task<> fail_server_disk(ClusterNode& server);
  Task<> fill_disks();
  Task<> lose_server_data(FaultKind kind);
  Task<> replace_disk(ClusterNode& node, bool is_empty);
  Task<> fail_disk_reads(ClusterNode& server);
  void flip_bits(ClusterNode& server);
  Task<> roll_back_coordinator_disk();
  Task<> await_server_repair(ClusterNode& server);
  Task<> await_coordinator_recovery(ClusterNode& coordinator);

  Task<> add_server();
  Task<> drain_server(ClusterNode& server);
  Task<> remove_server(ClusterNode& server);

  Task<> abort_epoch();
  Task<> change_retention();

  ClusterNode& pick_server();
  Task<ClusterNode*> pick_coordinator();
  ClusterNode& pick_cluster_node();
  std::vector<SimulatedNode*> list_all_nodes() const;
  Task<> wait_for_fault_duration();
  void log_fault(std::string_view description, const SimulatedNode& node) const;

  TestEnvironment& environment_;
  const FaultOptions& options_;
  Random& random_;
  SimulatedCluster& cluster_;
  Administrator& administrator_;
  bool is_enabled_ = false;
  uint32_t active_fault_count_ = 0;
  bool is_server_data_lost_ = false;
  // Damage may stay undetected or unreported, so later losses are confined to the same server.
  ClusterNode* corrupted_server_ = nullptr;
  bool is_coordinator_data_lost_ = false;
  bool is_changing_membership_ = false;
  std::map<std::string, DiskImage> old_images_;  // By node name.
  TaskScope tasks_;
};

}  // namespace epochstore::simulation
