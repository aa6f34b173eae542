#pragma once

#include "coordinator/coordinator.h"
#include "coordinator/test_server.h"
#include "protocol/rpc/leader_channel.h"

namespace epochstore::coordinator {

// Three coordinators and TestServers in the simulated runtime, with container 1. Durations in the
// tests are simulated time.
class ClusterTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kCoordinatorCount = 3;

  void start_cluster(uint32_t server_count, uint32_t group_count, uint32_t domain_count = 1000) {
    cluster_ = make_cluster(server_count, group_count, domain_count);
    cluster_.settings.rebuild_delay = std::chrono::seconds(60);
    cluster_.settings.log_snapshot_entry_count = 8;
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) {
      cluster_.coordinator_addresses.push_back(fmt::format("coordinator-{}", index));
      nodes_.push_back(&simulation_.add_node(cluster_.coordinator_addresses.back()));
    }
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) start_coordinator(index);
    while (servers_.size() < server_count) start_server();
    client_ = connect_client({});
    if (!creation_fields_.empty()) get_map();  // A new layout needs a formatted cluster.
    const Response response =
        call_leader(parse_text("create_container <name: 'ocean' {}>", creation_fields_));
    ASSERT_THAT(response, is_ok());
    layout_ = decode_layout(response->message.container_info().layout());
    wait_until_settled();
  }

  void start_coordinator(uint32_t index) {
    simulation::SimulatedNode& node = *nodes_[index];
    if (!node.is_alive()) node.restart();
    coordinators_[index] = *simulation_.run_task(Coordinator::start(
        node, node.get_disk(), {cluster_, index, cluster_.coordinator_addresses[index]}));
  }

  void stop_coordinator(uint32_t index) {
    nodes_[index]->crash(simulation::CrashKind::kPowerLoss);
    coordinators_[index].reset();
  }

  void start_server() {
    const auto id = static_cast<uint32_t>(servers_.size());
    servers_.push_back(std::make_unique<TestServer>(
        simulation_.add_node(fmt::format("server-{}", id)), cluster_, id, servers_));
  }

  std::unique_ptr<LeaderChannel> connect_client(const Principal& principal) {
    const std::string name = fmt::format("client-{}", simulation_.get_nodes().size());
    return std::make_unique<LeaderChannel>(simulation_.add_node(name, principal), cluster_);
  }

  static Completion<Response> start_call(LeaderChannel& client, wire::Message request) {
    Completion<Response> completion;
    client.call(std::move(request), {}, completion.make_callback());
    return completion;
  }

  Response call_leader(wire::Message request) {
    return simulation_.run_task(start_call(*client_, std::move(request)));
  }

  void expect_success(wire::Message request) {
    EXPECT_THAT(call_leader(std::move(request)), is_ok());
  }

  std::unique_ptr<Channel> connect_coordinator(uint32_t index) {
    return std::make_unique<Channel>(
        operator_node_, operator_node_.get_network().connect(cluster_.coordinator_addresses[index]),
        cluster_.settings, Channel::Handlers{});
  }

  static Completion<Response> start_call(Channel& channel, wire::Message request) {
    Completion<Response> completion;
    channel.call(std::move(request), {}, completion.make_callback());
    return completion;
  }

  Response call_coordinator(Channel& channel, wire::Message request) {
    return simulation_.run_task(start_call(channel, std::move(request)));
  }

  uint32_t find_leader() {
    for (uint32_t index = 0;; index = (index + 1) % kCoordinatorCount) {
      if (!coordinators_[index]) continue;
      const Response response =
          call_coordinator(*connect_coordinator(index), parse_text("get_node_status <>"));
      if (response->message.node_status().is_leader()) return index;
    }
  }

  wire::ClusterMap get_map() {
    return call_leader(parse_text("get_cluster_map <>"))->message.cluster_map();
  }

  wire::ClusterStatus get_cluster_status() {
    return call_leader(parse_text("get_cluster_status <>"))->message.cluster_status();
  }

  // Waits until no group has been degraded or moving for two seconds.
  void wait_until_settled() {
    int settled_count = 0;
    for (int attempt = 0; attempt < 1000 && settled_count < 10; ++attempt) {
      simulation_.run_for(std::chrono::milliseconds(200));
      const wire::ClusterStatus status = get_cluster_status();
      const bool is_settled = status.degraded_group_count() + status.moving_group_count() == 0;
      settled_count = is_settled ? settled_count + 1 : 0;
    }
    ASSERT_EQ(settled_count, 10) << get_cluster_status().DebugString();
  }

  // Joins the epoch with one rank, and gives one batch per group to each running member.
  Batches write_epoch(EpochNumber epoch) {
    expect_success(make_join(epoch));
    const wire::ClusterMap map = get_map();
    Batches written;
    for (uint32_t group = layout_.first_group; group < layout_.get_end_group(); ++group) {
      const uint64_t batch = *written.insert(epoch << 32 | group).first;
      for (const wire::Member& member : map.groups(group).members()) {
        TestServer& server = *servers_[member.server()];
        if (server.get_node().is_alive()) server.batches[{epoch, group}] = {batch};
      }
    }
    return written;
  }

  wire::EpochInfo get_epoch(EpochNumber epoch, bool wait_for_decision = false) {
    return call_leader(parse_text("get_epoch <container: 1 epoch: {} wait_for_decision: {}>", epoch,
                                  wait_for_decision))
        ->message.epoch_info();
  }

  wire::EpochInfo finish_and_wait(EpochNumber epoch, const Batches& batches) {
    expect_success(make_finish(epoch, 0, batches));
    return get_epoch(epoch, true);
  }

  // Returns min_copy_count, which is 0 after an abort.
  uint32_t commit_epoch(EpochNumber epoch) {
    return finish_and_wait(epoch, write_epoch(epoch)).min_copy_count();
  }

  Time get_time() const { return operator_node_.get_time(); }
  double sum_metric(const std::string& name) const { return simulation_.sum_metrics()[name]; }

  simulation::Simulation simulation_{1};
  simulation::SimulatedNode& operator_node_ = simulation_.add_node("operator");
  ClusterDefinition cluster_;
  std::string creation_fields_;  // Further ones of container 1's CreateContainerRequest.
  GroupLayout layout_{0, 0};     // Of container 1.
  std::vector<simulation::SimulatedNode*> nodes_;
  std::unique_ptr<Coordinator> coordinators_[kCoordinatorCount];
  TestServer::Servers servers_;
  std::unique_ptr<LeaderChannel> client_;
};

}  // namespace epochstore::coordinator
