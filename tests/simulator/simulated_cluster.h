#pragma once

#include <memory>
#include <string>
#include <vector>

#include "coordinator/coordinator.h"
#include "server/server.h"
#include "simulator/history.h"
#include "simulator/scenario.h"

namespace epochstore::simulation {

enum class NodeRole : uint8_t { kCoordinator, kServer };

// One production server or coordinator under a service manager, which restarts it after an error
// that an injected disk fault explains. Any other exit is a violation.
class ClusterNode {
 public:
  ClusterNode(Simulation& simulation, const Scenario& scenario, History& history, NodeRole role,
              uint32_t index);

  // Does nothing if the node runs or is retired.
  void start();
  void crash(CrashKind kind);
  // Begins a graceful shutdown of a server, which ends its process.
  void shut_down();
  // Destroys the node permanently.
  void retire();
  // Starts the next generation of this coordinator, on an empty disk.
  void replace_coordinator();
  // The config of this coordinator's next starts. It stops once the count excludes it.
  void set_coordinator_count(uint32_t count, uint64_t resize_count);
  // Called periodically.
  void restart_if_failed();
  // From now on, the node may stop with a disk error.
  void expect_disk_errors() { expects_disk_errors_ = true; }
  // From now on, a server may stop because it cannot undo a lost revision. It stays down.
  void expect_lost_revision() { expects_lost_revision_ = true; }

  SimulatedNode& get_node() const { return node_; }
  uint32_t get_index() const { return index_; }
  std::string get_address() const { return node_.get_name() + ":1"; }
  bool is_retired() const { return is_retired_; }

 private:
  bool is_removed() const {
    return role_ == NodeRole::kCoordinator && index_ >= coordinator_count_;
  }
  bool is_conflict_expected() const;
  Task<> start_service();
  Task<> shut_down_server();

  SimulatedNode& node_;
  const ClusterDefinition& cluster_;
  const bool has_mixed_drives_;
  History& history_;
  NodeRole role_;
  uint32_t index_;
  bool should_run_ = false;
  bool is_shutting_down_ = false;
  bool is_retired_ = false;
  bool expects_disk_errors_ = false;
  bool expects_lost_revision_ = false;
  uint64_t generation_ = 0;
  size_t coordinator_count_ = cluster_.coordinator_addresses.size();
  uint64_t resize_count_ = 0;
  std::unique_ptr<coordinator::Coordinator> coordinator_;
  std::unique_ptr<server::Server> server_;
  std::unique_ptr<TaskScope> tasks_;
};

class SimulatedCluster {
 public:
  using NodeList = std::vector<ClusterNode*>;

  // Starts every node.
  SimulatedCluster(Simulation& simulation, const Scenario& scenario, History& history,
                   Runtime& supervisor);

  // Returns a server that is not yet started or registered.
  ClusterNode& add_server();
  // Updates the config of every coordinator, and returns the added ones, which are not yet started.
  NodeList resize_coordinators(uint32_t count);
  uint64_t get_resize_count() const { return resize_count_; }
  uint32_t get_next_server_index() const { return servers_.size(); }
  ClusterNode& get_server(uint32_t index) const { return *servers_.at(index); }
  // These omit retired servers.
  NodeList list_servers() const;
  NodeList list_coordinators() const;
  NodeList list_nodes() const;

 private:
  Task<> supervise_nodes(Runtime& supervisor);

  Simulation& simulation_;
  const Scenario& scenario_;
  History& history_;
  std::vector<std::unique_ptr<ClusterNode>> coordinators_;
  std::vector<std::unique_ptr<ClusterNode>> servers_;
  uint64_t resize_count_ = 0;
  TaskScope tasks_;
};

}  // namespace epochstore::simulation
