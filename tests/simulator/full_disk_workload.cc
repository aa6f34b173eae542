#include "simulator/full_disk_workload.h"

#include "simulator/final_checks.h"

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;
using client::ContainerClient;

constexpr int kCheckpointKeyCount = 16;
constexpr size_t kValueBytes = size_t{32} << 10;
constexpr uint64_t kFreeBytes = uint64_t{3} << 20;
constexpr uint64_t kMaxManifestBytes = uint64_t{128} << 10;
// Servers measure their free space, and free a released epoch, within this time.
constexpr Duration kSettlingTime = 3s;

Task<> set_free_bytes(TestEnvironment& environment, uint64_t byte_count) {
  for (const ClusterNode* server : environment.cluster.list_servers()) {
    SimulatedDisk& disk = server->get_node().get_disk();
    disk.get_options().capacity_bytes = disk.get_used_bytes() + byte_count;
  }
  co_await environment.controller.sleep_for(kSettlingTime);
}

// A `key_count` of 0 deletes the object.
Task<Status> commit_values(const ContainerClient& container, int key_count) {
  const auto epoch = co_await container.get_next_epoch();
  CO_RETURN_IF_ERROR(epoch);
  const auto writer = co_await container.open_epoch(*epoch, {.run_id = "run", .independent = true});
  CO_RETURN_IF_ERROR(writer);
  if (key_count == 0) CO_RETURN_IF_ERROR(co_await (*writer)->delete_object("state"));
  std::string value(kValueBytes, '\0');  // Incompressible, so that it takes its full size.
  for (Random random(1); char& byte : value) byte = static_cast<char>(random.generate());
  for (int index = 0; index < key_count; ++index) {
    const auto object = co_await (*writer)->require_key_value("state");
    CO_RETURN_IF_ERROR(object);
    const std::string key = std::to_string(index);
    CO_RETURN_IF_ERROR(co_await (*writer)->put(**object, key, value));
  }
  co_return get_status(co_await (*writer)->commit());
}

Task<> hold_snapshots(
    SimulatedNode& node,
    [[maybe_unused]] std::vector<std::shared_ptr<client::SnapshotReader>> snapshots) {
  co_await node.sleep_for(24h);
}

// A reader pins each checkpoint until some are refused, and is then killed.
Task<Status> leak_pins(TestEnvironment& environment, const ContainerClient& container) {
  constexpr int kRefusalCount = 3;
  const auto interval = environment.random.pick_value<Duration>({0s, kSettlingTime});
  ClientProcess& reader = *environment.readers.front();
  const auto opened = co_await reader.open_container({container.get_id(), container.get_name()});
  CO_RETURN_IF_ERROR(opened);
  std::vector<std::shared_ptr<client::SnapshotReader>> snapshots;
  for (int refusal_count = 0; refusal_count < kRefusalCount;) {
    CO_RETURN_IF_ERROR(co_await commit_values(container, kCheckpointKeyCount));
    const auto snapshot = co_await opened->acquire_snapshot({});
    if (snapshot.status().code() == ErrorCode::kNoSpace) {
      ++refusal_count;
    } else {
      CO_RETURN_IF_ERROR(snapshot);
      snapshots.push_back(*snapshot);
    }
    co_await environment.controller.sleep_for(interval);
  }
  reader.spawn(hold_snapshots(reader.get_node(), std::move(snapshots)));
  reader.restart(CrashKind::kProcess);
  co_return Status();
}

// A server misses one commit, and cannot fetch it. It must not let the batches of the later
// checkpoints, which it cannot install, fill its disk.
Task<Status> commit_past_lagging_server(TestEnvironment& environment,
                                        const ContainerClient& container) {
  constexpr int kLaterCheckpointCount = 8;
  SimulatedNetwork& network = environment.simulation.get_network();
  const SimulatedCluster::NodeList servers = environment.cluster.list_servers();
  const Host& host = environment.random.pick_element(servers)->get_node().get_host();
  for (const auto& node : environment.simulation.get_nodes())
    network.block_link(node->get_host(), host);
  CO_RETURN_IF_ERROR(co_await commit_values(container, kCheckpointKeyCount));
  network.unblock_all_links();
  for (const ClusterNode* peer : servers) network.block_link(peer->get_node().get_host(), host);
  co_await environment.controller.sleep_for(kSettlingTime);
  for (int count = 0; count < kLaterCheckpointCount; ++count) {
    CO_RETURN_IF_ERROR(co_await commit_values(container, kCheckpointKeyCount));
  }
  network.unblock_all_links();
  co_await environment.administrator.wait_until_healthy();
  co_return Status();
}

}  // namespace

Task<Status> run_full_disk_workload(TestEnvironment& environment) {
  const ContainerOptions& options = environment.scenario.workload.container;
  const auto container = co_await environment.writers.front()->get_core().create_container(
      "full", {.retain_count = 1, .replication = options.replication, .code = options.code});
  CO_RETURN_IF_ERROR(container);
  co_await set_free_bytes(environment, kFreeBytes);
  CO_RETURN_IF_ERROR(co_await leak_pins(environment, *container));
  const auto reopened =
      co_await environment.readers.front()->open_container({container->get_id(), "full"});
  CO_RETURN_IF_ERROR(reopened);
  CO_RETURN_IF_ERROR(co_await reopened->acquire_snapshot({}));

  // Freed segments must have been deleted, or they would make room.
  co_await environment.controller.sleep_for(std::chrono::seconds(3) + 2 * kSettlingTime);
  co_await set_free_bytes(environment, 0);
  CO_RETURN_IF_ERROR(co_await commit_values(*container, 0));
  co_await wait_for_freed_space(environment, kMaxManifestBytes);
  co_await set_free_bytes(environment, kFreeBytes);
  environment.count_event("full_disk_workloads");
  CO_RETURN_IF_ERROR(co_await commit_values(*container, kCheckpointKeyCount));
  co_await environment.administrator.wait_until_healthy();
  co_return co_await commit_past_lagging_server(environment, *container);
}

}  // namespace epochstore::simulation
