// When a run counts as alive, and what a takeover does to the run that it fences.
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
    std::shared_ptr<SnapshotReader> restart_snapshot;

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

  Process& fence_paused_owner(std::optional<std::chrono::milliseconds> time_to_live = {}) {
    Process& owner = start_process();
    owner.restart_snapshot =
        run(owner.container->take_over(
                {.run_id = "paused", .force = true, .restart_time_to_live = time_to_live}))
            ->snapshot;
    owner.node.pause();
    EXPECT_TRUE(run(container_->take_over({"run", /*force=*/true})).is_ok());
    return owner;
  }

  Status read_restart_snapshot(Process& owner) {
    owner.node.resume();
    const auto array = run(owner.restart_snapshot->open_array("array"));
    RETURN_IF_ERROR(array);
    std::string bytes(kArrayBytes, '\0');
    RETURN_IF_ERROR(
        run(owner.restart_snapshot->read(*array, kEverything, {bytes.data(), bytes.size()})));
    EXPECT_TRUE(bytes ==
                std::string(kArrayBytes, static_cast<char>(owner.restart_snapshot->get_epoch())));
    return {};
  }

  // Expects an abort whose message names the container's only pin, and the command that ends it.
  void expect_abort_for_pin(const Status& status, std::string_view cause) {
    wire::Message request;
    request.mutable_list_pins()->set_container(container_->get_id().value);
    const wire::PinList list = query_leader(request).pin_list();
    ASSERT_EQ(list.pins_size(), 1);
    EXPECT_THAT(
        status.message(),
        testing::AllOf(testing::HasSubstr(cause),
                       testing::HasSubstr(fmt::format("by pin {:016x}", list.pins(0).pin())),
                       testing::HasSubstr("epochstore snapshot release")));
  }

  // Returns an owner during whose pause run "second" of `writer` has committed epoch 1.
  Process& start_resumed_owner(Process& writer) {
    Process& owner = start_process();
    EXPECT_TRUE(run(owner.container->take_over({"first"})).is_ok());
    owner.node.pause();
    EXPECT_TRUE(run((*run(writer.container->open_epoch(1, {"second"})))->commit()).is_ok());
    owner.node.resume();
    simulation_.run_for(2s);
    return owner;
  }

  Status run_yielding_takeover() {
    return run(container_->take_over({.run_id = "rollback", .yields_to_active_run = true}))
        .status();
  }

  static Task<Status> run_takeover(ContainerClient container) {
    co_return (co_await container.take_over({"relaunch"})).status();
  }

  static Task<> store_status(Task<Status> task, Status& status) {
    status = co_await std::move(task);
  }

  size_t count_pins() { return list_pins().pins().size(); }

  wire::PinList list_pins() {
    wire::Message request;
    request.mutable_list_pins()->set_container(container_->get_id().value);
    return query_leader(request).pin_list();
  }

  wire::Message query_leader(const wire::Message& request) {
    LeaderChannel channel(client_node_, cluster_);
    Completion<Response> completion;
    channel.call(request, {}, completion.make_callback());
    return simulation_.run_task(std::move(completion))->message;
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

TEST_F(TakeoverTest, OwnerWithAShortWriterTimeoutIsAliveDuringAFailover) {
  call_leader("update_container <container: 1 settings <writer_timeout_ms: 300>>");
  Process& owner = start_process();
  const auto takeover = run(owner.container->take_over({"first"}));
  simulation_.get_network().block_link(owner.node.get_host(), coordinator_node_.get_host());
  Status status;
  TaskScope tasks;
  tasks.spawn(store_status(run_takeover(*container_), status));
  simulation_.run_for(2 * cluster_.settings.suspect_timeout);
  simulation_.get_network().unblock_all_links();
  simulation_.run_for(10s);
  EXPECT_EQ(status.code(), ErrorCode::kConflict);
}

TEST_F(TakeoverTest, ResumedOwnerIsAliveAfterAnotherRunHasCommitted) {
  Process& owner = start_process();
  const auto takeover = run(owner.container->take_over({"first"}));
  owner.node.pause();
  ASSERT_TRUE(run((*run(container_->open_epoch(1, {"put"})))->commit()).is_ok());
  owner.node.resume();
  simulation_.run_for(2s);
  EXPECT_EQ(run(container_->open_epoch(2, {"put"})).status().code(), ErrorCode::kFenced);
  EXPECT_EQ(run(run_takeover(*container_)).code(), ErrorCode::kConflict);
  owner.node.pause();
  EXPECT_EQ(run(run_takeover(*container_)).to_string(), "ok");
}

TEST_F(TakeoverTest, DisplacedRunIsActiveAfterTheResumedOwnerEnds) {
  Process& writer = start_process();
  Process& owner = start_resumed_owner(writer);
  restart_coordinator();
  ASSERT_TRUE(run(owner.container->release_ownership("first", 1)).is_ok());
  EXPECT_THAT(run_yielding_takeover().to_string(), testing::StartsWith("conflict: run \"second\""));
  writer.node.pause();
  EXPECT_EQ(run_yielding_takeover().to_string(), "ok");
}

TEST_F(TakeoverTest, DisplacedRunIsActiveWhileTheResumedOwnerIsSilent) {
  Process& writer = start_process();
  Process& owner = start_resumed_owner(writer);
  owner.node.pause();
  EXPECT_THAT(run_yielding_takeover().to_string(), testing::StartsWith("conflict: run \"second\""));
  owner.node.resume();
  simulation_.run_for(2s);
  EXPECT_THAT(run_yielding_takeover().to_string(), testing::StartsWith("conflict: run \"first\""));
  owner.node.pause();
  writer.node.pause();
  EXPECT_LT(measure_duration([&] { EXPECT_EQ(run_yielding_takeover().to_string(), "ok"); }), 35s);
}

TEST_F(TakeoverTest, WriterTimeoutOfATakeoverReplacesThatOfTheContainer) {
  for (const std::chrono::seconds timeout : {5s, 60s}) {
    Process& owner = start_process();
    const auto takeover = run(
        owner.container->take_over({.run_id = "first", .force = true, .writer_timeout = timeout}));
    owner.node.pause();
    const Duration wait_time =
        measure_duration([&] { EXPECT_TRUE(run(run_takeover(*container_)).is_ok()); });
    EXPECT_GE(wait_time, timeout - 1s);
    EXPECT_LT(wait_time, timeout + 5s);
  }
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

TEST_F(TakeoverTest, FencedOwnerKeepsItsRestartSnapshotDuringALongPause) {
  ASSERT_TRUE(commit_array(1).is_ok());
  Process& owner = start_process();
  const auto takeover = run(owner.container->take_over({"first"}));
  ASSERT_TRUE(run(container_->take_over({"run", /*force=*/true})).is_ok());
  for (const EpochNumber epoch : {2, 3, 4}) ASSERT_TRUE(commit_array(epoch).is_ok());
  owner.node.pause();
  simulation_.run_for(12min);
  owner.node.resume();
  EXPECT_EQ(run(takeover->snapshot->open_array("array")).status().to_string(), "ok");
}

TEST_F(TakeoverTest, PausedFencedOwnerKeepsItsRestartSnapshotWhileLaterOwnersAreSilentToo) {
  ASSERT_TRUE(commit_array(1).is_ok());
  Process& owner = start_process();
  const auto takeover = run(owner.container->take_over({"first"}));
  owner.node.pause();
  ASSERT_TRUE(run(container_->take_over({"run", /*force=*/true})).is_ok());
  for (EpochNumber epoch = 2; epoch <= 6; ++epoch) {
    ASSERT_TRUE(commit_array(epoch).is_ok());
    fence_paused_owner();
  }
  simulation_.run_for(12min);
  owner.node.resume();
  EXPECT_EQ(run(takeover->snapshot->open_array("array")).status().to_string(), "ok");
}

TEST_F(TakeoverTest, QuotaAbortsEpochsAndKeepsThePinOfAPausedFencedOwner) {
  call_leader(fmt::format("update_container <container: 1 settings <quota_bytes: {}>>",
                          kArrayBytes * 7 / 2));
  ASSERT_TRUE(commit_array(1).is_ok());
  Process& owner = fence_paused_owner();
  simulation_.run_for(20min);
  for (const EpochNumber epoch : {2, 3}) ASSERT_TRUE(commit_array(epoch).is_ok());
  expect_abort_for_pin(commit_array(4).status(), "quota_exceeded");
  restart_coordinator();
  expect_abort_for_pin(commit_array(5).status(), "quota_exceeded");
  EXPECT_EQ(read_restart_snapshot(owner).to_string(), "ok");
  ASSERT_TRUE(run(owner.restart_snapshot->release()).is_ok());
  EXPECT_EQ(commit_array(6).status().to_string(), "ok");
}

TEST_F(TakeoverTest, FullServersAbortEpochsAndKeepThePinOfAPausedFencedOwner) {
  ASSERT_TRUE(commit_array(1).is_ok());
  Process& owner = fence_paused_owner();
  simulation_.run_for(20min);
  for (const EpochNumber epoch : {2, 3}) ASSERT_TRUE(commit_array(epoch).is_ok());
  for (SimulatedNode* node : server_nodes_)
    node->get_disk().get_options().capacity_bytes = 17 * kArrayBytes / 4;
  simulation_.run_for(1min);
  expect_abort_for_pin(commit_array(4).status(), "no_space");
  EXPECT_EQ(read_restart_snapshot(owner).to_string(), "ok");
  ASSERT_TRUE(run(owner.restart_snapshot->release()).is_ok());
  simulation_.run_for(1min);
  EXPECT_EQ(commit_array(5).status().to_string(), "ok");
}

TEST_F(TakeoverTest, PinsOfFencedOwnersCountForAHigherRetainCount) {
  for (SimulatedNode* node : server_nodes_)
    node->get_disk().get_options().capacity_bytes = 32 * kArrayBytes;
  for (EpochNumber epoch = 1; epoch <= 10; ++epoch) {
    ASSERT_TRUE(commit_array(epoch).is_ok());
    if (epoch <= 8) fence_paused_owner();
  }
  simulation_.run_for(20min);
  const Status status = run(container_->set_retention({.retain_count = 22}));
  EXPECT_EQ(status.code(), ErrorCode::kNoSpace);
  EXPECT_THAT(status.message(), testing::HasSubstr("epochstore snapshot release"));
  EXPECT_EQ(count_pins(), 8);
}

// To the leader, a launch that never resumes is one that was killed on another host.
TEST_F(TakeoverTest, RestartTimeToLiveBoundsThePinsOfRepeatedKills) {
  call_leader(fmt::format("update_container <container: 1 settings <quota_bytes: {}>>",
                          kArrayBytes * 9 / 2));
  for (EpochNumber epoch = 1; epoch <= 12; ++epoch) {
    ASSERT_EQ(commit_array(epoch).status().to_string(), "ok");
    fence_paused_owner(5min);
    if (epoch == 6) restart_coordinator();
    simulation_.run_for(2min);
    EXPECT_EQ(count_pins(), std::min<EpochNumber>(epoch, 2));
  }
  simulation_.run_for(4min);
  EXPECT_EQ(count_pins(), 0);
}

TEST_F(TakeoverTest, InvalidRestartTimeToLiveFencesNoOwner) {
  ASSERT_TRUE(run(container_->take_over({"run"})).is_ok());
  const auto takeover = run(start_process().container->take_over(
      {.run_id = "second", .force = true, .restart_time_to_live = 0ms}));
  EXPECT_THAT(takeover.status().message(), testing::HasSubstr("restart_time_to_live"));
  EXPECT_TRUE(commit_array(1).is_ok());
}

}  // namespace
}  // namespace epochstore::client
