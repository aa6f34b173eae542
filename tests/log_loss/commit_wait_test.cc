// Calls that wait while the coordinators cannot serve.
#include "log_loss/test_cluster.h"

namespace epochstore::log_loss {
namespace {

class CommitWaitTest : public testing::Test, public TestCluster {
 protected:
  // Returns nothing if `task` still runs after `duration`.
  template <typename T>
  std::optional<ErrorCode> run_for(Duration duration, Task<T> task) {
    std::optional<ErrorCode> code;
    TaskScope tasks;
    tasks.spawn(std::move(task), [&](const T& result) { code = result.status().code(); });
    simulation.run_for(duration);
    return code;
  }

  std::unique_ptr<client::RankWriter> open_rank(uint32_t rank) {
    return *simulation.run_task(container_.open_epoch(2, {"run", rank, /*writer_count=*/2}));
  }

  client::ClientCore client_{simulation.add_node("job"), definition, {.unreachable_timeout = 60s}};
  const client::ContainerClient container_ =
      *simulation.run_task(client_.create_container("ocean"));
};

TEST_F(CommitWaitTest, RefusalByAStaleLogIsNoOutcome) {
  const Images old_logs = copy_logs();
  ASSERT_EQ(commit_epoch(1).to_string(), "ok");
  const auto first_rank = open_rank(0);
  std::string outcome;
  TaskScope tasks;
  tasks.spawn(first_rank->commit(),
              [&](const Result<CommitResult>& result) { outcome = result.status().to_string(); });
  simulation.run_for(1s);
  const Images current_logs = replace_logs(old_logs);
  start_nodes();
  simulation.run_for(10s);
  replace_logs(current_logs);
  start_nodes();
  EXPECT_EQ(simulation.run_task(open_rank(1)->commit()).status().to_string(), "ok");
  simulation.run_for(5s);
  EXPECT_EQ(outcome, "ok");
}

TEST_F(CommitWaitTest, CommitTimesOutWhileTheLogIsUnconfirmed) {
  const auto rank = open_rank(0);
  stop_servers();
  replace_logs(copy_logs());
  start_coordinators();
  EXPECT_EQ(run_for(80s, rank->commit()), ErrorCode::kTimeout);
}

TEST_F(CommitWaitTest, WaitForEpochTimesOutWithoutALeader) {
  stop_coordinator(0);
  stop_coordinator(1);
  EXPECT_EQ(run_for(4s, container_.wait_for_epoch(1, 1s)), ErrorCode::kTimeout);
}

TEST_F(CommitWaitTest, RankLeavesAPausedGatewayWithinAShortStallTimeout) {
  simulation::SimulatedNode& node = simulation.add_node("late-rank");
  client::ClientCore late_client(node, definition, {});
  const auto container =
      *simulation.run_task(client_.create_container("short", {.stall_timeout = 2s}));
  const auto late_container = *simulation.run_task(late_client.open_container("short"));
  for (EpochNumber epoch = 1; epoch <= EpochNumber{3} * kCoordinatorCount; ++epoch) {
    // Each partition is a false alarm, which doubles the client's silence timeout.
    for (int count = 0; count < 2; ++count) {
      auto& network = simulation.get_network();
      for (const auto* peer : coordinator_nodes)
        network.block_link(peer->get_host(), node.get_host());
      TaskScope tasks;
      tasks.spawn(late_container.get_committed_epoch(), [](const Result<EpochNumber>&) {});
      simulation.run_for(3s);
      for (const auto* peer : coordinator_nodes)
        network.unblock_link(peer->get_host(), node.get_host());
      simulation.run_for(3s);
    }
    const auto first_rank = *simulation.run_task(container.open_epoch(epoch, {"run", 0, 2}));
    first_rank->finish();
    simulation.run_for(100ms);
    coordinator_nodes[epoch % kCoordinatorCount]->pause();
    const auto late_rank = simulation.run_task(late_container.open_epoch(epoch, {"run", 1, 2}));
    ASSERT_EQ(late_rank.status().to_string(), "ok");
    ASSERT_EQ(simulation.run_task((*late_rank)->commit()).status().to_string(), "ok");
    coordinator_nodes[epoch % kCoordinatorCount]->resume();
    ASSERT_TRUE(simulation.run_task(first_rank->commit()).is_ok());
  }
}

}  // namespace
}  // namespace epochstore::log_loss
