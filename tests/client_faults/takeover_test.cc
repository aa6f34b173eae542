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

  void fence_paused_owner() {
    Process& owner = start_process();
    owner.restart_snapshot = run(owner.container->take_over({"paused", /*force=*/true}))->snapshot;
    owner.node.pause();
    ASSERT_TRUE(run(container_->take_over({"run", /*force=*/true})).is_ok());
  }

  // Afterwards, the pin retains epoch 1, and the policy retains epoch 2.
  void create_silent_pin(size_t quota_bytes, bool is_replication_deferred) {
    call_leader(
        fmt::format("update_container <container: 1 settings <retain_count: 1 quota_bytes: {} "
                    "is_replication_deferred: {}>>",
                    quota_bytes, is_replication_deferred));
    ASSERT_TRUE(commit_array(1).is_ok());
    fence_paused_owner();
    ASSERT_TRUE(commit_array(2).is_ok());
    simulation_.run_for(20min);
    ASSERT_EQ(count_pins(), 1);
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

TEST_F(TakeoverTest, FencedPinOnHalfFullServersEndsOnceItsHolderIsSilentForEpochTimeout) {
  ASSERT_TRUE(commit_array(1).is_ok());
  Process& owner = start_process();
  const auto takeover = run(owner.container->take_over({"first"}));
  ASSERT_TRUE(run(container_->take_over({"run", /*force=*/true})).is_ok());
  for (const EpochNumber epoch : {2, 3, 4}) ASSERT_TRUE(commit_array(epoch).is_ok());
  for (SimulatedNode* node : server_nodes_)
    node->get_disk().get_options().capacity_bytes = 5 * kArrayBytes;
  simulation_.run_for(11min);
  owner.node.pause();
  simulation_.run_for(9min);
  owner.node.resume();
  EXPECT_EQ(count_pins(), 1);
  EXPECT_EQ(run(takeover->snapshot->open_array("array")).status().to_string(), "ok");
  simulation_.run_for(10s);
  owner.node.pause();
  simulation_.run_for(6min);
  restart_coordinator();
  EXPECT_EQ(count_pins(), 1);
  simulation_.run_for(6min);
  EXPECT_EQ(count_pins(), 0);
}

TEST_F(TakeoverTest, PinOfASilentFencedOwnerAbortsNoEpochThroughTheQuota) {
  call_leader(fmt::format("update_container <container: 1 settings <quota_bytes: {}>>",
                          kArrayBytes * 7 / 2));
  ASSERT_TRUE(commit_array(1).is_ok());
  fence_paused_owner();
  simulation_.run_for(11min);
  for (const EpochNumber epoch : {2, 3, 4}) {
    EXPECT_EQ(count_pins(), 1);
    ASSERT_EQ(commit_array(epoch).status().to_string(), "ok");
    simulation_.run_for(10s);
  }
  EXPECT_EQ(count_pins(), 0);
}

TEST_F(TakeoverTest, QuotaEndsNoSilentPinOfAnEpochThatThePolicyRetains) {
  call_leader(fmt::format("update_container <container: 1 settings <quota_bytes: {}>>",
                          kArrayBytes * 5 / 2));
  ASSERT_TRUE(commit_array(1).is_ok());
  fence_paused_owner();
  ASSERT_TRUE(commit_array(2).is_ok());
  simulation_.run_for(11min);
  EXPECT_THAT(commit_array(3).status().message(), testing::HasSubstr("quota_exceeded"));
  EXPECT_EQ(count_pins(), 1);
}

// See journal/bugs/pins/takeover-and-rollback-end-pins.md.
TEST_F(TakeoverTest, KnownIssueQuotaEndsNoSilentPinIfTheEpochAbortsWithoutItToo) {
  create_silent_pin(/*quota_bytes=*/0, /*is_replication_deferred=*/false);
  call_leader(fmt::format("update_container <container: 1 settings <quota_bytes: {}>>",
                          kArrayBytes * 3 / 2));
  EXPECT_THAT(commit_array(3).status().message(), testing::HasSubstr("quota_exceeded"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_pins(), 1), "count_pins");
}

TEST_F(TakeoverTest, SilentPinThatRetainsOnlyKeysAbortsNoEpochThroughTheQuota) {
  const auto commit_keys = [this](EpochNumber epoch) -> Status {
    const auto writer = open_epoch(epoch);
    const auto table = *run(writer->require_key_value("table"));
    for (int index = 0; index < 5000; ++index) {
      RETURN_IF_ERROR(run(writer->put(*table, std::to_string(index), "")));
    }
    return run(writer->commit()).status();
  };
  call_leader("update_container <container: 1 settings <retain_count: 1>>");
  ASSERT_TRUE(commit_keys(1).is_ok());
  fence_paused_owner();
  ASSERT_TRUE(commit_keys(2).is_ok());
  simulation_.run_for(11min);
  wire::Message request;
  request.mutable_get_container()->set_container(container_->get_id().value);
  request.mutable_get_container()->set_include_usage(true);
  call_leader(fmt::format("update_container <container: 1 settings <quota_bytes: {}>>",
                          query_leader(request).container_info().used_bytes() * 3 / 4));
  const auto writer = open_epoch(3);
  ASSERT_TRUE(run(writer->put(**run(writer->require_key_value("table")), "key", "")).is_ok());
  EXPECT_EQ(run(writer->commit()).status().to_string(), "ok");
}

TEST_F(TakeoverTest, NewLeaderAbortsNoEpochForThePinOfASilentFencedOwner) {
  create_silent_pin(kArrayBytes * 5 / 2, /*is_replication_deferred=*/false);
  restart_coordinator();
  EXPECT_EQ(commit_array(3).status().to_string(), "ok");
  EXPECT_EQ(count_pins(), 0);
}

TEST_F(TakeoverTest, SilentPinEndsBeforeStallTimeoutIfDeferredCopiesNeedAServerThatIsDown) {
  create_silent_pin(kArrayBytes * 7 / 2, /*is_replication_deferred=*/true);
  server_nodes_[2]->pause();
  simulation_.run_for(3s);
  for (const EpochNumber epoch : {3, 4, 5})
    EXPECT_LT(measure_duration([&] { EXPECT_TRUE(commit_array(epoch).is_ok()); }), 30s);
  EXPECT_EQ(count_pins(), 0);
}

TEST_F(TakeoverTest, SilentPinStaysWhileDeferredCopiesMakeProgress) {
  create_silent_pin(kArrayBytes * 7 / 2, /*is_replication_deferred=*/true);
  for (EpochNumber epoch = 3; epoch <= 8; ++epoch) ASSERT_TRUE(commit_array(epoch).is_ok());
  EXPECT_EQ(count_pins(), 1);
}

TEST_F(TakeoverTest, PinOfASilentFencedOwnerStaysWhileEpochsFitTheQuota) {
  call_leader(
      fmt::format("update_container <container: 1 settings <retain_count: 1 quota_bytes: {}>>",
                  kArrayBytes * 7 / 2));
  ASSERT_TRUE(commit_array(1).is_ok());
  fence_paused_owner();
  simulation_.run_for(11min);
  for (EpochNumber epoch = 2; epoch <= 20; ++epoch) ASSERT_TRUE(commit_array(epoch).is_ok());
  EXPECT_EQ(count_pins(), 1);
}

TEST_F(TakeoverTest, PinOfASilentFencedOwnerEndsBeforeTheServersAreFull) {
  for (SimulatedNode* node : server_nodes_)
    node->get_disk().get_options().capacity_bytes = 32 * kArrayBytes;
  ASSERT_TRUE(commit_array(1).is_ok());
  fence_paused_owner();
  simulation_.run_for(11min);
  EXPECT_EQ(count_pins(), 1);
  for (SimulatedNode* node : server_nodes_)
    node->get_disk().get_options().capacity_bytes = 5 * kArrayBytes;
  for (const EpochNumber epoch : {2, 3, 4}) {
    ASSERT_EQ(commit_array(epoch).status().to_string(), "ok");
    simulation_.run_for(10s);
    EXPECT_EQ(count_pins(), 0);
  }
}

TEST_F(TakeoverTest, SilentPinsDoNotPreventARetainCountThatFitsWithoutThem) {
  for (SimulatedNode* node : server_nodes_)
    node->get_disk().get_options().capacity_bytes = 32 * kArrayBytes;
  for (EpochNumber epoch = 1; epoch <= 10; ++epoch) {
    ASSERT_TRUE(commit_array(epoch).is_ok());
    if (epoch <= 8) fence_paused_owner();
  }
  simulation_.run_for(11min);
  const auto set_retain_count = [this](uint32_t retain_count) {
    return run(container_->set_retention({.retain_count = retain_count})).code();
  };
  EXPECT_EQ(set_retain_count(32), ErrorCode::kNoSpace);
  simulation_.run_for(10s);
  EXPECT_EQ(count_pins(), 8);
  EXPECT_EQ(set_retain_count(22), ErrorCode::kOk);
  simulation_.run_for(10s);
  EXPECT_EQ(count_pins(), 0);
}

// No forecast has the size of a container's first epoch.
TEST_F(TakeoverTest, PinOfASilentFencedOwnerEndsOnceAnOpenEpochFillsHalfOfAServer) {
  for (SimulatedNode* node : server_nodes_)
    node->get_disk().get_options().capacity_bytes = 3 * kArrayBytes;
  fence_paused_owner();
  simulation_.run_for(11min);
  EXPECT_EQ(count_pins(), 1);
  const auto writer = open_epoch(1);
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(write_array(*writer).is_ok());
  simulation_.run_for(2s);
  EXPECT_EQ(count_pins(), 0);
}

}  // namespace
}  // namespace epochstore::client
