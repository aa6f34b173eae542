#include "simulator/simulated_cluster.h"

namespace epochstore::simulation {
namespace {

constexpr Duration kSupervisionInterval = std::chrono::milliseconds(250);

bool is_disk_error(const Status& error) {
  return error.code() == ErrorCode::kIoError || error.code() == ErrorCode::kNoSpace ||
         error.code() == ErrorCode::kCorruption;
}

SimulatedCluster::NodeList list_active_nodes(
    const std::vector<std::unique_ptr<ClusterNode>>& nodes) {
  SimulatedCluster::NodeList active_nodes;
  for (const auto& node : nodes) {
    if (!node->is_retired()) active_nodes.push_back(node.get());
  }
  return active_nodes;
}

}  // namespace

ClusterNode::ClusterNode(Simulation& simulation, const Scenario& scenario, History& history,
                         NodeRole role, uint32_t index)
    : node_(simulation.add_node(
          fmt::format("{}-{}", role == NodeRole::kServer ? "server" : "coordinator", index))),
      cluster_(scenario.cluster),
      has_mixed_drives_(scenario.has_mixed_drives),
      history_(history),
      role_(role),
      index_(index) {
  node_.get_disk().get_options() = scenario.disk;
  node_.crash(CrashKind::kProcess);
}

void ClusterNode::start() {
  if (is_shutting_down_) crash(CrashKind::kProcess);
  if (should_run_ || is_retired_) return;
  should_run_ = true;
  node_.restart();
  node_.log(LogLevel::kInfo, "process starts");
  tasks_ = std::make_unique<TaskScope>();
  tasks_->spawn(start_service());
}

void ClusterNode::crash(CrashKind kind) {
  if (should_run_ && !node_.get_stop_error().is_ok() && !is_conflict_expected() &&
      !(expects_disk_errors_ && is_disk_error(node_.get_stop_error()))) {
    history_.report_violation("{} stopped: {}", node_.get_name(),
                              node_.get_stop_error().to_string());
  }
  if (role_ == NodeRole::kServer) history_.record_unflushed_data_loss();
  node_.log(LogLevel::kInfo, "{}", kind == CrashKind::kPowerLoss ? "power loss" : "process ends");
  node_.crash(kind);
  should_run_ = false;
  is_shutting_down_ = false;
  tasks_.reset();
  server_.reset();
  coordinator_.reset();
}

void ClusterNode::shut_down() {
  if (!server_ || !node_.is_alive() || std::exchange(is_shutting_down_, true)) return;
  tasks_->spawn(shut_down_server());
}

void ClusterNode::retire() {
  crash(CrashKind::kPowerLoss);
  node_.get_disk().restore_image({});
  is_retired_ = true;
}

void ClusterNode::replace_coordinator() {
  crash(CrashKind::kPowerLoss);
  node_.get_disk().restore_image({});
  ++generation_;
  start();
}

void ClusterNode::set_coordinator_count(uint32_t count, uint64_t resize_count) {
  coordinator_count_ = count;
  resize_count_ = resize_count;
}

bool ClusterNode::is_conflict_expected() const {
  return (expects_lost_revision_ || is_removed()) &&
         node_.get_stop_error().code() == ErrorCode::kConflict;
}

void ClusterNode::restart_if_failed() {
  if (!should_run_ || node_.get_stop_error().is_ok()) return;
  if (is_conflict_expected()) {
    node_.get_metrics().increment(is_removed() ? "simulator_removed_coordinators_total"
                                               : "simulator_servers_with_lost_revisions_total");
    return retire();
  }
  const bool is_corrupt = node_.get_stop_error().code() == ErrorCode::kCorruption;
  crash(CrashKind::kProcess);
  // The operator replaces a disk that the server refuses to open.
  if (is_corrupt) node_.get_disk().restore_image({});
  node_.get_metrics().increment("simulator_restarts_after_disk_error_total");
  start();
}

Task<> ClusterNode::start_service() {
  Status status;
  if (role_ == NodeRole::kServer) {
    ClusterDefinition cluster = cluster_;
    if (has_mixed_drives_) {
      cluster.settings.server_capacity_bytes = uint64_t{1} << (36 + node_.generate_random() % 3);
    }
    auto started = co_await server::Server::start(
        node_, node_.get_disk(),
        {.cluster = cluster, .id = ServerId(index_), .listen_address = get_address()});
    status = started.status();
    if (started.is_ok()) server_ = *std::move(started);
  } else {
    ClusterDefinition cluster = cluster_;
    std::vector<uint64_t> generations(cluster.coordinator_addresses.size());
    while (generations.size() < coordinator_count_) {
      cluster.coordinator_addresses.push_back(fmt::format("coordinator-{}:1", generations.size()));
      generations.push_back(1);
    }
    generations[index_] += generation_;
    cluster.coordinator_addresses.resize(coordinator_count_);
    generations.resize(coordinator_count_);
    auto started = co_await coordinator::Coordinator::start(node_, node_.get_disk(),
                                                            {.cluster = cluster,
                                                             .index = index_,
                                                             .listen_address = get_address(),
                                                             .generations = generations,
                                                             .resize_count = resize_count_});
    status = started.status();
    if (started.is_ok()) coordinator_ = *std::move(started);
  }
  if (!status.is_ok()) node_.stop_with_error(status);
}

Task<> ClusterNode::shut_down_server() {
  co_await node_.sleep_for({});  // A paused process does not handle the signal.
  const Status status = co_await server_->shut_down();
  if (status.is_ok()) {
    node_.crash(CrashKind::kProcess);
  } else {
    node_.stop_with_error(status);
  }
}

SimulatedCluster::SimulatedCluster(Simulation& simulation, const Scenario& scenario,
                                   History& history, Runtime& supervisor)
    : simulation_(simulation), scenario_(scenario), history_(history) {
  for (uint32_t index = 0; index < scenario.cluster.coordinator_addresses.size(); ++index) {
    coordinators_.push_back(std::make_unique<ClusterNode>(simulation, scenario, history,
                                                          NodeRole::kCoordinator, index));
  }
  while (servers_.size() < scenario.cluster.initial_servers.size()) add_server();
  for (ClusterNode* node : list_nodes()) node->start();
  tasks_.spawn(supervise_nodes(supervisor));
}

ClusterNode& SimulatedCluster::add_server() {
  return *servers_.emplace_back(std::make_unique<ClusterNode>(
      simulation_, scenario_, history_, NodeRole::kServer, get_next_server_index()));
}

SimulatedCluster::NodeList SimulatedCluster::resize_coordinators(uint32_t count) {
  NodeList added_nodes;
  for (uint32_t index = coordinators_.size(); index < count; ++index) {
    coordinators_.push_back(std::make_unique<ClusterNode>(simulation_, scenario_, history_,
                                                          NodeRole::kCoordinator, index));
    added_nodes.push_back(coordinators_.back().get());
  }
  ++resize_count_;
  for (const auto& node : coordinators_) node->set_coordinator_count(count, resize_count_);
  return added_nodes;
}

SimulatedCluster::NodeList SimulatedCluster::list_servers() const {
  return list_active_nodes(servers_);
}

SimulatedCluster::NodeList SimulatedCluster::list_coordinators() const {
  return list_active_nodes(coordinators_);
}

SimulatedCluster::NodeList SimulatedCluster::list_nodes() const {
  NodeList nodes = list_coordinators();
  for (ClusterNode* server : list_servers()) nodes.push_back(server);
  return nodes;
}

Task<> SimulatedCluster::supervise_nodes(Runtime& supervisor) {
  while (true) {
    co_await supervisor.sleep_for(kSupervisionInterval);
    for (ClusterNode* node : list_nodes()) node->restart_if_failed();
  }
}

}  // namespace epochstore::simulation
