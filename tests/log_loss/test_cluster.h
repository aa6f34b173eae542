#pragma once

#include <gmock/gmock.h>

#include "client/client_core.h"
#include "coordinator/coordinator.h"
#include "coordinator/log_restore/log_installer.h"
#include "coordinator/log_restore/log_rebuild.h"
#include "protocol/rpc/leader_channel.h"
#include "server/server.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::log_loss {

using namespace std::chrono_literals;

// Production nodes in simulated time, whose disks a test can copy and replace. Each operation uses
// a new client, which remembers nothing of earlier epochs.
class TestCluster {
 public:
  static constexpr uint32_t kCoordinatorCount = 3;
  static constexpr uint64_t kChunkCount = 24;
  static constexpr uint64_t kChunkBytes = 512;
  using Images = std::array<simulation::DiskImage, kCoordinatorCount>;

  explicit TestCluster(uint32_t server_count = 3, uint64_t seed = 1, uint32_t group_count = 8,
                       uint32_t domain_count = 1000)
      : simulation(seed), servers_(server_count) {
    definition.group_count = group_count;
    definition.settings.log_snapshot_entry_count = 16;
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) {
      coordinator_nodes.push_back(&simulation.add_node(fmt::format("coordinator-{}:1", index)));
      definition.coordinator_addresses.push_back(coordinator_nodes.back()->get_name());
    }
    for (uint32_t index = 0; index < server_count; ++index) {
      server_nodes.push_back(&simulation.add_node(fmt::format("server-{}:1", index)));
      definition.initial_servers.push_back(
          {server_nodes.back()->get_name(), fmt::format("rack{}", index % domain_count)});
    }
    start_nodes();
  }

  void start_server(uint32_t index) {
    simulation::SimulatedNode& node = *server_nodes[index];
    if (servers_[index]) return;
    if (!node.is_alive()) node.restart();
    servers_[index] = *simulation.run_task(server::Server::start(
        node, node.get_disk(),
        {.cluster = definition, .id = ServerId(index), .listen_address = node.get_name()}));
  }

  void start_coordinator(uint32_t index) {
    simulation::SimulatedNode& node = *coordinator_nodes[index];
    if (coordinators_[index]) return;
    if (!node.is_alive()) node.restart();
    coordinators_[index] = *simulation.run_task(coordinator::Coordinator::start(
        node, node.get_disk(),
        {.cluster = definition, .index = index, .listen_address = node.get_name()}));
  }

  void start_coordinators() {
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) start_coordinator(index);
    simulation.run_for(3s);
  }

  void start_nodes() {
    for (uint32_t index = 0; index < servers_.size(); ++index) start_server(index);
    start_coordinators();
  }

  // Stopping a node is a power loss.
  void stop_server(uint32_t index) {
    server_nodes[index]->crash(simulation::CrashKind::kPowerLoss);
    servers_[index].reset();
  }

  void stop_coordinator(uint32_t index) {
    coordinator_nodes[index]->crash(simulation::CrashKind::kPowerLoss);
    coordinators_[index].reset();
  }

  void stop_servers() {
    for (uint32_t index = 0; index < servers_.size(); ++index) stop_server(index);
  }

  Images copy_logs() const {
    Images images;
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) {
      images[index] = coordinator_nodes[index]->get_disk().capture_image();
    }
    return images;
  }

  // Stops the coordinators, and returns what their disks held.
  Images replace_logs(const Images& images) {
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) stop_coordinator(index);
    Images previous_images = copy_logs();
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) {
      coordinator_nodes[index]->get_disk().restore_image(images[index]);
    }
    return previous_images;
  }

  Response call_node(const simulation::SimulatedNode& node, wire::Message request,
                     const Principal& principal = {}) {
    Runtime& caller = simulation.add_node("caller", principal);
    Channel channel(caller, caller.get_network().connect(node.get_name()), definition.settings, {});
    Completion<Response> completion;
    channel.call(std::move(request), {}, completion.make_callback());
    return simulation.run_task(std::move(completion));
  }

  Response call_leader(wire::Message request, const Principal& principal = {}) {
    LeaderChannel channel(simulation.add_node("caller", principal), definition);
    Completion<Response> completion;
    channel.call(std::move(request), 10s, completion.make_callback());
    return simulation.run_task(std::move(completion));
  }

  // Returns "kind: cause" of each of the node's problems.
  std::string describe_problems(const simulation::SimulatedNode& node) {
    wire::Message request;
    request.mutable_get_node_status();
    const Response response = call_node(node, request);
    std::string text;
    for (const wire::Problem& problem : response->message.node_status().problems()) {
      text += fmt::format("{}: {}\n", problem.kind(), problem.cause());
    }
    return text;
  }

  // Counts the decisions, whether or not they are published.
  double count_commits() const {
    double count = 0;
    for (auto* node : coordinator_nodes)
      count += node->get_metrics().get_series("committed_epochs_total");
    return count;
  }

  Status create_container(const std::string& name) {
    return simulation.run_task(make_client()->create_container(name)).status();
  }

  // Fills the chunks from `first_chunk` on with the epoch's number.
  Status commit_epoch(EpochNumber epoch, uint64_t first_chunk = 0,
                      uint64_t chunk_count = kChunkCount) {
    RETURN_IF_ERROR(
        simulation.run_task(write_epoch(*make_client(), epoch, first_chunk, chunk_count)));
    std::string contents = expected_contents.empty() ? std::string(kChunkCount * kChunkBytes, '\0')
                                                     : expected_contents.rbegin()->second;
    expected_contents[epoch] =
        contents.replace(first_chunk * kChunkBytes, chunk_count * kChunkBytes,
                         chunk_count * kChunkBytes, static_cast<char>(epoch));
    return {};
  }

  // Returns "epoch N" if the snapshot has exactly that epoch's contents, or else an error.
  std::string check_snapshot(const SnapshotOptions& options = {}) {
    const Result<EpochNumber> epoch = simulation.run_task(read_snapshot(*make_client(), options));
    return epoch.is_ok() ? fmt::format("epoch {}", *epoch) : epoch.status().to_string();
  }

  Status name_snapshot(const std::string& name) {
    const auto client = make_client();
    const auto container = simulation.run_task(client->open_container("ocean"));
    RETURN_IF_ERROR(container);
    return simulation.run_task(container->create_named_snapshot(name, {})).status();
  }

  // From the servers that run.
  Result<std::vector<wire::Inventory>> fetch_inventories() {
    std::vector<wire::Inventory> inventories;
    wire::Message request;
    request.mutable_get_inventory();
    for (uint32_t index = 0; index < servers_.size(); ++index) {
      if (!servers_[index]) continue;
      wire::Inventory& inventory =
          inventories.emplace_back(call_node(*server_nodes[index], request)->message.inventory());
      while (inventory.next_page_container() != 0) {
        const Response page =
            call_node(*server_nodes[index], coordinator::make_next_page_request(inventory));
        RETURN_IF_ERROR(coordinator::append_inventory_page(page->message.inventory(), inventory));
      }
    }
    return inventories;
  }

  Result<coordinator::RebuiltLog> rebuild_from(const std::vector<wire::Inventory>& inventories,
                                               const coordinator::ConfirmedCommits& commits = {}) {
    std::vector<wire::ServerEntry> entries(servers_.size());
    for (uint32_t index = 0; index < servers_.size(); ++index) {
      entries[index].set_address(definition.initial_servers[index].address);
      entries[index].set_failure_domain(definition.initial_servers[index].failure_domain);
    }
    return coordinator::rebuild_log(inventories, entries, commits,
                                    client_node_.generate_random() | 1);
  }

  Result<coordinator::RebuiltLog> rebuild_log(const coordinator::ConfirmedCommits& commits = {}) {
    const Result<std::vector<wire::Inventory>> inventories = fetch_inventories();
    RETURN_IF_ERROR(inventories);
    return rebuild_from(*inventories, commits);
  }

  Status install_log(const coordinator::RebuiltLog& log) {
    for (const wire::InstallLogRequest& part : coordinator::split_snapshot(
             log.snapshot.SerializeAsString(), log.log_index, /*part_bytes=*/200)) {
      wire::Message request;
      *request.mutable_install_log() = part;
      RETURN_IF_ERROR(call_node(*coordinator_nodes[0], request));
    }
    simulation.run_for(3s);
    return {};
  }

  std::unique_ptr<client::ClientCore> make_client() {
    client::CoreOptions options;
    options.unreachable_timeout = 10s;
    return std::make_unique<client::ClientCore>(client_node_, definition, options);
  }

  static Task<Status> write_epoch(client::ClientCore& client, EpochNumber epoch,
                                  uint64_t first_chunk, uint64_t chunk_count,
                                  std::string container_name = "ocean") {
    const auto container = co_await client.open_container(container_name);
    CO_RETURN_IF_ERROR(container);
    const EpochOptions options{.run_id = "run", .overwrite = true};
    const auto writer = co_await container->open_epoch(epoch, options);
    CO_RETURN_IF_ERROR(writer);
    const ArraySpec spec{.data_type = DataType::kUint8,
                         .shape = {kChunkCount * kChunkBytes},
                         .chunk_shape = {kChunkBytes},
                         .compression = false};
    const auto array = co_await (*writer)->require_array("temperature", spec);
    CO_RETURN_IF_ERROR(array);
    const std::string bytes(chunk_count * kChunkBytes, static_cast<char>(epoch));
    const Selection selection = Hyperslab{{first_chunk * kChunkBytes}, {bytes.size()}};
    const MemoryView source{bytes.data(), bytes.size()};
    CO_RETURN_IF_ERROR(co_await (*writer)->write(**array, selection, source));
    co_return (co_await (*writer)->commit()).status();
  }

  simulation::Simulation simulation;
  ClusterDefinition definition;
  std::vector<simulation::SimulatedNode*> coordinator_nodes;
  std::vector<simulation::SimulatedNode*> server_nodes;
  std::map<EpochNumber, std::string> expected_contents;  // Of the container "ocean".

 private:
  Task<Result<EpochNumber>> read_snapshot(client::ClientCore& client, SnapshotOptions options) {
    const auto container = co_await client.open_container("ocean");
    CO_RETURN_IF_ERROR(container);
    const auto snapshot = co_await container->acquire_snapshot(options);
    CO_RETURN_IF_ERROR(snapshot);
    const auto array = co_await (*snapshot)->open_array("temperature");
    CO_RETURN_IF_ERROR(array);
    std::string bytes(kChunkCount * kChunkBytes, '?');
    const Selection selection = Hyperslab{{0}, {bytes.size()}};
    const MutableMemoryView target{bytes.data(), bytes.size()};
    CO_RETURN_IF_ERROR(co_await (*snapshot)->read(*array, selection, target));
    const EpochNumber epoch = (*snapshot)->get_epoch();
    EXPECT_TRUE(bytes == expected_contents[epoch]) << "epoch " << epoch << " has wrong contents";
    CO_RETURN_IF_ERROR(co_await (*snapshot)->release());
    co_return epoch;
  }

  simulation::SimulatedNode& client_node_ = simulation.add_node("client");
  std::array<std::unique_ptr<coordinator::Coordinator>, kCoordinatorCount> coordinators_;
  std::vector<std::unique_ptr<server::Server>> servers_;
};

}  // namespace epochstore::log_loss
