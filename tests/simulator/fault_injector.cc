#include "simulator/fault_injector.h"

#include <algorithm>

namespace epochstore::simulation {
using namespace std::chrono_literals;

void FaultInjector::start() {
  is_enabled_ = true;
  environment_.simulation.get_network().get_options() = environment_.scenario.network;
  tasks_.spawn(inject_faults_periodically());
  tasks_.spawn(capture_disk_images());
}

Task<> FaultInjector::stop() {
  is_enabled_ = false;
  environment_.simulation.get_network().get_options() = {
      .max_latency = environment_.scenario.network.max_latency};
  while (active_fault_count_ != 0) co_await environment_.controller.sleep_for(50ms);
}

void FaultInjector::handle_last_finish() {
  if (!random_.generate_bool(options_.probability_at_commit)) return;
  const Scenario& scenario = environment_.scenario;
  const Duration commit_latency = 6 * scenario.network.max_latency + 4 * scenario.disk.max_latency;
  tasks_.spawn(inject_random_fault(random_.generate_duration({}, commit_latency)));
}

void FaultInjector::handle_commit() {
  if (!random_.generate_bool(options_.replica_loss_probability_after_commit)) return;
  tasks_.spawn(destroy_replica_after_commit());
}

Task<> FaultInjector::inject_faults_periodically() {
  while (is_enabled_) {
    co_await environment_.controller.sleep_for(
        random_.generate_duration({}, options_.max_interval));
    tasks_.spawn(inject_random_fault({}));
  }
}

Task<> FaultInjector::capture_disk_images() {
  while (is_enabled_) {
    SimulatedNode& node = pick_cluster_node().get_node();
    old_images_[node.get_name()] = node.get_disk().capture_image();
    co_await environment_.controller.sleep_for(
        random_.generate_duration({}, options_.max_interval / 2));
  }
}

Task<> FaultInjector::inject_random_fault(Duration delay) {
  co_await environment_.controller.sleep_for(delay);
  if (!is_enabled_ || options_.kinds.empty()) co_return;
  if (active_fault_count_ >= options_.max_concurrent_count) co_return;
  const FaultKind kind = random_.pick_element(options_.kinds);
  environment_.controller.log(LogLevel::kInfo, "fault: {}", get_fault_name(kind));
  environment_.count_event(fmt::format("fault_{}", get_fault_name(kind)));
  ++active_fault_count_;
  co_await inject_fault(kind);
  --active_fault_count_;
}

Task<> FaultInjector::inject_fault(FaultKind kind) {
  switch (kind) {
    case FaultKind::kCrashServer:
      co_return co_await crash_node(pick_server());
    case FaultKind::kRestartServerGracefully:
      co_return co_await restart_server_gracefully(pick_server());
    case FaultKind::kPauseServer:
      environment_.history.record_server_outage();
      co_return co_await pause_node(pick_server().get_node());
    case FaultKind::kIsolateServer:
      environment_.history.record_server_outage();
      co_return co_await isolate_node(pick_server().get_node());
    case FaultKind::kDelayCatchUp:
      environment_.history.record_server_outage();
      co_return co_await delay_catch_up(pick_server());
    case FaultKind::kSlowDisk:
      co_return co_await slow_disk(pick_cluster_node());
    case FaultKind::kFailDiskWrites:
      co_return co_await fail_disk_writes(pick_cluster_node());
    case FaultKind::kFailServerDisk:
      co_return co_await fail_server_disk(pick_server());
    case FaultKind::kFillDisks:
      co_return co_await fill_disks();
    case FaultKind::kEmptyServerDisk:
    case FaultKind::kRollBackServerDisk:
    case FaultKind::kFlipBits:
    case FaultKind::kFailDiskReads:
    case FaultKind::kRemoveServer:
      co_return co_await lose_server_data(kind);
    case FaultKind::kCrashCoordinator:
      co_return co_await crash_node(*co_await pick_coordinator());
    case FaultKind::kPauseCoordinator:
      co_return co_await pause_node((co_await pick_coordinator())->get_node());
    case FaultKind::kIsolateCoordinator:
      co_return co_await isolate_node((co_await pick_coordinator())->get_node());
    case FaultKind::kCutOffCoordinator:
      co_return co_await partition_coordinator(*co_await pick_coordinator());
    case FaultKind::kRollBackCoordinatorDisk:
      co_return co_await roll_back_coordinator_disk();
    case FaultKind::kLoseClusterPower:
      co_return co_await lose_cluster_power();
    case FaultKind::kBlockLinks:
      co_return co_await block_random_links();
    case FaultKind::kResetConnections: {
      std::vector<SimulatedNode*> nodes = list_all_nodes();
      // The end of a key rotation resets the connections of all nodes at once.
      if (random_.pick_value({true, true, false})) nodes = {random_.pick_element(nodes)};
      for (const SimulatedNode* node : nodes) {
        log_fault("connections reset", *node);
        environment_.simulation.get_network().reset_connections(node->get_host());
      }
      co_return;
    }
    case FaultKind::kJumpClock:
      co_return co_await jump_clock();
    case FaultKind::kAddServer:
      co_return co_await add_server();
    case FaultKind::kDrainServer:
      co_return co_await drain_server(pick_server());
    case FaultKind::kAbortEpoch:
      co_return co_await abort_epoch();
    case FaultKind::kChangeRetention:
      co_return co_await change_retention();
    case FaultKind::kKillClient:
    case FaultKind::kPauseClient:
    case FaultKind::kIsolateClient:
      co_return co_await disturb_client(kind);
    case FaultKind::kKillAgent:
    case FaultKind::kPauseAgent:
      co_return co_await disturb_agent(kind);
  }
}

// The first promise at its limit: one replica is gone, and the others keep only what they synced.
Task<> FaultInjector::destroy_replica_after_commit() {
  co_await environment_.controller.sleep_for({});
  if (!is_enabled_ || is_server_data_lost_) co_return;
  environment_.count_event("replica_losses_after_commit");
  ++active_fault_count_;
  const SimulatedCluster::NodeList servers = cluster_.list_servers();
  for (ClusterNode* server : servers) server->crash(CrashKind::kPowerLoss);
  co_await lose_server_data(FaultKind::kEmptyServerDisk);
  for (ClusterNode* server : servers) server->start();
  --active_fault_count_;
}

Task<> FaultInjector::crash_node(ClusterNode& node) {
  node.crash(random_.pick_value({CrashKind::kProcess, CrashKind::kPowerLoss}));
  co_await wait_for_fault_duration();
  node.start();
}

Task<> FaultInjector::restart_server_gracefully(ClusterNode& server) {
  log_fault("shuts down", server.get_node());
  environment_.history.record_server_outage();
  server.shut_down();
  co_await wait_for_fault_duration();
  server.start();
}

Task<> FaultInjector::pause_node(SimulatedNode& node) {
  log_fault("paused", node);
  node.pause();
  co_await wait_for_fault_duration();
  log_fault("resumed", node);
  node.resume();
}

Task<> FaultInjector::isolate_node(SimulatedNode& node) {
  log_fault("isolated", node);
  // A sole coordinator remains the leader, and cannot tell its isolation from the writers' death.
  const SimulatedCluster::NodeList coordinators = cluster_.list_coordinators();
  const AbortingFault fault(environment_.history,
                            coordinators.size() == 1 && &coordinators.front()->get_node() == &node);
  environment_.simulation.isolate_node(node);
  co_await wait_for_fault_duration();
  log_fault("reconnected", node);
  environment_.simulation.reconnect_node(node);
}

void FaultInjector::set_partitioned(const ClusterNode& coordinator, bool is_partitioned) {
  log_fault(is_partitioned ? "reaches only coordinators" : "reaches all nodes",
            coordinator.get_node());
  std::vector<SimulatedNode*> nodes = list_all_nodes();
  for (const ClusterNode* peer : cluster_.list_coordinators()) std::erase(nodes, &peer->get_node());
  SimulatedNetwork& network = environment_.simulation.get_network();
  const auto set_link =
      is_partitioned ? &SimulatedNetwork::block_link : &SimulatedNetwork::unblock_link;
  for (const SimulatedNode* node : nodes) {
    (network.*set_link)(node->get_host(), coordinator.get_node().get_host());
    (network.*set_link)(coordinator.get_node().get_host(), node->get_host());
  }
}

Task<> FaultInjector::partition_coordinator(const ClusterNode& coordinator) {
  // Other faults unblock some of the links, which leaves a leader with servers and no writers.
  const AbortingFault fault(environment_.history);
  set_partitioned(coordinator, true);
  co_await wait_for_fault_duration();
  set_partitioned(coordinator, false);
  // The lease may still expire until the next heartbeat arrives.
  co_await environment_.controller.sleep_for(1s);
}

// The server learns that it lags, but reaches its peers only once that knowledge is stale: by then
// they may have merged away views that it believes to be retained.
Task<> FaultInjector::delay_catch_up(ClusterNode& server) {
  SimulatedNetwork& network = environment_.simulation.get_network();
  const Host& host = server.get_node().get_host();
  const std::vector<SimulatedNode*> nodes = list_all_nodes();
  log_fault("hears only coordinators", server.get_node());
  for (const SimulatedNode* node : nodes) network.block_link(node->get_host(), host);
  for (const ClusterNode* coordinator : cluster_.list_coordinators()) {
    network.unblock_link(coordinator->get_node().get_host(), host);
  }
  co_await wait_for_fault_duration();

  log_fault("hears no node", server.get_node());
  const ContainerId container = random_.pick_element(environment_.containers).id;
  const EpochId last_known{container, environment_.history.get_observed_epoch(container)};
  for (const SimulatedNode* node : nodes) network.block_link(node->get_host(), host);
  co_await probe_servers(last_known, cluster_.list_servers());
  co_await wait_for_fault_duration();

  log_fault("hears only servers", server.get_node());
  for (const ClusterNode* peer : cluster_.list_servers()) {
    network.unblock_link(peer->get_node().get_host(), host);
  }
  co_await environment_.controller.sleep_for(random_.generate_duration({}, 1s));
  co_await probe_servers(last_known, {&server});
  log_fault("hears all nodes", server.get_node());
  for (const SimulatedNode* node : nodes) network.unblock_link(node->get_host(), host);
}

Task<> FaultInjector::probe_servers(EpochId id, SimulatedCluster::NodeList servers) {
  std::vector<ReplicaProber::Replica> replicas;
  for (const ClusterNode* server : servers) {
    for (const GroupId group : environment_.scenario.layout.get_group_ids()) {
      replicas.push_back({server, group.value});
    }
  }
  std::ignore = co_await environment_.prober.probe_replicas(id, std::move(replicas));
}

Task<> FaultInjector::block_random_links() {
  const AbortingFault fault(environment_.history);
  SimulatedNetwork& network = environment_.simulation.get_network();
  const double block_probability = random_.pick_value({0.05, 0.15, 0.4});
  std::vector<std::pair<const Host*, const Host*>> links;
  const std::vector<SimulatedNode*> nodes = list_all_nodes();
  for (const SimulatedNode* source : nodes) {
    for (const SimulatedNode* target : nodes) {
      if (source == target || !random_.generate_bool(block_probability)) continue;
      log_fault("cannot send to " + target->get_name(), *source);
      network.block_link(source->get_host(), target->get_host());
      links.emplace_back(&source->get_host(), &target->get_host());
    }
  }
  co_await wait_for_fault_duration();
  environment_.controller.log(LogLevel::kInfo, "fault: {} links unblocked", links.size());
  for (const auto& [source, target] : links) network.unblock_link(*source, *target);
}

Task<> FaultInjector::lose_cluster_power() {
  const SimulatedCluster::NodeList nodes = cluster_.list_nodes();
  for (ClusterNode* node : nodes) node->crash(CrashKind::kPowerLoss);
  co_await wait_for_fault_duration();
  for (ClusterNode* node : nodes) {
    node->start();
    co_await environment_.controller.sleep_for(random_.generate_duration({}, 100ms));
  }
}

Task<> FaultInjector::jump_clock() {
  const std::vector<SimulatedNode*> nodes = list_all_nodes();
  SimulatedNode& node = *random_.pick_element(nodes);
  log_fault("clock jumps", node);
  node.shift_wall_clock(random_.generate_duration({}, 48h) - 24h);
  if (random_.generate_bool()) co_return;
  // Timeouts expire early, at the node's next periodic check.
  const AbortingFault fault(environment_.history);
  node.advance_monotonic_clock(random_.pick_value<Duration>({1s, 20s, 1h}));
  co_await environment_.controller.sleep_for(1s);
}

Task<> FaultInjector::disturb_client(FaultKind kind) {
  const bool is_writer = random_.generate_bool(0.6);
  ClientProcess& client =
      *random_.pick_element(is_writer ? environment_.writers : environment_.readers);
  // Isolating a host cuts off its writers too, if it has any.
  const bool isolates_host = kind == FaultKind::kIsolateClient && client.get_agent_host();
  const bool may_abort =
      is_writer ||
      (isolates_host && std::ranges::any_of(environment_.writers, [](const auto& writer) {
         return writer->get_agent_host() != nullptr;
       }));
  const AbortingFault fault(environment_.history, may_abort);
  if (kind == FaultKind::kKillClient) {
    log_fault("killed", client.get_node());
    client.restart(random_.pick_value({CrashKind::kProcess, CrashKind::kPowerLoss}));
  } else if (kind == FaultKind::kPauseClient) {
    co_await pause_node(client.get_node());
  } else {
    co_await isolate_client(client);
  }
  // The lease may still expire until the next heartbeat arrives.
  if (is_writer || isolates_host) co_await environment_.controller.sleep_for(1s);
}

Task<> FaultInjector::isolate_client(const ClientProcess& client) {
  std::vector<SimulatedNode*> agents;
  if (client.get_agent_host()) agents = client.get_agent_host()->list_agents();
  for (const SimulatedNode* agent : agents) environment_.simulation.isolate_node(*agent);
  co_await isolate_node(client.get_node());
  for (const SimulatedNode* agent : agents) environment_.simulation.reconnect_node(*agent);
}

// Neither fault justifies an abort.
Task<> FaultInjector::disturb_agent(FaultKind kind) {
  const std::vector<SimulatedNode*> agents = environment_.agent_host.list_agents();
  if (agents.empty()) co_return;
  SimulatedNode& agent = *random_.pick_element(agents);
  if (kind == FaultKind::kPauseAgent) co_return co_await pause_node(agent);
  log_fault("killed", agent);
  environment_.agent_host.kill_agent(agent);
}

Task<> FaultInjector::slow_disk(ClusterNode& node) {
  log_fault("disk is slow", node.get_node());
  DiskOptions& disk = node.get_node().get_disk().get_options();
  disk.max_latency = random_.pick_value<Duration>({50ms, 1s});
  co_await wait_for_fault_duration();
  disk.max_latency = environment_.scenario.disk.max_latency;
}

Task<> FaultInjector::fail_disk_writes(ClusterNode& node) {
  log_fault("disk writes fail", node.get_node());
  const AbortingFault fault(environment_.history);
  node.expect_disk_errors();
  DiskOptions& disk = node.get_node().get_disk().get_options();
  disk.write_failure_probability = random_.pick_value({0.0, 0.1, 1.0});
  disk.sync_failure_probability = random_.pick_value({0.1, 1.0});
  co_await wait_for_fault_duration();
  log_fault("disk writes succeed", node.get_node());
  disk.write_failure_probability = 0;
  disk.sync_failure_probability = 0;
}

Task<> FaultInjector::fail_server_disk(ClusterNode& server) {
  const AbortingFault fault(environment_.history);
  server.expect_disk_errors();
  DiskOptions& disk = server.get_node().get_disk().get_options();
  disk.failure = random_.pick_value({DiskFailure::kReadOnly, DiskFailure::kHung});
  log_fault(disk.failure == DiskFailure::kHung ? "disk hangs" : "disk is read-only",
            server.get_node());
  co_await wait_for_fault_duration();
  log_fault("disk recovers", server.get_node());
  disk.failure = DiskFailure::kNone;
}

Task<> FaultInjector::fill_disks() {
  const AbortingFault fault(environment_.history);
  const SimulatedCluster::NodeList servers = cluster_.list_servers();
  for (ClusterNode* server : servers) {
    if (random_.generate_bool()) continue;
    environment_.has_filled_disks = true;
    log_fault("disk is nearly full", server->get_node());
    server->expect_disk_errors();
    SimulatedDisk& disk = server->get_node().get_disk();
    disk.get_options().capacity_bytes =
        disk.get_used_bytes() + random_.generate_below(8) * kDiskBlockBytes;
  }
  co_await wait_for_fault_duration();
  for (ClusterNode* server : servers) {
    server->get_node().get_disk().get_options().capacity_bytes =
        environment_.scenario.disk.capacity_bytes;
  }
  environment_.controller.log(LogLevel::kInfo, "fault: disks have space");
  // A server measures its free space periodically.
  co_await environment_.controller.sleep_for(2s);
}

Task<> FaultInjector::lose_server_data(FaultKind kind) {
  if (is_server_data_lost_) co_return;
  is_server_data_lost_ = true;
  ClusterNode& server = corrupted_server_ ? *corrupted_server_ : pick_server();
  if (kind == FaultKind::kFlipBits) {
    flip_bits(server);
  } else if (kind == FaultKind::kFailDiskReads) {
    co_await fail_disk_reads(server);
  } else if (kind == FaultKind::kRemoveServer) {
    co_await remove_server(server);
  } else {
    co_await replace_disk(server, kind == FaultKind::kEmptyServerDisk);
  }
  tasks_.spawn(await_server_repair(server));
}

Task<> FaultInjector::replace_disk(ClusterNode& node, bool is_empty) {
  node.crash(CrashKind::kPowerLoss);
  log_fault(is_empty ? "gets an empty disk" : "gets an old disk", node.get_node());
  node.get_node().get_disk().restore_image(is_empty ? DiskImage()
                                                    : old_images_[node.get_node().get_name()]);
  co_await wait_for_fault_duration();
  node.start();
}

Task<> FaultInjector::fail_disk_reads(ClusterNode& server) {
  corrupted_server_ = &server;
  log_fault("disk reads fail", server.get_node());
  server.expect_disk_errors();
  environment_.history.record_unflushed_data_loss();
  DiskOptions& disk = server.get_node().get_disk().get_options();
  disk.read_failure_probability = random_.pick_value({0.1, 1.0});
  co_await wait_for_fault_duration();
  log_fault("disk reads succeed", server.get_node());
  disk.read_failure_probability = 0;
}

void FaultInjector::flip_bits(ClusterNode& server) {
  SimulatedDisk& disk = server.get_node().get_disk();
  const DiskImage image = disk.capture_image();
  if (image.empty()) return;
  corrupted_server_ = &server;
  server.expect_disk_errors();
  environment_.history.record_unflushed_data_loss();
  for (uint64_t count = random_.generate_between(1, 8); count > 0; --count) {
    const auto& [name, contents] = random_.pick_element(image);
    if (contents.empty()) continue;
    // Most bytes of small files are zero padding.
    uint64_t offset = random_.generate_below(contents.size());
    for (int attempt = 0; attempt < 100 && contents[offset] == 0; ++attempt) {
      offset = random_.generate_below(contents.size());
    }
    log_fault(fmt::format("has a flipped bit in {} at offset {}", name, offset), server.get_node());
    disk.flip_bit(name, offset, random_.generate_below(8));
  }
}

Task<> FaultInjector::roll_back_coordinator_disk() {
  if (is_coordinator_data_lost_ || cluster_.list_coordinators().size() == 1) co_return;
  is_coordinator_data_lost_ = true;
  ClusterNode& coordinator = *co_await pick_coordinator();
  co_await replace_disk(coordinator, random_.generate_bool());
  tasks_.spawn(await_coordinator_recovery(coordinator));
}

Task<> FaultInjector::await_server_repair(ClusterNode& server) {
  // Until a restarted server has registered, or a silent one is suspected, the leader counts the
  // replicas that it reported before the loss.
  co_await administrator_.wait_until_ready(server);
  if (server.is_retired()) {
    co_await administrator_.wait_until_healthy();
  } else {
    co_await administrator_.wait_until_replicated();
  }
  environment_.controller.log(LogLevel::kInfo, "the lost replicas are rebuilt");
  is_server_data_lost_ = false;
}

Task<> FaultInjector::await_coordinator_recovery(ClusterNode& coordinator) {
  co_await administrator_.wait_until_ready(coordinator);
  is_coordinator_data_lost_ = false;
}

ClusterNode& FaultInjector::pick_server() {
  const SimulatedCluster::NodeList servers = cluster_.list_servers();
  return *random_.pick_element(servers);
}

Task<ClusterNode*> FaultInjector::pick_coordinator() {
  if (random_.generate_bool(0.4)) {
    if (ClusterNode* leader = co_await administrator_.find_leader()) co_return leader;
  }
  const SimulatedCluster::NodeList coordinators = cluster_.list_coordinators();
  co_return random_.pick_element(coordinators);
}

ClusterNode& FaultInjector::pick_cluster_node() {
  const SimulatedCluster::NodeList nodes = cluster_.list_nodes();
  return *random_.pick_element(nodes);
}

std::vector<SimulatedNode*> FaultInjector::list_all_nodes() const {
  std::vector<SimulatedNode*> nodes;
  for (const auto& node : environment_.simulation.get_nodes()) {
    if (node.get() != &environment_.controller) nodes.push_back(node.get());
  }
  return nodes;
}

Task<> FaultInjector::wait_for_fault_duration() {
  const Duration max_duration = random_.generate_bool(0.25) ? 20ms : options_.max_duration;
  co_await environment_.controller.sleep_for(random_.generate_duration({}, max_duration));
}

void FaultInjector::log_fault(std::string_view description, const SimulatedNode& node) const {
  environment_.controller.log(LogLevel::kInfo, "fault: {} {}", node.get_name(), description);
}

}  // namespace epochstore::simulation
