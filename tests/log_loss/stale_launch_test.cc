// Launches that stay alive while the coordinators lose the join of their epoch.
#include "epochstore/limits.h"
#include "log_loss/test_cluster.h"

namespace epochstore::log_loss {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

// The stale launch runs on a node of its own, which the test disconnects like a suspended job.
class StaleLaunchTest : public testing::Test, public TestCluster {
 protected:
  StaleLaunchTest() {
    EXPECT_EQ(create_container("ocean").to_string(), "ok");
    EXPECT_EQ(commit_epoch(1).to_string(), "ok");
    simulation.run_for(20s);
    container_ = *simulation.run_task(core_.open_container("ocean"));
  }

  Result<std::unique_ptr<client::RankWriter>> open_epoch(EpochNumber epoch) {
    return simulation.run_task(container_->open_epoch(epoch, {.run_id = "run"}));
  }
  std::string commit(client::RankWriter& writer) {
    return simulation.run_task(writer.commit()).status().to_string();
  }
  void lose_and_rebuild_log() {
    replace_logs({});
    start_coordinators();
    ASSERT_EQ(install_log(*rebuild_log()).to_string(), "ok");
  }
  void restore_backup(const Images& backup) {
    replace_logs(backup);
    start_coordinators();
  }
  void evict_outcome_details(EpochNumber first_epoch) {
    const auto client = make_client();
    const auto container = *simulation.run_task(client->open_container("ocean"));
    for (EpochNumber epoch = first_epoch; epoch <= 3 + kMaxOpenEpochCount; ++epoch) {
      ASSERT_EQ(commit(**simulation.run_task(container.open_epoch(epoch, {"new"}))), "ok");
    }
  }
  void evict_opening_positions() {
    for (EpochNumber epoch = 2000; epoch < 2064; ++epoch) {
      restore_backup(replace_logs({}));
      ASSERT_EQ(commit_epoch(epoch, 0, /*chunk_count=*/1).to_string(), "ok");
    }
  }
  // The launch does not learn of the decision.
  void commit_and_suspend(client::RankWriter& writer) {
    for (const auto* coordinator : coordinator_nodes) {
      simulation.get_network().block_link(coordinator->get_host(), node_.get_host());
    }
    writer.finish();
    simulation.run_for(2s);
    node_.pause();
    simulation.get_network().reset_connections(node_.get_host());  // Drops the queued decision.
  }
  void resume_launch() {
    simulation.get_network().unblock_all_links();
    node_.resume();
  }

  simulation::SimulatedNode& node_ = simulation.add_node("stale-launch");
  client::ClientCore core_{node_, definition, {}};
  std::optional<client::ContainerClient> container_;
};

TEST_F(StaleLaunchTest, RebuiltLogHandsOutNoNumberThatWasJoined) {
  const auto second = *open_epoch(2);
  const auto third = *open_epoch(3);
  node_.pause();
  lose_and_rebuild_log();
  const auto client = make_client();
  const auto container = *simulation.run_task(client->open_container("ocean"));
  EXPECT_GT(*simulation.run_task(container.get_next_epoch()), 1 + kMaxOpenEpochCount);
  node_.resume();
}

TEST_F(StaleLaunchTest, CommitOfAReusedNumberIsNotItsOwn) {
  const auto writer = *open_epoch(2);
  node_.pause();
  // The second rebuild leaves only a range of committed epochs, without their details.
  lose_and_rebuild_log();
  ASSERT_EQ(commit_epoch(2).to_string(), "ok");
  simulation.run_for(2s);
  lose_and_rebuild_log();
  node_.resume();
  EXPECT_THAT(commit(*writer), StartsWith("epoch_aborted"));
  EXPECT_EQ(check_snapshot(), "epoch 2");
}

TEST_F(StaleLaunchTest, LearnsOfItsCommitFromTheRebuiltLog) {
  const auto writer = *open_epoch(2);
  for (const auto* coordinator : coordinator_nodes) {
    simulation.get_network().block_link(coordinator->get_host(), node_.get_host());
  }
  writer->finish();
  simulation.run_for(2s);
  node_.pause();
  lose_and_rebuild_log();
  lose_and_rebuild_log();
  for (const auto* coordinator : coordinator_nodes) {
    simulation.get_network().unblock_link(coordinator->get_host(), node_.get_host());
  }
  node_.resume();
  EXPECT_EQ(commit(*writer), "ok");
}

TEST_F(StaleLaunchTest, NeitherJoinsNorTakesOverAfterARebuild) {
  lose_and_rebuild_log();
  EXPECT_THAT(open_epoch(2).status().to_string(), StartsWith("fenced"));
  EXPECT_THAT(simulation.run_task(container_->take_over({"run"})).status().message(),
              HasSubstr("log was rebuilt"));
}

// A requeued job repeats its run id, and a late rank of the old launch connects anew.
TEST_F(StaleLaunchTest, ItsOwnerGenerationIsNotReusedAfterARebuild) {
  const uint64_t stale_generation =
      simulation.run_task(container_->take_over({.run_id = "run", .force = true}))
          ->owner_generation;
  lose_and_rebuild_log();
  const auto client = make_client();
  const auto container = *simulation.run_task(client->open_container("ocean"));
  const auto takeover = *simulation.run_task(container.take_over({"run"}));
  const EpochOptions options{.run_id = "run", .owner_generation = stale_generation};
  const auto writer = simulation.run_task(container.open_epoch(takeover.next_epoch, options));
  EXPECT_THAT(writer.status().to_string(), StartsWith("fenced"));
}

TEST_F(StaleLaunchTest, BackupThatLacksOnlyItsJoin) {
  const Images backup = copy_logs();
  const auto reused = *open_epoch(2);
  const auto unused =
      *simulation.run_task(container_->open_epoch(3, {.run_id = "run", .independent = true}));
  node_.pause();
  restore_backup(backup);
  ASSERT_EQ(commit_epoch(2).to_string(), "ok");
  node_.resume();
  EXPECT_THAT(commit(*reused), StartsWith("epoch_aborted"));
  EXPECT_THAT(commit(*unused), StartsWith("epoch_aborted"));
  EXPECT_EQ(check_snapshot(), "epoch 2");
}

TEST_F(StaleLaunchTest, CommitWithAForgottenOriginIsNotItsOwn) {
  const Images backup = copy_logs();
  const auto writer = *open_epoch(2);
  node_.pause();
  restore_backup(backup);
  evict_outcome_details(/*first_epoch=*/2);
  node_.resume();
  EXPECT_THAT(commit(*writer), HasSubstr("no longer recorded"));
}

TEST_F(StaleLaunchTest, LearnsOfAnOldCommitFromALogThatHasItsJoin) {
  const auto writer = *open_epoch(2);
  commit_and_suspend(*writer);
  evict_outcome_details(/*first_epoch=*/3);
  restore_backup(replace_logs({}));  // A restart on the current logs.
  resume_launch();
  EXPECT_EQ(commit(*writer), "ok");
  EXPECT_EQ(open_epoch(5000).status().to_string(), "ok");
}

TEST_F(StaleLaunchTest, LearnsOfAnOldCommitAfter64Leaderships) {
  const auto writer = *open_epoch(2);
  commit_and_suspend(*writer);
  evict_outcome_details(/*first_epoch=*/3);
  evict_opening_positions();
  resume_launch();
  EXPECT_EQ(commit(*writer), "ok");
  EXPECT_EQ(open_epoch(5000).status().to_string(), "ok");
}

TEST_F(StaleLaunchTest, OldCommitOfAReusedNumberIsNotItsOwnAfter64Leaderships) {
  const Images backup = copy_logs();
  const auto writer = *open_epoch(2);
  node_.pause();
  restore_backup(backup);
  evict_outcome_details(/*first_epoch=*/2);
  evict_opening_positions();
  node_.resume();
  EXPECT_THAT(commit(*writer), HasSubstr("no longer recorded"));
}

// A client takes the answer to its abort as the decision, if that arrives first.
TEST_F(StaleLaunchTest, AbortIsNotAnsweredWithTheCommitOfAReusedNumber) {
  lose_and_rebuild_log();
  ASSERT_EQ(commit_epoch(2).to_string(), "ok");
  wire::Message request;
  wire::AbortEpochRequest& abort = *request.mutable_abort_epoch();
  abort.set_container(container_->get_id().value);
  abort.set_epoch(2);
  abort.set_rank(0);
  abort.mutable_origin()->set_rebuild_id(0);  // It joined before any rebuild.
  EXPECT_EQ(call_leader(request)->message.epoch_info().state(), wire::EpochInfo::ABORTED);
}

TEST_F(StaleLaunchTest, ReusedNumberSatisfiesNoDependency) {
  const Images backup = copy_logs();
  const auto writer = *open_epoch(2);
  node_.pause();
  restore_backup(backup);
  ASSERT_EQ(commit_epoch(2).to_string(), "ok");
  node_.resume();
  EXPECT_THAT(open_epoch(3).status().message(), HasSubstr("it depends on epoch 2"));
}

}  // namespace
}  // namespace epochstore::log_loss
