// What survives the entries that a majority restart with an old disk loses.
#include "log_loss/majority_restart_fixture.h"

namespace epochstore::log_loss {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class LostEntriesTest : public MajorityRestartTest {
 protected:
  using MajorityRestartTest::MajorityRestartTest;

  void start_servers() {
    for (const uint32_t rack : {0, 1, 2, 3}) set_rack_running(rack, true);
  }

  std::string send_request(const std::string& text) {
    return call_leader(parse_text("{}", text)).status().to_string();
  }

  // No server learns of the request.
  void lose_request(const std::string& text) {
    begin_lost_entries();
    stop_servers();
    ASSERT_EQ(send_request(text), "ok");
    end_lost_entries();
    start_servers();
    start_majority();
  }

  void commit_epochs(EpochNumber first_epoch, EpochNumber last_epoch) {
    for (EpochNumber epoch = first_epoch; epoch <= last_epoch; ++epoch) {
      ASSERT_EQ(commit_epoch(epoch).to_string(), "ok");
    }
  }

  std::string describe_coordinator_problems(uint32_t coordinator_count = kCoordinatorCount) {
    std::string problems;
    for (uint32_t index = 0; index < coordinator_count; ++index) {
      problems += describe_problems(*coordinator_nodes[index]);
    }
    return problems;
  }
};

TEST_F(LostEntriesTest, PinThatNoWitnessRecordedReturnsWithTheAbsentCoordinator) {
  lose_request("acquire_pin <container: 1 pin: 7 holder <client_id: 1> time_to_live_ms: 60000>");
  commit_epochs(2, 4);
  EXPECT_EQ(check_snapshot({.epoch = 1}), "epoch 1");
  EXPECT_THAT(send_request("renew_pin <container: 1 pin: 7>"), StartsWith("unavailable"));
  // A lease that was never acquired must learn of that.
  EXPECT_THAT(send_request("renew_pin <container: 1 pin: 8 client_id: 8>"),
              StartsWith("snapshot_released"));
  EXPECT_THAT(describe_coordinator_problems(2), HasSubstr("coordinators 2 have not"));

  start_coordinators();
  EXPECT_EQ(describe_coordinator_problems(), "");
  EXPECT_EQ(check_snapshot({.epoch = 1}), "epoch 1");
  EXPECT_EQ(send_request("release_pin <container: 1 pin: 7>"), "ok");
  EXPECT_THAT(check_snapshot({.epoch = 1}), StartsWith("snapshot_released"));
}

TEST_F(LostEntriesTest, LostPinSurvivesACrashOfTheReturningCoordinator) {
  lose_request("acquire_pin <container: 1 pin: 7 holder <client_id: 1>>");
  commit_epochs(2, 4);
  start_coordinator(2);
  ASSERT_TRUE(simulation.run_until([this] {
    return sum_metric("raft_snapshot_installs_total") + sum_metric("raft_truncations_total") > 0;
  }));
  stop_coordinators();
  start_coordinators();
  simulation.run_for(3s);
  EXPECT_EQ(describe_coordinator_problems(), "");
  EXPECT_EQ(check_snapshot({.epoch = 1}), "epoch 1");
}

TEST_F(LostEntriesTest, LostPinPreventsTheDeletionOfItsContainer) {
  lose_request("acquire_pin <container: 1 pin: 7 holder <client_id: 1>>");
  EXPECT_THAT(send_request("delete_container <container: 1>"), HasSubstr("only coordinators 2"));
  ASSERT_EQ(create_container("later").to_string(), "ok");
  const uint64_t id =
      call_leader(parse_text("get_container <name: 'later'>"))->message.container_info().id();
  EXPECT_EQ(send_request(fmt::format("delete_container <container: {}>", id)), "ok");
  start_coordinators();
  EXPECT_EQ(check_snapshot({.epoch = 1}), "epoch 1");
  EXPECT_EQ(send_request("release_pin <container: 1 pin: 7>"), "ok");
  EXPECT_EQ(send_request("delete_container <container: 1>"), "ok");
}

// The leader holds the request until the restart is confirmed.
TEST_F(LostEntriesTest, RefusalOfADeletionNamesOnlyTheAbsentCoordinator) {
  stop_coordinators();
  set_disk_failures(6, simulation::DiskFailure::kHung);
  start_majority();
  LeaderChannel channel(simulation.add_node("operator"), definition);
  Completion<Response> completion;
  channel.call(parse_text("delete_container <container: 1>"), 1min, completion.make_callback());
  simulation.run_for(1s);
  set_disk_failures(6, simulation::DiskFailure::kNone);
  EXPECT_THAT(simulation.run_task(std::move(completion)).status().message(),
              HasSubstr("only coordinators 2 know"));
}

TEST_F(LostEntriesTest, LostRenewalStillExtendsItsPin) {
  ASSERT_EQ(send_request("acquire_pin <container: 1 pin: 7 holder <client_id: 1> "
                         "time_to_live_ms: 8000>"),
            "ok");
  lose_request("renew_pin <container: 1 pin: 7 time_to_live_ms: 60000>");
  commit_epochs(2, 4);
  simulation.run_for(10s);
  start_coordinators();
  simulation.run_for(20s);
  EXPECT_EQ(check_snapshot({.epoch = 1}), "epoch 1");
  simulation.run_for(60s);
  EXPECT_THAT(check_snapshot({.epoch = 1}), StartsWith("snapshot_released"));
}

TEST_F(LostEntriesTest, LostRenewalOfAnUnconfirmedLeaderStillExtendsItsPin) {
  ASSERT_EQ(send_request("acquire_pin <container: 1 pin: 7 holder <client_id: 1> "
                         "time_to_live_ms: 15000>"),
            "ok");
  stop_servers();
  stop_coordinators();
  start_coordinators();
  lose_request("renew_pin <container: 1 pin: 7 time_to_live_ms: 600000>");
  commit_epochs(2, 4);
  start_coordinators();
  simulation.run_for(30s);
  EXPECT_EQ(check_snapshot({.epoch = 1}), "epoch 1");
}

TEST_F(LostEntriesTest, LostPinThatItsReaderHasReleasedDoesNotReturn) {
  lose_request("acquire_pin <container: 1 pin: 7 holder <client_id: 1>>");
  ASSERT_EQ(send_request("release_pin <container: 1 pin: 7>"), "ok");
  commit_epochs(2, 4);
  start_coordinators();
  EXPECT_THAT(check_snapshot({.epoch = 1}), StartsWith("snapshot_released"));
}

TEST_F(LostEntriesTest, LostReleaseAppliesOnceTheAbsentCoordinatorReturns) {
  ASSERT_EQ(send_request("acquire_pin <container: 1 pin: 7 holder <client_id: 1>>"), "ok");
  lose_request("release_pin <container: 1 pin: 7>");
  ASSERT_EQ(send_request("acquire_pin <container: 1 pin: 8 holder <client_id: 1>>"), "ok");
  start_coordinators();
  const Response pins = call_leader(parse_text("list_pins <container: 1>"));
  EXPECT_THAT(pins->message.pin_list().pins(),
              testing::ElementsAre(testing::Property(&wire::PinInfo::pin, 8)));
}

TEST_F(LostEntriesTest, NextEpochExceedsALostJoin) {
  begin_lost_entries();
  ASSERT_TRUE(call_leader(coordinator::make_join(2)).is_ok());
  end_lost_entries();
  start_majority();
  EXPECT_GT(call_leader(parse_text("get_container <container: 1>"))
                ->message.container_info()
                .next_epoch(),
            2);
}

TEST_F(LostEntriesTest, ReportedAbortClosesItsNumberWhileACoordinatorIsAbsent) {
  old_log_ = copy_logs()[0];
  stop_servers();
  ASSERT_TRUE(call_leader(coordinator::make_join(2)).is_ok());
  ASSERT_EQ(send_request("abort_epoch <container: 1 epoch: 2>"), "ok");
  end_lost_entries();
  start_servers();
  start_majority();
  EXPECT_EQ(call_leader(coordinator::make_join(2)).status().code(), ErrorCode::kEpochAborted);
}

// Each registration makes an entry, so more servers would soon reach the lost index.
class LostQueriesTest : public LostEntriesTest {
 protected:
  LostQueriesTest() : LostEntriesTest(/*server_count=*/3) {}
};

TEST_F(LostQueriesTest, RunningServersAcceptALowerLogIndex) {
  begin_lost_entries();
  for (int count = 0; count < 3000; ++count) {
    ASSERT_EQ(send_request("get_container <container: 1>"), "ok");
  }
  stop_servers();  // Their registrations tell them the log index.
  start_servers();
  simulation.run_for(2s);
  end_lost_entries();
  start_majority();
  EXPECT_EQ(commit_epoch(2).to_string(), "ok");
}

// Five witnesses approve the log, but cannot record the restart.
TEST_F(LostEntriesTest, ReturnOfAllCoordinatorsConfirmsARestartThatLostNothing) {
  stop_coordinators();
  set_disk_failures(5, simulation::DiskFailure::kHung);
  start_majority();
  ASSERT_THAT(get_epoch(1).status().to_string(), StartsWith("timeout"));
  start_coordinators();
  EXPECT_EQ(check_snapshot(), "epoch 1");
}

class StaleLogTest : public LostEntriesTest {};

TEST_F(StaleLogTest, RenewalsKeepAPin) {
  ASSERT_EQ(send_request("acquire_pin <container: 1 pin: 7 holder <client_id: 1> "
                         "time_to_live_ms: 8000>"),
            "ok");
  TestCluster other_cluster(/*server_count=*/12, /*seed=*/2);
  ASSERT_EQ(other_cluster.create_container("ice").to_string(), "ok");
  other_cluster.simulation.run_for(2s);
  const auto replace_disks = [&](bool is_foreign) {
    for (const uint32_t server : {0, 4}) {
      stop_server(server);
      server_nodes[server]->get_disk().restore_image(
          is_foreign ? other_cluster.server_nodes[server]->get_disk().capture_image()
                     : simulation::DiskImage());
      start_server(server);
    }
  };
  replace_disks(/*is_foreign=*/true);
  for (int count = 0; count < 10; ++count) {
    simulation.run_for(2s);
    EXPECT_EQ(send_request("renew_pin <container: 1 pin: 7>"), "ok");
  }
  ASSERT_THAT(describe_coordinator_problems(), StartsWith("log_stale"));
  replace_disks(/*is_foreign=*/false);
  simulation.run_for(2s);
  EXPECT_EQ(describe_coordinator_problems(), "");
  EXPECT_EQ(send_request("renew_pin <container: 1 pin: 7>"), "ok");
}

TEST_F(StaleLogTest, DeniesNothingThatTheCurrentLogPermits) {
  const Images backup = copy_logs();
  ASSERT_EQ(create_container("ice").to_string(), "ok");
  ASSERT_EQ(send_request("issue_credential <container: 2>"), "ok");
  ASSERT_EQ(send_request("acquire_pin <container: 1 pin: 7 holder <client_id: 1> "
                         "time_to_live_ms: 60000>"),
            "ok");
  const Principal reader{Access::kReadOnly, ContainerId(2), /*credential_id=*/1};
  const wire::Message request = parse_text("get_container <name: 'ice'>");
  ASSERT_TRUE(call_leader(request, reader).is_ok());
  replace_logs(backup);
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) start_coordinator(index);
  // The first request precedes the servers' verdict.
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(call_leader(request, reader).status().to_string(), StartsWith("unavailable"));
  }
  EXPECT_THAT(send_request("renew_pin <container: 1 pin: 7>"), StartsWith("unavailable"));
}

}  // namespace
}  // namespace epochstore::log_loss
