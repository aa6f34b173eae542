// Readers of a container while the servers cannot record its next commit.
#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"

namespace epochstore::log_loss {
namespace {

using coordinator::parse_text;
using simulation::DiskFailure;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

// The container retains one epoch, so the commit of epoch 2 releases epoch 1.
class PublicationTest : public testing::Test, public TestCluster {
 protected:
  PublicationTest() {
    EXPECT_EQ(commit_epoch(1).to_string(), "ok");
    simulation.run_for(2s);
  }

  void set_disk_failure(DiskFailure failure) {
    for (const uint32_t server : failing_servers_)
      server_nodes[server]->get_disk().get_options().failure = failure;
  }

  void set_latency(uint32_t server, Duration latency) {
    auto& options = server_nodes[server]->get_disk().get_options();
    options.min_latency = options.max_latency = latency;
  }

  uint32_t find_leader() {
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) {
      const Response status =
          call_node(*coordinator_nodes[index], parse_text("get_node_status <>"));
      if (status->message.node_status().is_leader()) return index;
    }
    ADD_FAILURE() << "no coordinator leads";
    return 0;
  }

  void stop_leader() { stop_coordinator(find_leader()); }

  void start_epoch(EpochNumber epoch) {
    expected_contents[epoch] = std::string(kChunkCount * kChunkBytes, static_cast<char>(epoch));
    tasks_.spawn(write_epoch(writer_, epoch, 0, kChunkCount),
                 [this](const Status& status) { outcome_ = status.to_string(); });
  }

  // Two drives fail between the decision of epoch 2 and its installation.
  void decide_unrecorded_commit() {
    start_epoch(2);
    ASSERT_TRUE(simulation.run_until([&] { return count_commits() == 2; }));
    set_disk_failure(DiskFailure::kReadOnly);
  }

  // One server is down, and the drive of another hangs after the decision of epoch 2.
  void stop_leader_during_hung_record() {
    stop_server(2);
    ASSERT_TRUE(name_snapshot("first").is_ok());
    start_epoch(2);
    ASSERT_TRUE(simulation.run_until([&] { return count_commits() == 2; }));
    set_latency(1, 2min);
    simulation.run_for(100ms);
    stop_leader();
  }

  // The drives fail after epoch 3 is sealed, and before its turn.
  void queue_epoch_across_disk_failure() {
    const auto earlier = *simulation.run_task(container_.open_epoch(2, {"other"}));
    start_epoch(3);
    simulation.run_for(2s);
    set_disk_failure(DiskFailure::kReadOnly);
    // Its record fails on those drives.
    ASSERT_TRUE(call_leader(coordinator::make_acquire(9)).is_ok());
    ASSERT_TRUE(call_leader(coordinator::make_release(9)).is_ok());
    simulation.run_for(10s);
    ASSERT_THAT(describe_problems(*server_nodes[1]), StartsWith("disk_failed"));
    ASSERT_TRUE(call_leader(parse_text("abort_epoch <container: 1 epoch: 2>")).is_ok());
  }

  void expect_commit_after_disk_recovery(EpochNumber epoch) {
    EXPECT_EQ(outcome_, "");
    set_disk_failure(DiskFailure::kNone);
    simulation.run_for(60s);
    EXPECT_EQ(outcome_, "ok");
    EXPECT_EQ(check_snapshot(), fmt::format("epoch {}", epoch));
    EXPECT_THAT(check_snapshot({.epoch = 1}), StartsWith("snapshot_released"));
  }

  // Commits epoch 2 while server 2 is down, and stops all nodes.
  void restore_backup_without_publication() {
    stop_server(2);
    ASSERT_TRUE(name_snapshot("first").is_ok());  // The publication then makes no revision.
    start_epoch(2);
    ASSERT_TRUE(simulation.run_until([&] { return count_commits() == 2; }));
    set_latency(1, 100ms);
    simulation.run_for(100ms);
    const Images backup = copy_logs();
    ASSERT_TRUE(simulation.run_until([&] { return outcome_ == "ok"; }));
    replace_logs(backup);
    stop_servers();
  }

  client::ClientCore writer_{simulation.add_node("job"), definition, {.unreachable_timeout = 1h}};
  const std::unique_ptr<client::ClientCore> client_ = make_client();
  const client::ContainerClient container_ =
      *simulation.run_task(client_->create_container("ocean", {.retain_count = 1}));
  std::vector<uint32_t> failing_servers_ = {1, 2};
  std::string outcome_;
  TaskScope tasks_;
};

TEST_F(PublicationTest, ReadersGetThePublishedEpoch) {
  decide_unrecorded_commit();
  EXPECT_EQ(check_snapshot(), "epoch 1");
  simulation.run_for(30s);  // Aggregation would have removed epoch 1.
  const Time start_time = server_nodes[0]->get_time();
  EXPECT_EQ(check_snapshot(), "epoch 1");
  EXPECT_LT(server_nodes[0]->get_time() - start_time, definition.settings.suspect_timeout);
  EXPECT_THAT(check_snapshot({.epoch = 2}), StartsWith("not_found"));
  expect_commit_after_disk_recovery(2);
}

TEST_F(PublicationTest, QueriesDescribeTheCommitAsUndecided) {
  decide_unrecorded_commit();
  const auto query = [this](const wire::Message& request) {
    const Response response = call_leader(request);
    return response.is_ok() ? response->message : wire::Message();
  };
  const wire::ContainerList list = query(parse_text("list_containers <>")).container_list();
  ASSERT_EQ(list.containers_size(), 1);
  for (const wire::ContainerInfo& info :
       {list.containers(0), query(parse_text("get_container <container: 1>")).container_info(),
        query(parse_text("wait_for_epoch <container: 1 epoch: 1>")).container_info()}) {
    EXPECT_EQ(info.highest_committed_epoch(), 1);
    EXPECT_THAT(info.retained_epochs(), ElementsAre(1));
    EXPECT_THAT(info.open_epochs(), ElementsAre(2));
  }
  EXPECT_EQ(query(parse_text("get_epoch <container: 1 epoch: 2>")).epoch_info().state(),
            wire::EpochInfo::SEALING);
  EXPECT_EQ(query(parse_text("list_epochs <container: 1>")).epoch_list().epochs(1).state(),
            wire::EpochInfo::SEALING);
  EXPECT_EQ(simulation.run_task(container_.wait_for_epoch(2, 3s)).status().code(),
            ErrorCode::kTimeout);
  expect_commit_after_disk_recovery(2);
}

TEST_F(PublicationTest, HeldQueriesListTheEpochsThatAreRetainedAfterThePublication) {
  LeaderChannel channel(simulation.add_node("reader"), definition);
  for (const EpochNumber epoch : {2, 3}) {
    start_epoch(epoch);
    ASSERT_TRUE(simulation.run_until([&] { return count_commits() == epoch; }));
    for (const uint32_t server : failing_servers_) server_nodes[server]->pause();
    Completion<Response> get_completion, list_completion, pin_completion;
    channel.call(parse_text("get_container <container: 1 include_commit_times: true>"), 1min,
                 get_completion.make_callback());
    channel.call(parse_text("list_containers <>"), 1min, list_completion.make_callback());
    simulation.run_for(50ms);
    std::vector<EpochNumber> expected_epochs = {epoch};
    if (epoch == 3) {  // This pin of epoch 2 is later than the queries.
      channel.call(coordinator::make_acquire(7), 1min, pin_completion.make_callback());
      simulation.run_for(50ms);
      expected_epochs = {2, 3};
    }
    for (const uint32_t server : failing_servers_) server_nodes[server]->resume();
    simulation.run_for(2s);
    const auto info = simulation.run_task(std::move(get_completion))->message.container_info();
    EXPECT_THAT(info.retained_epochs(), testing::ElementsAreArray(expected_epochs));
    EXPECT_EQ(info.retained_commit_unix_ms_size(), info.retained_epochs_size());
    const auto list = simulation.run_task(std::move(list_completion))->message.container_list();
    EXPECT_THAT(list.containers(0).retained_epochs(), testing::ElementsAreArray(expected_epochs));
  }
}

TEST_F(PublicationTest, LaterLeadersServeThePublishedEpoch) {
  decide_unrecorded_commit();
  // The reads add log entries, so the later leaders start from a log snapshot.
  for (int restart_count = 0; restart_count < 5; ++restart_count) {
    replace_logs(replace_logs({}));
    start_coordinators();
    ASSERT_EQ(check_snapshot(), "epoch 1");
  }
  expect_commit_after_disk_recovery(2);
}

TEST_F(PublicationTest, BackupThatLacksOnlyAPublicationHidesNoCommit) {
  ASSERT_NO_FATAL_FAILURE(restore_backup_without_publication());
  for (const uint32_t server : {1, 2}) start_server(server);
  set_latency(2, 1s);
  start_coordinators();
  stop_leader();
  const Response response = call_leader(coordinator::make_acquire(7));
  ASSERT_EQ(response.status().to_string(), "ok");
  EXPECT_EQ(response->message.pin_info().epoch(), 2);
}

TEST_F(PublicationTest, InheritedCommitDelaysNoPinOfANamedSnapshot) {
  stop_leader_during_hung_record();
  const Time start_time = server_nodes[0]->get_time();
  const auto snapshot = simulation.run_task(container_.acquire_snapshot({.name = "first"}));
  ASSERT_EQ(snapshot.status().to_string(), "ok");
  EXPECT_EQ((*snapshot)->get_epoch(), 1);
  EXPECT_LT(server_nodes[0]->get_time() - start_time, 10s);
}

TEST_F(PublicationTest, InheritedCommitDelaysNoReader) {
  stop_leader_during_hung_record();
  const auto expect_prompt_answers = [this] {
    const Time start_time = server_nodes[0]->get_time();
    EXPECT_TRUE(simulation.run_task(make_client()->open_container("ocean")).is_ok());
    EXPECT_TRUE(call_leader(parse_text("list_containers <>")).is_ok());
    EXPECT_EQ(check_snapshot(), "epoch 1");
    EXPECT_LT(server_nodes[0]->get_time() - start_time, 10s);
  };
  expect_prompt_answers();
  start_coordinators();
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) {  // A rolling restart.
    stop_coordinator(index);
    start_coordinators();
  }
  expect_prompt_answers();
  EXPECT_EQ(describe_problems(*server_nodes[1]), "");  // Its drive does not count as failed yet.
}

TEST_F(PublicationTest, CoordinatorThatOutlivesARestoreHidesNoCommit) {
  // The publication of epoch 2 then makes no revision.
  ASSERT_TRUE(name_snapshot("first").is_ok());
  const uint32_t survivor = (find_leader() + 1) % kCoordinatorCount;
  const std::array restored_indexes = {(survivor + 1) % kCoordinatorCount,
                                       (survivor + 2) % kCoordinatorCount};
  const Images backup = copy_logs();  // The survivor has the longest log, so it will lead.
  stop_server(2);
  start_epoch(2);
  ASSERT_TRUE(simulation.run_until([&] { return count_commits() == 2; }));
  set_latency(1, 100ms);
  simulation.run_for(100ms);
  simulation.isolate_node(*coordinator_nodes[survivor]);
  ASSERT_TRUE(simulation.run_until([&] { return outcome_ == "ok"; }));
  for (const uint32_t index : restored_indexes) {
    stop_coordinator(index);
    coordinator_nodes[index]->get_disk().restore_image(backup[index]);
  }
  stop_servers();
  simulation.run_for(1min);
  simulation.get_network().unblock_all_links();
  for (const uint32_t server : {1, 2}) start_server(server);
  set_latency(2, 1s);
  start_coordinators();
  ASSERT_EQ(find_leader(), survivor);
  const Response response = call_leader(coordinator::make_acquire(7));
  ASSERT_EQ(response.status().to_string(), "ok");
  EXPECT_EQ(response->message.pin_info().epoch(), 2);
}

TEST_F(PublicationTest, RestartOfAllCoordinatorsDoesNotDelayOpenContainer) {
  stop_leader_during_hung_record();
  replace_logs(replace_logs({}));
  start_coordinators();
  EXPECT_EQ(check_snapshot({.name = "first"}), "epoch 1");
  EXPECT_THAT(check_snapshot(), StartsWith("timeout"));
  EXPECT_EQ(call_leader(parse_text("get_container <container: 1>")).status().code(),
            ErrorCode::kTimeout);
  start_server(2);
  simulation.run_for(2s);  // Until the publication, a reader rightly gets epoch 1.
  EXPECT_EQ(check_snapshot(), "epoch 2");
}

// The running nodes cannot tell this history from that of the previous test.
TEST_F(PublicationTest, BackupThatLacksAPublicationHidesNoCommitWhileADriveHasFailed) {
  ASSERT_NO_FATAL_FAILURE(restore_backup_without_publication());
  server_nodes[2]->get_disk().get_options().failure = DiskFailure::kMountedReadOnly;
  for (const uint32_t server : {0, 2}) start_server(server);
  start_coordinators();
  simulation.run_for(1min);
  EXPECT_THAT(check_snapshot(), StartsWith("timeout"));
  start_server(1);
  EXPECT_EQ(check_snapshot(), "epoch 2");
}

TEST_F(PublicationTest, UnpublishedCommitReleasesNoEpoch) {
  ASSERT_TRUE(call_leader(parse_text("update_container <container: 1 settings <retain_count: 2>>"))
                  .is_ok());
  ASSERT_EQ(commit_epoch(2).to_string(), "ok");
  start_epoch(3);
  ASSERT_TRUE(simulation.run_until([&] { return count_commits() == 3; }));
  set_disk_failure(DiskFailure::kReadOnly);
  EXPECT_EQ(check_snapshot(), "epoch 2");
  simulation.run_for(30s);  // Aggregation would have removed epoch 1.
  EXPECT_EQ(check_snapshot({.epoch = 1}), "epoch 1");
  const Response response = call_leader(parse_text("get_container <container: 1>"));
  EXPECT_THAT(response->message.container_info().retained_epochs(), ElementsAre(1, 2));
  expect_commit_after_disk_recovery(3);
}

TEST_F(PublicationTest, TakeoverWaitsForTheCommitAndRestartsFromIt) {
  decide_unrecorded_commit();
  LeaderChannel channel(simulation.add_node("relaunch"), definition);
  Completion<Response> completion;
  channel.call(parse_text("take_over <container: 1 run_id: 'relaunch' pin: 7>"), 2min,
               completion.make_callback());
  simulation.run_for(2s);
  EXPECT_EQ(call_leader(parse_text("list_pins <container: 1>"))->message.pin_list().pins_size(), 0);
  expect_commit_after_disk_recovery(2);
  const Response response = simulation.run_task(std::move(completion));
  ASSERT_EQ(response.status().to_string(), "ok");
  EXPECT_EQ(response->message.take_over_response().restart_epoch(), 2);
}

TEST_F(PublicationTest, EmptyCommitIsPublishedWithoutAWaitingClient) {
  ASSERT_TRUE(call_leader(coordinator::make_join(2)).is_ok());
  ASSERT_TRUE(call_leader(coordinator::make_finish(2, 0, {})).is_ok());
  simulation.run_for(100ms);
  EXPECT_EQ(call_leader(coordinator::make_acquire(7))->message.pin_info().epoch(), 2);
}

TEST_F(PublicationTest, QueuedEpochIsNotDecidedOnTheReportsOfFailedDrives) {
  queue_epoch_across_disk_failure();
  simulation.run_for(2s);
  EXPECT_EQ(count_commits(), 1);
  EXPECT_EQ(check_snapshot(), "epoch 1");
  expect_commit_after_disk_recovery(3);
}

TEST_F(PublicationTest, QueuedEpochCountsNoCopyOnAFailedDrive) {
  failing_servers_ = {1};
  queue_epoch_across_disk_failure();
  const Response response =
      call_leader(parse_text("get_epoch <container: 1 epoch: 3 wait_for_decision: true>"));
  EXPECT_EQ(response->message.epoch_info().min_copy_count(), 2);
}

TEST_F(PublicationTest, QueuedDeferredEpochGetsTwoCopiesOnWorkingDrives) {
  ASSERT_TRUE(
      call_leader(
          parse_text("update_container <container: 1 settings <is_replication_deferred: true>>"))
          .is_ok());
  failing_servers_ = {1};
  queue_epoch_across_disk_failure();
  ASSERT_TRUE(simulation.run_until([&] { return count_commits() == 2; }));
  for (const uint32_t server : {0, 1}) stop_server(server);
  server_nodes[0]->get_disk().restore_image({});
  start_server(0);
  simulation.run_for(10s);
  EXPECT_EQ(outcome_, "ok");
  EXPECT_EQ(check_snapshot(), "epoch 3");
}

TEST_F(PublicationTest, EpochThatServersCannotRecordEndsAtEpochTimeout) {
  queue_epoch_across_disk_failure();
  simulation.run_for(11min);
  EXPECT_THAT(outcome_,
              HasSubstr("epoch_timeout of 600000 ms passed while it waits for 2 servers"));
}

}  // namespace
}  // namespace epochstore::log_loss
