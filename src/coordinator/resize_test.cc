#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

// The servers, the client and the first three coordinators keep the original config.
class ResizeTest : public ClusterTest {
 protected:
  ResizeTest() {
    start_cluster(3, 1);
    options_ = {.cluster = cluster_, .generations = {0, 0, 0, 1, 1}, .resize_count = 1};
    for (const uint32_t index : {3, 4}) {
      nodes_.push_back(&simulation_.add_node(fmt::format("coordinator-{}", index)));
      options_.cluster.coordinator_addresses.push_back(nodes_.back()->get_name());
    }
  }

  Status start_with_new_config(uint32_t index) {
    simulation::SimulatedNode& node = *nodes_[index];
    node.crash(simulation::CrashKind::kProcess);
    restarted_coordinators_[index].reset();
    if (index < kCoordinatorCount) coordinators_[index].reset();
    node.restart();
    options_.index = index;
    options_.listen_address = node.get_name();
    auto coordinator = simulation_.run_task(Coordinator::start(node, node.get_disk(), options_));
    RETURN_IF_ERROR(coordinator);
    restarted_coordinators_[index] = *std::move(coordinator);
    return {};
  }

  void grow_to_five() {
    for (const uint32_t index : {3, 4}) ASSERT_THAT(start_with_new_config(index), is_ok());
    simulation_.run_for(3s);
  }

  void shrink_to_three() {
    const wire::Message request =
        parse_text("replace_coordinators <coordinator_count: 3 resize_count: 2>");
    ASSERT_THAT(call_coordinator(*connect_coordinator(0), request), is_ok());
    simulation_.run_for(5s);
  }

  CoordinatorOptions options_;
  std::map<uint32_t, std::unique_ptr<Coordinator>> restarted_coordinators_;
};

TEST_F(ResizeTest, OpenEpochCommitsAndFiveCoordinatorsTolerateTwoFailures) {
  const Batches batches = write_epoch(1);
  grow_to_five();
  EXPECT_EQ(finish_and_wait(1, batches).min_copy_count(), 3);
  EXPECT_EQ(client_->get_addresses(), options_.cluster.coordinator_addresses);
  for (const uint32_t index : {0, 1}) stop_coordinator(index);
  simulation_.run_for(5s);
  EXPECT_EQ(commit_epoch(2), 3);
  start_coordinator(0);
  simulation_.run_for(5s);
  stop_coordinator(2);
  simulation_.run_for(5s);
  EXPECT_EQ(commit_epoch(3), 3);
  EXPECT_EQ(sum_metric("raft_provisional_recoveries_total"), 0);
}

// Only coordinator 2 of the remaining ones has the commit.
TEST_F(ResizeTest, RemovalKeepsACommitOfTheRemovedCoordinators) {
  grow_to_five();
  for (const uint32_t index : {0, 1}) stop_coordinator(index);
  simulation_.run_for(5s);
  EXPECT_EQ(commit_epoch(1), 3);
  for (const uint32_t index : {3, 4}) nodes_[index]->pause();
  for (const uint32_t index : {0, 1}) start_coordinator(index);
  shrink_to_three();
  EXPECT_EQ(get_epoch(1).state(), wire::EpochInfo::COMMITTED);
  for (const uint32_t index : {3, 4}) nodes_[index]->resume();
  stop_coordinator(2);
  simulation_.run_for(5s);
  EXPECT_EQ(commit_epoch(2), 3);
  EXPECT_THAT(nodes_[3]->get_stop_error().message(), HasSubstr("coordinator 3 was removed"));
}

TEST_F(ResizeTest, RemovedCoordinatorReturnsOnlyWithAnEmptyDisk) {
  grow_to_five();
  shrink_to_three();
  options_.resize_count = 3;
  EXPECT_THAT(start_with_new_config(3).message(), HasSubstr("empty data directory"));
  for (const uint32_t index : {3, 4}) nodes_[index]->get_disk().restore_image({});
  grow_to_five();
  for (const uint32_t index : {0, 1}) stop_coordinator(index);
  simulation_.run_for(5s);
  EXPECT_EQ(commit_epoch(1), 3);
}

TEST_F(ResizeTest, EditedCountIsRefused) {
  options_.resize_count = 0;
  options_.generations = {};
  EXPECT_THAT(start_with_new_config(0).message(), HasSubstr("`epochstore coordinator resize 5`"));
}

}  // namespace
}  // namespace epochstore::coordinator
