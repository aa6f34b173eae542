#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

// The servers, the client and the other coordinators keep the original config.
class AddressTableTest : public ClusterTest {
 protected:
  AddressTableTest() { start_cluster(3, 1); }

  std::unique_ptr<Coordinator> start_replacement(uint32_t index) {
    simulation::SimulatedNode& node = simulation_.add_node(fmt::format("replacement-{}", index));
    if (options_.generations.empty()) {
      options_ = {.cluster = cluster_, .generations = std::vector<uint64_t>(kCoordinatorCount)};
    }
    options_.index = index;
    options_.listen_address = options_.cluster.coordinator_addresses[index] = node.get_name();
    ++options_.generations[index];
    auto coordinator = *simulation_.run_task(Coordinator::start(node, node.get_disk(), options_));
    simulation_.run_for(5s);
    return coordinator;
  }

  CoordinatorOptions options_;
};

TEST_F(AddressTableTest, RunningProcessesFollowTheReplacementOfEveryCoordinator) {
  std::vector<std::unique_ptr<Coordinator>> replacements;
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) {
    stop_coordinator(index);
    replacements.push_back(start_replacement(index));
    EXPECT_EQ(commit_epoch(index + 1), 3);
  }
  EXPECT_EQ(get_epoch(1).state(), wire::EpochInfo::COMMITTED);
  EXPECT_EQ(client_->get_addresses(), options_.cluster.coordinator_addresses);
}

TEST_F(AddressTableTest, ReplacedLeaderStopsWhenItReturnsToRestartedPeers) {
  EXPECT_EQ(commit_epoch(1), 3);
  const uint32_t replaced = find_leader();
  nodes_[replaced]->pause();
  const auto replacement = start_replacement(replaced);
  EXPECT_EQ(commit_epoch(2), 3);
  simulation::SimulatedNode& replacement_node = *simulation_.get_nodes().back();
  replacement_node.pause();
  for (const uint32_t offset : {1, 2}) stop_coordinator((replaced + offset) % kCoordinatorCount);
  for (const uint32_t offset : {1, 2}) start_coordinator((replaced + offset) % kCoordinatorCount);
  const double election_count = sum_metric("raft_elections_total");
  nodes_[replaced]->resume();
  simulation_.run_for(10s);
  EXPECT_THAT(nodes_[replaced]->get_stop_error().message(), HasSubstr("replaced by generation 1"));
  EXPECT_EQ(sum_metric("raft_elections_total"), election_count);
  replacement_node.resume();
  simulation_.run_for(5s);
  EXPECT_EQ(commit_epoch(3), 3);
}

TEST_F(AddressTableTest, DamagedFileIsRecoveredFromPeers) {
  const auto replacement = start_replacement(0);
  stop_coordinator(1);
  nodes_[1]->get_disk().flip_bit("roster", 20);
  start_coordinator(1);
  simulation_.run_for(5s);
  stop_coordinator(2);
  simulation_.run_for(5s);
  EXPECT_EQ(commit_epoch(1), 3);
}

TEST_F(AddressTableTest, BothDamagedCopiesAreRecoveredFromPeers) {
  const auto replacement = start_replacement(0);
  stop_coordinator(1);
  for (const char* name : {"roster", "roster.new"}) nodes_[1]->get_disk().flip_bit(name, 20);
  start_coordinator(1);
  simulation_.run_for(5s);
  stop_coordinator(2);
  simulation_.run_for(5s);
  EXPECT_EQ(commit_epoch(1), 3);
}

TEST_F(AddressTableTest, PeersStoreAReplacementAndRestartOnFullDrives) {
  for (auto* node : nodes_) node->get_disk().get_options().capacity_bytes = 0;
  stop_coordinator(0);
  const auto replacement = start_replacement(0);
  ASSERT_TRUE(nodes_[1]->is_alive()) << nodes_[1]->get_stop_error().to_string();
  stop_coordinator(1);
  start_coordinator(1);
  simulation_.run_for(5s);
  stop_coordinator(2);
  simulation_.run_for(5s);
  EXPECT_EQ(commit_epoch(1), 3);
}

TEST_F(AddressTableTest, RefusesAMalformedReplacement) {
  const auto channel = connect_coordinator(0);
  EXPECT_THAT(
      call_coordinator(
          *channel,
          parse_text(
              "replace_coordinators <entries <coordinator: 3 generation: 1 address: 'host:1'>>")),
      has_code(ErrorCode::kNotFound));
  EXPECT_THAT(
      call_coordinator(*channel,
                       parse_text("replace_coordinators <entries <coordinator: 0 generation: 1>>")),
      has_code(ErrorCode::kInvalidArgument));
  EXPECT_TRUE(nodes_[0]->is_alive());
}

}  // namespace
}  // namespace epochstore::coordinator
