// Faults during `coordinator resize` and `coordinator replace`.
#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"

namespace epochstore::log_loss {
namespace {

using coordinator::parse_text;
using simulation::SimulatedNode;
using Nodes = std::vector<SimulatedNode*>;

// The servers and the clients keep the original config.
class RosterTest : public testing::Test, public TestCluster {
 protected:
  RosterTest() {
    EXPECT_EQ(create_container("ocean").to_string(), "ok");
    EXPECT_EQ(commit_epoch(1).to_string(), "ok");
    simulation.run_for(2s);
  }

  void crash_coordinator(uint32_t index) {
    if (index < kCoordinatorCount) stop_coordinator(index);
    coordinator_nodes[index]->crash(simulation::CrashKind::kPowerLoss);
    processes_.erase(coordinator_nodes[index]);
  }

  void start_process(SimulatedNode& node, uint32_t index) {
    if (!node.is_alive()) node.restart();
    options_.index = index;
    options_.listen_address = node.get_name();
    processes_[&node] =
        *simulation.run_task(coordinator::Coordinator::start(node, node.get_disk(), options_));
  }

  void restart_with_new_config(uint32_t index) {
    crash_coordinator(index);
    start_process(*coordinator_nodes[index], index);
  }

  // Like the command, it changes only the config.
  void request_five_coordinators() {
    options_.resize_count = 1;
    options_.generations = {0, 0, 0, 1, 1};
    for (const uint32_t index : {3, 4}) {
      coordinator_nodes.push_back(&simulation.add_node(fmt::format("coordinator-{}:1", index)));
      options_.cluster.coordinator_addresses.push_back(coordinator_nodes.back()->get_name());
    }
  }

  void start_added_coordinators() {
    for (const uint32_t index : {3, 4}) restart_with_new_config(index);
    simulation.run_for(3s);
  }

  void announce_removal() {
    const wire::Message request =
        parse_text("replace_coordinators <coordinator_count: 3 resize_count: 2>");
    ASSERT_TRUE(call_node(*coordinator_nodes[0], request).is_ok());
  }

  void block_links(const Nodes& nodes, const Nodes& other_nodes) {
    for (const SimulatedNode* node : nodes) {
      for (const SimulatedNode* other : other_nodes) {
        simulation.get_network().block_link(node->get_host(), other->get_host());
        simulation.get_network().block_link(other->get_host(), node->get_host());
      }
    }
  }

  size_t count_leaders(const Nodes& nodes) {
    return std::ranges::count_if(nodes, [this](const SimulatedNode* node) {
      return call_node(*node, parse_text("get_node_status <>"))->message.node_status().is_leader();
    });
  }

  double sum_metric(const std::string& name) { return simulation.sum_metrics()[name]; }

  coordinator::CoordinatorOptions options_{.cluster = definition};
  std::map<SimulatedNode*, std::unique_ptr<coordinator::Coordinator>> processes_;
};

TEST_F(RosterTest, PartitionDuringARemovalLeavesOneLeader) {
  request_five_coordinators();
  start_added_coordinators();
  const Nodes isolated_nodes(coordinator_nodes.begin() + 2, coordinator_nodes.end());
  block_links(isolated_nodes, {coordinator_nodes[0], coordinator_nodes[1]});
  block_links(isolated_nodes, server_nodes);
  simulation.run_for(3s);
  ASSERT_EQ(count_leaders(isolated_nodes), 1);
  announce_removal();
  simulation.run_for(30s);
  EXPECT_EQ(count_leaders(coordinator_nodes), 1);

  simulation.get_network().unblock_all_links();
  simulation.run_for(5s);
  EXPECT_EQ(commit_epoch(2).to_string(), "ok");
}

// The parameter is the number of remaining coordinators that miss the pin.
class RemovalTest : public RosterTest, public testing::WithParamInterface<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(IsolatedCount, RemovalTest, testing::Values(1, 2));

TEST_P(RemovalTest, ConfirmedPinSurvivesAnOldDisk) {
  request_five_coordinators();
  start_added_coordinators();
  const simulation::DiskImage old_disk = copy_logs()[2];
  const auto middle = coordinator_nodes.begin() + GetParam();
  block_links({middle, coordinator_nodes.end()}, {coordinator_nodes.begin(), middle});
  simulation.run_for(5s);
  stop_servers();
  const Status status = call_leader(coordinator::make_acquire(7)).status();
  announce_removal();
  for (const uint32_t index : {2, 3, 4}) crash_coordinator(index);
  coordinator_nodes[2]->get_disk().restore_image(old_disk);
  simulation.get_network().unblock_all_links();
  start_nodes();
  simulation.run_for(30s);
  const Response response = call_leader(parse_text("list_pins <container: 1>"));
  ASSERT_EQ(response.status().to_string(), "ok");
  EXPECT_EQ(status.code(), GetParam() == 1 ? ErrorCode::kOk : ErrorCode::kTimeout);
  if (status.is_ok()) EXPECT_EQ(response->message.pin_list().pins_size(), 1);
}

TEST_P(RemovalTest, RenewalOnAnUnconfirmedLogNeedsTwoRemainingCoordinators) {
  ASSERT_TRUE(call_leader(coordinator::make_acquire(7, "time_to_live_ms: 600000")).is_ok());
  stop_servers();
  request_five_coordinators();
  start_added_coordinators();
  for (uint32_t index = 0; index < GetParam(); ++index) stop_coordinator(index);
  EXPECT_EQ(call_leader(parse_text("renew_pin <container: 1 pin: 7>")).status().code(),
            GetParam() == 1 ? ErrorCode::kOk : ErrorCode::kTimeout);
}

TEST_F(RosterTest, MajorityRestartsAfterAFinishedRemoval) {
  request_five_coordinators();
  start_added_coordinators();
  announce_removal();
  simulation.run_for(3s);
  for (const uint32_t index : {0, 1, 2}) stop_coordinator(index);
  for (const uint32_t index : {0, 1}) start_coordinator(index);
  simulation.run_for(20s);
  EXPECT_EQ(commit_epoch(2).to_string(), "ok");
}

// Coordinator 0 forgets the replacement of coordinator 2, whose old host is still cut off.
TEST_F(RosterTest, OldDiskGivesAReplacedCoordinatorNoMajority) {
  const simulation::DiskImage old_disk = copy_logs()[0];
  SimulatedNode& successor = simulation.add_node("successor:1");
  block_links({coordinator_nodes[2]}, {coordinator_nodes[0], coordinator_nodes[1], &successor});
  options_.generations = {0, 0, 1};
  options_.cluster.coordinator_addresses[2] = successor.get_name();
  start_process(successor, 2);
  simulation.run_for(5s);

  stop_coordinator(0);
  stop_servers();
  coordinator_nodes[0]->get_disk().restore_image(old_disk);
  simulation.get_network().unblock_all_links();
  const Nodes new_nodes = {coordinator_nodes[1], &successor};
  block_links(new_nodes, {coordinator_nodes[0], coordinator_nodes[2]});
  block_links(new_nodes, server_nodes);
  stop_coordinator(2);
  start_nodes();
  simulation.run_for(30s);
  EXPECT_EQ(count_leaders(new_nodes), 1);
  EXPECT_EQ(count_leaders({coordinator_nodes[0], coordinator_nodes[2]}), 0);
}

TEST_F(RosterTest, AddedCoordinatorsJoinWhileAnEarlierOneIsDown) {
  request_five_coordinators();
  stop_coordinator(2);
  simulation.run_for(2s);
  start_added_coordinators();
  EXPECT_EQ(commit_epoch(2).to_string(), "ok");
  stop_coordinator(1);
  EXPECT_EQ(commit_epoch(3).to_string(), "ok");
  EXPECT_EQ(sum_metric("raft_provisional_recoveries_total"), 0);
}

TEST_F(RosterTest, AddedCoordinatorsWaitIfAnEarlierOneMayHaveAnOldDisk) {
  const simulation::DiskImage old_disk = copy_logs()[0];
  stop_coordinator(1);
  ASSERT_EQ(commit_epoch(2).to_string(), "ok");
  for (const uint32_t index : {0, 2}) stop_coordinator(index);
  coordinator_nodes[0]->get_disk().restore_image(old_disk);
  for (const uint32_t index : {0, 1}) start_coordinator(index);
  request_five_coordinators();
  start_added_coordinators();
  EXPECT_EQ(count_leaders({coordinator_nodes[0], coordinator_nodes[1], coordinator_nodes[3],
                           coordinator_nodes[4]}),
            0);
  start_coordinators();
  EXPECT_EQ(check_snapshot(), "epoch 2");
}

TEST_F(RosterTest, FormerSoleCoordinatorDoesNotLeadAloneOnItsOldDisk) {
  SimulatedNode& node = simulation.add_node("sole:1");
  options_.cluster.coordinator_addresses = {node.get_name()};
  start_process(node, 0);
  node.crash(simulation::CrashKind::kProcess);
  processes_.erase(&node);
  options_.cluster.coordinator_addresses = {node.get_name(), "added-1:1", "added-2:1"};
  options_.resize_count = 1;
  start_process(node, 0);
  simulation.run_for(3s);
  EXPECT_THAT(call_node(node, parse_text("get_node_status <>"))->message.node_status().detail(),
              testing::HasSubstr("waits for answers from 2 of coordinators [1, 2]"));
}

TEST_F(RosterTest, CoordinatorsWithFullDrivesStoreTheAddition) {
  for (SimulatedNode* node : coordinator_nodes) node->get_disk().get_options().capacity_bytes = 0;
  request_five_coordinators();
  start_added_coordinators();
  EXPECT_EQ(commit_epoch(2).to_string(), "ok");
}

TEST_F(RosterTest, RestartBeforeTheAddedCoordinatorsStartAbortsNoEpoch) {
  ASSERT_TRUE(call_leader(coordinator::make_join(2)).is_ok());
  request_five_coordinators();
  restart_with_new_config(1);
  simulation.run_for(3s);
  EXPECT_EQ(count_leaders({coordinator_nodes.begin(), coordinator_nodes.begin() + 3}), 1);
  start_added_coordinators();
  ASSERT_TRUE(call_leader(coordinator::make_finish(2)).is_ok());
  EXPECT_EQ(call_leader(parse_text("get_epoch <container: 1 epoch: 2 wait_for_decision: true>"))
                ->message.epoch_info()
                .state(),
            wire::EpochInfo::COMMITTED);
}

}  // namespace
}  // namespace epochstore::log_loss
