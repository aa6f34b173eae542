#pragma once

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "client/client_core.h"
#include "coordinator/coordinator.h"
#include "protocol/rpc/leader_channel.h"
#include "server/server.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::client {

using namespace std::chrono_literals;
using simulation::SimulatedNode;

inline constexpr size_t kWriteBufferBytes = size_t{256} << 10;
inline constexpr size_t kArrayBytes = size_t{8} << 20;
// Compressed, the constant test data would fill no buffer, link or disk.
inline const ArraySpec kSpec{.data_type = DataType::kUint8,
                             .shape = {kArrayBytes},
                             .chunk_shape = {64 << 10},
                             .compression = false};
inline const Selection kEverything = Hyperslab{{0}, {kArrayBytes}};

// One client core and production nodes in the simulator.
class ClientFaultsTest : public testing::Test {
 protected:
  void start_cluster(uint32_t server_count, Duration unreachable_timeout = 5min,
                     uint32_t group_count = 16) {
    cluster_.coordinator_addresses = {"coordinator:1"};
    cluster_.group_count = group_count;
    for (uint32_t index = 0; index < server_count; ++index) {
      const SimulatedNode& node =
          *server_nodes_.emplace_back(&simulation_.add_node(fmt::format("server-{}", index)));
      cluster_.initial_servers.push_back(
          {node.get_name() + ":1", fmt::format("server-{}", index / servers_per_domain_)});
    }
    start_coordinator();
    servers_.resize(server_count);
    for (uint32_t index = 0; index < server_count; ++index) start_server(index);
    simulation_.run_for(3s);
    core_.emplace(client_node_, cluster_, CoreOptions{kWriteBufferBytes, unreachable_timeout});
    container_ = *run(core_->create_container("test", container_options_));
    if (container_options_.code) simulation_.run_for(1s);  // The servers learn of its layout.
  }

  void restart_coordinator() {
    coordinator_node_.crash(simulation::CrashKind::kPowerLoss);
    coordinator_.reset();
    coordinator_node_.restart();
    start_coordinator();
  }

  void start_coordinator() {
    coordinator_ = *run(coordinator::Coordinator::start(
        coordinator_node_, coordinator_node_.get_disk(), {cluster_, 0, "coordinator:1"}));
  }

  void restart_server_on_empty_disk(uint32_t index) {
    SimulatedNode& node = *server_nodes_[index];
    node.crash(simulation::CrashKind::kPowerLoss);
    servers_[index].reset();
    node.get_disk().restore_image({});
    node.restart();
    start_server(index);
  }

  void start_server(uint32_t index) {
    SimulatedNode& node = *server_nodes_[index];
    servers_[index] = *run(server::Server::start(
        node, node.get_disk(), {cluster_, ServerId(index), node.get_name() + ":1"}));
  }

  template <typename T>
  T run(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  std::unique_ptr<RankWriter> open_epoch(EpochNumber epoch) {
    return *run(container_->open_epoch(epoch, {"run"}));
  }

  Status write_array(RankWriter& writer) {
    const std::string bytes(kArrayBytes, static_cast<char>(writer.get_epoch()));
    const auto array = run(writer.require_array("array", kSpec));
    RETURN_IF_ERROR(array);
    return run(writer.write(**array, kEverything, {bytes.data(), bytes.size()}));
  }

  Result<CommitResult> commit_array(EpochNumber epoch) {
    const auto writer = open_epoch(epoch);
    RETURN_IF_ERROR(write_array(*writer));
    return run(writer->commit());
  }

  Status verify_array() {
    const auto snapshot = *run(container_->acquire_snapshot({}));
    const auto array = run(snapshot->open_array("array"));
    RETURN_IF_ERROR(array);
    std::string bytes(kArrayBytes, '\0');
    RETURN_IF_ERROR(run(snapshot->read(*array, kEverything, {bytes.data(), bytes.size()})));
    EXPECT_TRUE(bytes == std::string(kArrayBytes, static_cast<char>(snapshot->get_epoch())));
    return run(snapshot->list_objects({})).status();
  }

  wire::Message call_leader(const std::string& text) {
    wire::Message request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
    LeaderChannel channel(coordinator_node_, cluster_);
    Completion<Response> completion;
    channel.call(std::move(request), {}, completion.make_callback());
    return simulation_.run_task(std::move(completion))->message;
  }

  wire::GroupEntry get_group() { return call_leader("get_cluster_map <>").cluster_map().groups(0); }

  // Unlike a pause, this leaves the server unsuspected by the coordinator.
  void disconnect_from_client(const SimulatedNode& node) {
    simulation_.get_network().block_link(node.get_host(), client_node_.get_host());
  }

  template <typename Function>
  Duration measure_duration(Function function) {
    const Time start_time = client_node_.get_time();
    function();
    return client_node_.get_time() - start_time;
  }

  double get_counter(std::string_view name) { return client_node_.get_metrics().get_series(name); }

  simulation::Simulation simulation_{1};
  ClusterDefinition cluster_;
  uint32_t servers_per_domain_ = 1;
  ContainerOptions container_options_;
  SimulatedNode& coordinator_node_ = simulation_.add_node("coordinator");
  SimulatedNode& client_node_ = simulation_.add_node("client");
  std::vector<SimulatedNode*> server_nodes_;
  std::unique_ptr<coordinator::Coordinator> coordinator_;
  std::vector<std::unique_ptr<server::Server>> servers_;
  std::optional<ClientCore> core_;
  std::optional<ContainerClient> container_;
};

}  // namespace epochstore::client
