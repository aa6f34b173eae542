// When a run counts as alive, and what a takeover does to the run that it fences.
#include <gtest/gtest-spi.h>

#include <list>

#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

class TakeoverTest : public ClientFaultsTest {
 protected:
  // A client on a host of its own.
  struct Process {
    SimulatedNode& node;
    ClientCore core;
    std::optional<ContainerClient> container;

    Process(SimulatedNode& host, const ClusterDefinition& cluster)
        : node(host), core(host, cluster, CoreOptions()) {}
  };

  TakeoverTest() { start_cluster(3, /*unreachable_timeout=*/10s); }

  Process& start_process() {
    Process& process = processes_.emplace_back(
        simulation_.add_node(fmt::format("process-{}", processes_.size())), cluster_);
    process.container = *run(process.core.open_container("test"));
    return process;
  }

  static Task<Status> run_takeover(ContainerClient container) {
    co_return (co_await container.take_over({"relaunch"})).status();
  }

  static Task<> store_status(Task<Status> task, Status& status) {
    status = co_await std::move(task);
  }

  size_t count_pins() {
    wire::Message request;
    request.mutable_list_pins()->set_container(container_->get_id().value);
    LeaderChannel channel(client_node_, cluster_);
    Completion<Response> completion;
    channel.call(request, {}, completion.make_callback());
    return simulation_.run_task(std::move(completion))->message.pin_list().pins().size();
  }

  std::list<Process> processes_;
};

TEST_F(TakeoverTest, OwnerIsAliveAfterTheHostOfItsWorkerHasFailed) {
  Process& driver = start_process();
  Process& worker = start_process();
  const auto takeover = run(driver.container->take_over({"first"}));
  ASSERT_TRUE(run((*run(worker.container->open_epoch(1, {"first"})))->commit()).is_ok());
  worker.node.pause();
  simulation_.run_for(1min);
  EXPECT_EQ(run(run_takeover(*container_)).code(), ErrorCode::kConflict);
  EXPECT_EQ(run(container_->open_epoch(2, {"second"})).status().code(), ErrorCode::kFenced);
  driver.node.pause();
  EXPECT_EQ(run(run_takeover(*container_)).to_string(), "ok");
}

TEST_F(TakeoverTest, TakeoverWithoutServersTimesOut) {
  Process& owner = start_process();
  const auto takeover = run(owner.container->take_over({"first"}));
  owner.node.pause();
  for (SimulatedNode* node : server_nodes_) node->pause();
  Status status;
  TaskScope tasks;
  tasks.spawn(store_status(run_takeover(*container_), status));
  simulation_.run_for(50s);
  EXPECT_EQ(status.code(), ErrorCode::kTimeout);
}

TEST_F(TakeoverTest, LeaderChangesDoNotRestartTheWaitForASilentOwner) {
  Process& owner = start_process();
  const auto takeover = run(owner.container->take_over({"first"}));
  owner.node.pause();
  for (int count = 0; count < 2; ++count) {
    simulation_.run_for(20s);
    restart_coordinator();
  }
  EXPECT_LT(measure_duration([&] { EXPECT_TRUE(run(run_takeover(*container_)).is_ok()); }), 10s);
}

TEST_F(TakeoverTest, NewLeaderWaitsForAnOwnerThatWasSilentOnlyToItsPredecessor) {
  Process& owner = start_process();
  const auto takeover = run(owner.container->take_over({"first"}));
  owner.node.pause();
  simulation_.run_for(2min);
  restart_coordinator();
  owner.node.resume();
  EXPECT_EQ(run(run_takeover(*container_)).code(), ErrorCode::kConflict);
}

TEST_F(TakeoverTest, FencedOwnerKeepsItsRestartSnapshotUntilItIsSilentForEpochTimeout) {
  ASSERT_TRUE(commit_array(1).is_ok());
  Process& owner = start_process();
  const auto takeover = run(owner.container->take_over({"first"}));
  ASSERT_TRUE(run(container_->take_over({"run", /*force=*/true})).is_ok());
  for (const EpochNumber epoch : {2, 3, 4}) ASSERT_TRUE(commit_array(epoch).is_ok());
  simulation_.run_for(11min);
  owner.node.pause();
  simulation_.run_for(9min);
  owner.node.resume();
  EXPECT_EQ(run(takeover->snapshot->open_array("array")).status().to_string(), "ok");
  simulation_.run_for(10s);
  owner.node.pause();
  simulation_.run_for(6min);
  restart_coordinator();
  EXPECT_EQ(count_pins(), 1);
  simulation_.run_for(6min);
  EXPECT_EQ(count_pins(), 0);
}

// See journal/bug-takeover-and-rollback-end-pins.md.
TEST_F(TakeoverTest, KnownIssueFencedOwnerKeepsItsRestartSnapshotDuringALongPause) {
  ASSERT_TRUE(commit_array(1).is_ok());
  Process& owner = start_process();
  const auto takeover = run(owner.container->take_over({"first"}));
  ASSERT_TRUE(run(container_->take_over({"run", /*force=*/true})).is_ok());
  for (const EpochNumber epoch : {2, 3, 4}) ASSERT_TRUE(run(open_epoch(epoch)->commit()).is_ok());
  owner.node.pause();
  simulation_.run_for(12min);
  owner.node.resume();
  const Status status = run(takeover->snapshot->open_array("array")).status();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status.to_string(), "ok"), "snapshot_released");
}

}  // namespace
}  // namespace epochstore::client
