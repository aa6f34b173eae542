// Timeouts of a container that are shorter than a client's heartbeat interval or failover.
#include "log_loss/test_cluster.h"

namespace epochstore::log_loss {
namespace {

using TimeoutField = decltype(&ContainerOptions::writer_timeout);

class ShortTimeoutTest : public testing::TestWithParam<TimeoutField>, public TestCluster {
 protected:
  // One rank has finished, and the other writes for 6 s. `start_fault` runs after 1 s.
  std::string commit_despite_fault(std::chrono::milliseconds timeout,
                                   absl::FunctionRef<void()> start_fault) {
    ContainerOptions options;
    options.*GetParam() = timeout;
    const auto container =
        *simulation.run_task(job_.create_container(std::to_string(++container_count_), options));
    const auto first_rank = *simulation.run_task(container.open_epoch(1, {"run", 0, 2}));
    const auto second_rank = *simulation.run_task(container.open_epoch(1, {"run", 1, 2}));
    first_rank->finish();
    std::string outcome;
    TaskScope tasks;
    tasks.spawn(write_keys_and_commit(*second_rank),
                [&](const Status& status) { outcome = status.to_string(); });
    simulation.run_for(1s);
    start_fault();
    EXPECT_TRUE(simulation.run_until([&] { return !outcome.empty(); }));
    return outcome;
  }

  Task<Status> write_keys_and_commit(client::RankWriter& rank) {
    const auto table = co_await rank.require_key_value("table");
    CO_RETURN_IF_ERROR(table);
    for (int index = 0; index < 120; ++index) {
      CO_RETURN_IF_ERROR(co_await rank.put(**table, std::to_string(index), "value"));
      co_await job_node_.sleep_for(50ms);
    }
    co_return (co_await rank.commit()).status();
  }

  void block_coordinators_except(const simulation::SimulatedNode* reachable_node) {
    for (const simulation::SimulatedNode* node : coordinator_nodes) {
      if (node == reachable_node) continue;
      simulation.get_network().block_link(job_node_.get_host(), node->get_host());
    }
  }

  simulation::SimulatedNode& job_node_ = simulation.add_node("job");
  client::ClientCore job_{job_node_, definition, {}};
  int container_count_ = 0;
};

TEST_P(ShortTimeoutTest, LiveRankCommitsWithoutAFault) {
  EXPECT_EQ(commit_despite_fault(100ms, [] {}), "ok");
}

TEST_P(ShortTimeoutTest, LiveRankCommitsWhileACoordinatorIsPaused) {
  for (simulation::SimulatedNode* node : coordinator_nodes) {
    EXPECT_EQ(commit_despite_fault(100ms, [&] { node->pause(); }), "ok");
    node->resume();
  }
}

TEST_P(ShortTimeoutTest, LiveRankCommitsThroughTheOnlyCoordinatorThatItReaches) {
  for (const auto timeout : {100ms, 2000ms, 2400ms}) {
    for (const uint32_t index : {0, 1, 2, 1, 0, 2}) {
      const auto start_fault = [&] { block_coordinators_except(coordinator_nodes[index]); };
      EXPECT_EQ(commit_despite_fault(timeout, start_fault), "ok") << timeout.count();
      simulation.get_network().unblock_all_links();
    }
  }
}

TEST_P(ShortTimeoutTest, RankThatWasPausedForPartOfATimeoutCommitsAfterAFailover) {
  const auto pause_rank = [&] {
    job_node_.pause();
    simulation.run_for(6s);
    job_node_.resume();
  };
  for (simulation::SimulatedNode* node : coordinator_nodes) {
    const auto pause_coordinator = [&] {
      pause_rank();
      node->pause();
    };
    EXPECT_EQ(commit_despite_fault(10s, pause_coordinator), "ok");
    node->resume();
    simulation.run_for(10s);
    const auto block_links = [&] {
      pause_rank();
      block_coordinators_except(node);
    };
    EXPECT_EQ(commit_despite_fault(10s, block_links), "ok");
    simulation.get_network().unblock_all_links();
  }
}

TEST_P(ShortTimeoutTest, FinishedEpochCommitsWhileTheServersMoveToAFollower) {
  ContainerOptions options;
  options.*GetParam() = 100ms;
  ASSERT_TRUE(simulation.run_task(job_.create_container("ocean", options)).is_ok());
  for (EpochNumber epoch = 0; const simulation::SimulatedNode* coordinator : coordinator_nodes) {
    for (const simulation::SimulatedNode* server : server_nodes) {
      simulation.get_network().block_link(coordinator->get_host(), server->get_host());
      simulation.get_network().block_link(server->get_host(), coordinator->get_host());
    }
    EXPECT_EQ(commit_epoch(++epoch).to_string(), "ok");
    simulation.get_network().unblock_all_links();
    simulation.run_for(10s);
  }
}

INSTANTIATE_TEST_SUITE_P(Timeouts, ShortTimeoutTest,
                         testing::Values(&ContainerOptions::writer_timeout,
                                         &ContainerOptions::stall_timeout,
                                         &ContainerOptions::epoch_timeout));

}  // namespace
}  // namespace epochstore::log_loss
