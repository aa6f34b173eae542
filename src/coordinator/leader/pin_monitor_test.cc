#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class PinMonitorTest : public ClusterTest {
 protected:
  PinMonitorTest() {
    start_cluster(3, 2);
    EXPECT_EQ(commit_epoch(1), 3);
  }

  int count_pins() {
    return call_leader(parse_text("list_pins <container: 1>"))->message.pin_list().pins_size();
  }

  void restart_leader() {
    const uint32_t leader = find_leader();
    stop_coordinator(leader);
    find_leader();
    start_coordinator(leader);
  }

  std::unique_ptr<LeaderChannel> connect_analyst() {
    const uint64_t id =
        call_leader(parse_text("issue_credential <container: 1>"))->message.credential_info().id();
    return connect_client({Access::kReadOnly, ContainerId(1), id});
  }

  Response call_as(LeaderChannel& client, std::string_view text) {
    return simulation_.run_task(start_call(client, parse_text("{}", text)));
  }

  std::vector<uint64_t> list_pins_to_check(LeaderChannel& client, std::string_view host) {
    const Response response =
        call_as(client, fmt::format("get_container <name: 'ocean' process <host: '{}'>>", host));
    std::vector<uint64_t> pins;
    for (const auto& pin : response->message.container_info().pins_to_check())
      pins.push_back(pin.pin());
    return pins;
  }
};

TEST_F(PinMonitorTest, AgeRulesCountIdleTimeBeforeALeaderChange) {
  expect_success(
      parse_text("update_container <container: 1 settings <retain_count: 1 retain_by_age "
                 "<rules <interval_ms: 60000 duration_ms: 3600000>>>>"));
  for (const EpochNumber epoch : {2, 3, 4}) {
    simulation_.run_for(3min);
    restart_leader();
    commit_epoch(epoch);
  }
  EXPECT_THAT(call_leader(parse_text("get_container <container: 1>"))
                  ->message.container_info()
                  .retained_epochs(),
              ElementsAre(1, 2, 3, 4));
}

TEST_F(PinMonitorTest, TimeToLiveIgnoresWallClocks) {
  for (const auto& [pin, skew] : {std::pair(11, 2h), std::pair(12, -4h)}) {
    expect_success(make_acquire(pin, "time_to_live_ms: 60000"));
    const Time start_time = get_time();
    for (simulation::SimulatedNode* node : nodes_) node->shift_wall_clock(skew);
    restart_leader();
    simulation_.run_for(start_time + 59s - get_time());
    EXPECT_EQ(count_pins(), 1);
    simulation_.run_for(10s);
    EXPECT_EQ(count_pins(), 0);
  }
}

TEST_F(PinMonitorTest, LeaderChangesDoNotRestartTimeToLive) {
  expect_success(make_acquire(11, "time_to_live_ms: 30000"));
  for (int round = 0; round < 5; ++round) {
    simulation_.run_for(10s);
    restart_leader();
  }
  EXPECT_EQ(count_pins(), 0);
}

TEST_F(PinMonitorTest, RenewalExtendsButNeverShortensTimeToLive) {
  expect_success(make_acquire(11, "time_to_live_ms: 10000"));
  expect_success(make_acquire(12));
  expect_success(parse_text("renew_pin <container: 1 pin: 12 time_to_live_ms: 1>"));
  for (int round = 0; round < 3; ++round) {
    simulation_.run_for(9s);
    expect_success(parse_text("renew_pin <container: 1 pin: 11>"));
  }
  expect_success(parse_text("renew_pin <container: 1 pin: 11 time_to_live_ms: 30000>"));
  expect_success(parse_text("renew_pin <container: 1 pin: 11 time_to_live_ms: 1>"));
  simulation_.run_for(29s);
  EXPECT_EQ(count_pins(), 2);
  simulation_.run_for(2s);
  EXPECT_EQ(count_pins(), 1);
  EXPECT_THAT(call_leader(parse_text("renew_pin <container: 1 pin: 11>")),
              has_code(ErrorCode::kSnapshotReleased));
}

TEST_F(PinMonitorTest, CredentialChecksAndPrunesOnlyItsOwnPins) {
  const auto alice = connect_analyst();
  const auto bob = connect_analyst();
  EXPECT_THAT(call_as(*alice, "acquire_pin <container: 1 pin: 11 holder <host: 'a'>>"), is_ok());
  EXPECT_THAT(list_pins_to_check(*bob, "a"), IsEmpty());
  EXPECT_THAT(list_pins_to_check(*alice, "b"), IsEmpty());
  EXPECT_THAT(list_pins_to_check(*alice, "a"), ElementsAre(11));
  EXPECT_THAT(list_pins_to_check(*alice, "a"), IsEmpty());
  simulation_.run_for(1100ms);
  EXPECT_THAT(list_pins_to_check(*alice, "a"), ElementsAre(11));
  restart_leader();
  EXPECT_THAT(list_pins_to_check(*alice, "a"), ElementsAre(11));
  simulation_.run_for(1100ms);
  // The check after a refused pin does not hide the pin from the next client.
  EXPECT_THAT(call_as(*alice, "get_container <container: 1 process <host: 'a'>>"), is_ok());
  EXPECT_THAT(list_pins_to_check(*alice, "a"), ElementsAre(11));

  for (const char* text :
       {"prune_pins <container: 1 pins: 11>", "renew_pin <container: 1 pin: 11>"}) {
    EXPECT_THAT(call_as(*bob, text), has_code(ErrorCode::kPermissionDenied));
  }
  EXPECT_THAT(call_as(*alice, "prune_pins <container: 1 pins: 11 pins: 12>"), is_ok());
  EXPECT_EQ(count_pins(), 0);
}

}  // namespace
}  // namespace epochstore::coordinator
