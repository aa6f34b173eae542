// Live processes and misconfigured servers must not cause a failure. All durations are simulated.
#include "client/copy/copy.h"
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

TEST_F(ClientFaultsTest, IdleRankKeepsItsLeaseBetweenEpochs) {
  start_cluster(3);
  CoreOptions other_options{kWriteBufferBytes, 5min};
  other_options.process.set_client_id(77);
  ClientCore other_core(simulation_.add_node("other-client"), cluster_, other_options);
  const ContainerClient other_container = *run(other_core.open_container("test"));
  for (const EpochNumber epoch : {1, 2}) {
    EpochOptions options{.run_id = "run", .writer_count = 2, .writer_timeout = 2s};
    const auto first_writer = *run(container_->open_epoch(epoch, options));
    simulation_.run_for(30s);
    options.rank = 1;
    const auto second_writer = run(other_container.open_epoch(epoch, options));
    ASSERT_EQ(second_writer.status().to_string(), "ok");
    TaskScope tasks;
    tasks.spawn(first_writer->commit(), [](const Result<CommitResult>&) {});
    EXPECT_TRUE(run((*second_writer)->commit()).is_ok());
    simulation_.run_for(1s);
  }
}

TEST_F(ClientFaultsTest, SlowReadsOfACopyAreNotAStall) {
  start_cluster(3);
  ASSERT_TRUE(commit_array(1).is_ok());
  const auto snapshot = *run(container_->acquire_snapshot({}));
  const CopyPlan plan = *run(plan_copy(*snapshot));
  const ContainerClient target = *run(core_->create_container("clone", {.stall_timeout = 4s}));
  const auto copying_rank = *run(target.open_epoch(1, {.run_id = "run", .writer_count = 2}));
  const auto idle_rank =
      *run(target.open_epoch(1, {.run_id = "run", .rank = 1, .writer_count = 2}));
  TaskScope tasks;
  tasks.spawn(idle_rank->commit(), [](const Result<CommitResult>&) {});

  for (const SimulatedNode* node : server_nodes_) disconnect_from_client(*node);
  simulation_.schedule(10s, [this] { simulation_.get_network().unblock_all_links(); });
  const SnapshotSource source(*snapshot);
  const ContainerContents previous;
  RankCopier copier(*copying_rank, plan, source, previous);
  for (uint64_t index = 0; index < plan.task_count; ++index) {
    ASSERT_EQ(run(copier.run_task(index)).to_string(), "ok");
  }
  EXPECT_EQ(run(copying_rank->commit()).status().to_string(), "ok");
}

TEST_F(ClientFaultsTest, SlowServersGetOneRecordRequestPerSuspectTimeout) {
  start_cluster(3);
  for (SimulatedNode* node : server_nodes_) {
    auto& disk = node->get_disk().get_options();
    disk.min_latency = disk.max_latency = 250ms;  // A manifest update takes 1 s.
  }
  const auto writer = open_epoch(1);
  ASSERT_EQ(run(writer->commit()).status().to_string(), "ok");
  EXPECT_LE(coordinator_node_.get_metrics().get_series("record_requests_total"), 4);
}

TEST_F(ClientFaultsTest, WriterWaitsForAQuorumBesideAServerWithAWrongKey) {
  start_cluster(3);
  server_nodes_[0]->set_wrong_key(true);
  server_nodes_[1]->set_wrong_key(true);
  const auto timer = client_node_.start_timer(5s, [&] { server_nodes_[1]->set_wrong_key(false); });
  server_nodes_[2]->pause();
  const auto resume_timer = client_node_.start_timer(5s, [&] { server_nodes_[2]->resume(); });
  EXPECT_EQ(commit_array(1).status().to_string(), "ok");
  EXPECT_EQ(verify_array().to_string(), "ok");
}

}  // namespace
}  // namespace epochstore::client
