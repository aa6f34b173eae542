#include "simulator/log_restore_phase.h"

#include <set>

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCallTimeout = 5s;

using DiskImages = std::map<uint32_t, DiskImage>;  // By node index.

DiskImages capture_images(const SimulatedCluster::NodeList& nodes) {
  DiskImages images;
  for (const ClusterNode* node : nodes) {
    images[node->get_index()] = node->get_node().get_disk().capture_image();
  }
  return images;
}

// Whether the witnesses tolerate an old disk, and will do so as long as no server is drained.
Task<bool> has_redundant_witnesses(TestEnvironment& environment) {
  wire::Message request;
  request.mutable_get_cluster_map();
  const Response response = co_await environment.administrator.call_leader(std::move(request));
  if (!response.is_ok()) co_return false;
  const wire::ClusterMap& map = response->message.cluster_map();
  co_return map.witnesses().servers_size() >= 6 &&
      environment.scenario.cluster.settings.rebuild_delay > 1min &&
      std::ranges::all_of(map.servers(), [](const wire::ServerEntry& server) {
        return server.state() == wire::ServerEntry::ACTIVE;
      });
}

}  // namespace

Task<Response> call_leader_once(TestEnvironment& environment, wire::Message request) {
  LeaderChannel channel(environment.controller, environment.scenario.cluster);
  if (request.has_create_container()) {  // A retry after a leader change gets the first answer.
    wire::CallIdentity& call = *request.mutable_call();
    call.set_caller(environment.random.generate() | 1);
    call.set_sequence(1);
    call.set_first_pending_sequence(1);
    call.mutable_position();
  }
  Completion<Response> completion;
  channel.call(std::move(request), std::nullopt, completion.make_callback());
  const auto timer =
      environment.controller.start_timer(kCallTimeout, [complete = completion.make_callback()] {
        complete(Status(ErrorCode::kTimeout, "the leader did not answer"));
      });
  Response response = co_await completion;
  co_await environment.controller.sleep_for({});  // Leaves the channel's callback.
  if (response.is_ok() && response->message.has_call_forgotten()) {
    co_return Status(ErrorCode::kTimeout, "the outcome is unknown");
  }
  co_return response;
}

Task<> change_servers(TestEnvironment& environment, bool may_drain) {
  Random& random = environment.random;
  const SimulatedCluster::NodeList servers = environment.cluster.list_servers();
  const double crash_probability = random.pick_value({0.15, 0.4, 0.7});
  for (ClusterNode* server : servers) {
    if (random.generate_bool(crash_probability)) {
      server->crash(CrashKind::kPowerLoss);
    } else {
      server->start();
    }
  }
  if (!may_drain || random.generate_bool()) co_return;
  wire::Message request;
  request.mutable_set_server_state()->add_servers(random.pick_element(servers)->get_index());
  request.mutable_set_server_state()->set_state(wire::ServerEntry::DRAINING);
  std::ignore = co_await call_leader_once(environment, std::move(request));
}

Task<Status> restore_log_from_backup(TestEnvironment& environment) {
  Random& random = environment.random;
  const SimulatedCluster::NodeList servers = environment.cluster.list_servers();
  const SimulatedCluster::NodeList coordinators = environment.cluster.list_coordinators();
  const bool uses_old_disk = co_await has_redundant_witnesses(environment);
  const DiskImages old_disks = capture_images(servers);
  DiskImages backup = capture_images(coordinators);
  std::set<std::string> confirmed_names;
  for (uint64_t round = random.generate_between(1, 4); round > 0; --round) {
    co_await change_servers(environment, /*may_drain=*/!uses_old_disk);
    for (int step = 0; step < 2; ++step) {
      if (random.generate_bool(0.2)) backup = capture_images(coordinators);
      co_await environment.controller.sleep_for(random.generate_duration({}, 2s));
    }
    wire::Message request;
    request.mutable_create_container()->set_name(fmt::format("round-{}", round));
    if ((co_await call_leader_once(environment, request)).is_ok()) {
      confirmed_names.insert(request.create_container().name());
    }
  }

  // The servers that were down are the likeliest to accept the backup.
  SimulatedCluster::NodeList starting_nodes = coordinators;
  for (ClusterNode* server : servers) {
    if (!server->get_node().is_alive() || random.generate_bool(0.15)) {
      starting_nodes.push_back(server);
    }
  }
  for (ClusterNode* node : environment.cluster.list_nodes()) node->crash(CrashKind::kPowerLoss);
  for (const ClusterNode* node : coordinators) {
    node->get_node().get_disk().restore_image(backup.at(node->get_index()));
  }
  if (uses_old_disk) {
    ClusterNode* server = starting_nodes.emplace_back(random.pick_element(servers));
    server->get_node().get_disk().restore_image(old_disks.at(server->get_index()));
    environment.count_event("restored_logs_with_an_old_disk");
  }
  for (ClusterNode* node : starting_nodes) node->start();
  co_await environment.controller.sleep_for(kCallTimeout);

  wire::Message request;
  request.mutable_list_containers();
  const Response response = co_await call_leader_once(environment, std::move(request));
  environment.count_event(response.is_ok() ? "served_restored_logs" : "unserved_restored_logs");
  if (!response.is_ok()) co_return Status();
  for (const wire::ContainerInfo& container : response->message.container_list().containers()) {
    confirmed_names.erase(container.name());
  }
  if (confirmed_names.empty()) co_return Status();
  co_return make_error(ErrorCode::kNotFound, "the restored log serves without container {}",
                       *confirmed_names.begin());
}

}  // namespace epochstore::simulation
