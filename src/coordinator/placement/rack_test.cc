// Hosts and racks as units of operation, for three copies and for a code.
#include <fmt/ranges.h>

#include <numeric>

#include "coordinator/state/membership.h"
#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using Servers = std::vector<uint32_t>;
using ::testing::HasSubstr;

constexpr uint32_t kRackServerCount = 8;
constexpr double kMaxMoveFactor = 1.1;

struct Shape {
  uint32_t data_count = 1;
  uint32_t rack_count = 0;
};

class RackTest : public ClusterTest, public ::testing::WithParamInterface<Shape> {
 protected:
  void SetUp() override {
    const auto [data_count, rack_count] = GetParam();
    if (data_count > 1) creation_fields_ = fmt::format("data_count: {}", data_count);
    start_cluster(rack_count * kRackServerCount, 10 * rack_count * kRackServerCount, rack_count);
    ASSERT_EQ(commit_epoch(1), 3);
    record_learners();
  }

  static Servers list_rack(uint32_t rack, uint32_t server_count = kRackServerCount) {
    Servers servers;
    while (servers.size() < server_count) {
      servers.push_back(rack + servers.size() * GetParam().rack_count);
    }
    return servers;
  }

  void set_state(const Servers& servers, std::string_view state) {
    expect_success(parse_text("set_server_state <servers: {} state: {}>", servers, state));
  }

  Status set_maintenance(const Servers& servers, std::chrono::milliseconds duration) {
    return call_leader(parse_text("set_maintenance <servers: {} duration_ms: {}>", servers,
                                  duration.count()))
        .status();
  }

  void stop_servers(const Servers& servers) {
    for (const uint32_t server : servers) servers_[server]->stop_process();
  }

  uint32_t count_replicas(const Servers& servers) {
    const wire::ClusterStatus status = get_cluster_status();
    uint32_t count = 0;
    for (const uint32_t server : servers) count += status.servers(server).group_count();
    return count;
  }

  // The leader's metrics also count the plans that the log refuses.
  void record_learners() {
    const wire::ClusterMap& map = servers_[1]->map;
    if (std::exchange(map_version_, map.version()) != map.version()) {
      for (int group = 0; group < map.groups_size(); ++group) {
        for (const wire::Member& member : map.groups(group).members()) {
          if (member.is_learner()) learners_.emplace(group, member.server(), member.assignment());
        }
      }
    }
    timer_ = operator_node_.start_timer(20ms, [this] { record_learners(); });
  }

  // Returns the number of replicas that were copied since the last call.
  size_t take_move_count() {
    wait_until_settled();
    return std::exchange(learners_, {}).size();
  }

  // `servers` were empty, and must have nearly the mean load now.
  void expect_minimal_fill(const Servers& servers) {
    const size_t move_count = take_move_count();
    EXPECT_GE(move_count, count_replicas(servers));
    EXPECT_LE(move_count, kMaxMoveFactor * count_replicas(servers));
    // A rack that has a replica of every group can take no more.
    EXPECT_GE(count_replicas(servers), 0.85 * servers.size() * count_replicas({1}));
  }

  // Starts them 3 s apart, which is enough to fill each before the next.
  Servers add_servers(uint32_t count, std::string_view failure_domain) {
    Servers servers;
    while (servers.size() < count) {
      servers.push_back(servers_.size() + servers.size());
      expect_success(parse_text("add_server <address: 'server-{}' failure_domain: '{}'>",
                                servers.back(), failure_domain));
    }
    while (servers_.size() <= servers.back()) {
      start_server();
      simulation_.run_for(3s);
    }
    return servers;
  }

  uint64_t map_version_ = 0;
  std::set<std::tuple<int /*group*/, uint32_t /*server*/, uint64_t /*assignment*/>> learners_;
  std::unique_ptr<Timer> timer_;
};

TEST_P(RackTest, DrainAndItsReversalMoveTheMinimum) {
  for (const Servers& servers : {list_rack(0, 4), list_rack(0)}) {
    const uint32_t replica_count = count_replicas(servers);
    set_state(servers, "DRAINING");
    EXPECT_LE(take_move_count(), kMaxMoveFactor * replica_count);
    EXPECT_EQ(count_replicas(servers), 0);
    set_state(servers, "ACTIVE");
    expect_minimal_fill(servers);
  }
  EXPECT_EQ(commit_epoch(2), 3);
}

TEST_P(RackTest, DrainThatIsUndoneBeforeItsTransfersKeepsEveryReplica) {
  const wire::ClusterMap map = get_map();
  for (const auto& server : servers_) server->can_transfer = false;
  set_state(list_rack(0), "DRAINING");
  simulation_.run_for(3s);
  set_state(list_rack(0), "ACTIVE");
  wait_until_settled();
  const wire::ClusterMap final_map = get_map();
  for (const uint32_t group : std::views::iota(layout_.first_group, layout_.get_end_group())) {
    ASSERT_EQ(final_map.groups(group).DebugString(), map.groups(group).DebugString());
  }
}

TEST_P(RackTest, AddedHostAndRackTakeTheMinimum) {
  expect_minimal_fill(add_servers(4, "domain-0"));
  expect_minimal_fill(add_servers(2 * kRackServerCount, "new-rack"));
  EXPECT_EQ(commit_epoch(2), 3);
}

TEST_P(RackTest, LostRackIsRebuiltAndRefilledWithTheMinimum) {
  const uint32_t replica_count = count_replicas(list_rack(0));
  stop_servers(list_rack(0));
  EXPECT_LE(take_move_count(), kMaxMoveFactor * replica_count);
  for (const uint32_t server : list_rack(0)) {
    servers_[server]->start_process();
    simulation_.run_for(3s);
  }
  expect_minimal_fill(list_rack(0));
}

TEST_P(RackTest, StateChangesForAllServersOrNone) {
  Servers servers(servers_.size() - 2);
  std::iota(servers.begin(), servers.end(), 0);
  const uint64_t version = get_map().version();
  EXPECT_THAT(call_leader(parse_text("set_server_state <servers: {} state: DRAINING>", servers)),
              has_code(ErrorCode::kConflict));
  EXPECT_THAT(call_leader(parse_text("set_server_state <servers: [0, 999] state: DRAINING>")),
              has_code(ErrorCode::kNotFound));
  EXPECT_EQ(get_map().version(), version);
}

TEST_P(RackTest, MaintenanceDelaysTheRebuildAcrossALeaderChange) {
  const auto delay = cluster_.settings.rebuild_delay;
  ASSERT_THAT(set_maintenance(list_rack(0), 2 * delay), is_ok());
  stop_servers(list_rack(0));
  simulation_.run_for(delay);
  stop_coordinator(find_leader());
  EXPECT_EQ(commit_epoch(2), 2);
  simulation_.run_for(delay + delay / 2);
  EXPECT_EQ(sum_metric("rebuild_learners_total") + sum_metric("urgent_learners_total"), 0);
  const wire::ClusterStatus::Server server = get_cluster_status().servers(0);
  EXPECT_EQ(server.remaining_maintenance_ms(), 0);
  // The uptime since the last log entry of the previous leader does not count.
  EXPECT_GT(server.rebuild_wait_ms(), (delay / 2 - 5s) / 1ms);
  EXPECT_LT(server.rebuild_wait_ms(), delay / 1ms);
  wait_until_settled();
  EXPECT_EQ(count_replicas(list_rack(0)), 0);
}

TEST_P(RackTest, UnsafeMaintenanceIsRefused) {
  ASSERT_THAT(set_maintenance(list_rack(0), 1h), is_ok());
  EXPECT_THAT(set_maintenance(list_rack(0), 2h), is_ok());
  EXPECT_THAT(set_maintenance(list_rack(1), 1h).message(), HasSubstr("is in maintenance"));
  stop_servers(list_rack(0));
  EXPECT_EQ(commit_epoch(2), 2);
  ASSERT_THAT(set_maintenance(list_rack(0), 0h), is_ok());
  EXPECT_THAT(set_maintenance(list_rack(1), 1h).message(), HasSubstr("is down"));
  for (const uint32_t server : list_rack(0)) {
    servers_[server]->can_transfer = false;
    servers_[server]->start_process();
  }
  simulation_.run_for(3s);
  EXPECT_THAT(set_maintenance(list_rack(1), 1h).message(), HasSubstr("is catching up"));
  for (const uint32_t server : list_rack(0)) servers_[server]->can_transfer = true;
  EXPECT_EQ(take_move_count(), 0);
  EXPECT_THAT(set_maintenance(list_rack(1), 1h), is_ok());
  Servers all_servers(servers_.size());
  std::iota(all_servers.begin(), all_servers.end(), 0);
  EXPECT_THAT(set_maintenance(all_servers, 1h).message(), HasSubstr("make data unavailable"));
  EXPECT_THAT(set_maintenance({999}, 1h), has_code(ErrorCode::kNotFound));
  EXPECT_THAT(set_maintenance({1}, 1000h), has_code(ErrorCode::kLimitExceeded));
}

TEST_P(RackTest, SilenceOfItsServersDoesNotMakeAMaintenanceSafe) {
  ASSERT_THAT(set_maintenance(list_rack(0), 1h), is_ok());
  stop_servers(list_rack(0));
  stop_servers({1});
  simulation_.run_for(1s);
  EXPECT_THAT(set_maintenance({1}, 1h), has_code(ErrorCode::kConflict));
  EXPECT_THAT(set_maintenance(list_rack(0), 2h), is_ok());
}

TEST_P(RackTest, ServersInMaintenanceGetNoNewReplicas) {
  const Servers servers = {0, 1, 2};
  set_state(servers, "DRAINING");
  take_move_count();
  simulation_.run_for(5s);
  ASSERT_THAT(set_maintenance(servers, 1h), is_ok());
  set_state(servers, "ACTIVE");
  set_state({3}, "DRAINING");
  take_move_count();
  simulation_.run_for(10s);
  EXPECT_EQ(count_replicas(servers), 0);
  for (const uint32_t server : servers) {
    EXPECT_FALSE(get_cluster_status().servers(static_cast<int>(server)).is_witness());
  }
  EXPECT_THAT(call_leader(parse_text("add_layout <data_count: 1 group_count: 7>")),
              has_code(ErrorCode::kConflict));
  ASSERT_THAT(set_maintenance(servers, 0h), is_ok());
  simulation_.run_for(10s);
  EXPECT_GT(count_replicas(servers), 0);
}

TEST_P(RackTest, OnlyOneOfTwoConcurrentMaintenancesStarts) {
  const auto make_request = [](uint32_t rack) {
    return parse_text("set_maintenance <servers: {} duration_ms: 60000>", list_rack(rack));
  };
  Completion<Response> first = start_call(*client_, make_request(0));
  Completion<Response> second = start_call(*client_, make_request(1));
  EXPECT_THAT(simulation_.run_task(std::move(first)), is_ok());
  EXPECT_THAT(simulation_.run_task(std::move(second)), has_code(ErrorCode::kConflict));
}

INSTANTIATE_TEST_SUITE_P(Shapes, RackTest, ::testing::Values(Shape{1, 4}, Shape{2, 6}),
                         [](const auto& info) {
                           return fmt::format("Code{}Racks{}", info.param.data_count,
                                              info.param.rack_count);
                         });

using QuorumTest = ClusterTest;

TEST_F(QuorumTest, MaintenanceKeepsTheWitnessQuorum) {
  start_cluster(12, 1);
  wire::Message request = parse_text("set_maintenance <duration_ms: 60000>");
  const wire::ClusterMap map = get_map();
  for (uint32_t server = 0; server < 12; ++server) {
    if (!find_member(map.groups(0), ServerId(server))) {
      request.mutable_set_maintenance()->add_servers(server);
    }
  }
  EXPECT_THAT(call_leader(request).status().message(), HasSubstr("witnesses would have no quorum"));
  request.mutable_set_maintenance()->mutable_servers()->Truncate(5);
  expect_success(request);
}

TEST_F(QuorumTest, MaintenanceKeepsTwoCopiesWithRoom) {
  start_cluster(3, 1);
  ASSERT_EQ(commit_epoch(1), 3);
  const auto request_maintenance = [&] {
    simulation_.run_for(2s);
    return call_leader(parse_text("set_maintenance <servers: 0 duration_ms: 9000>"));
  };
  servers_[1]->capacity_bytes = 1500;  // It has no room for a second epoch.
  EXPECT_THAT(request_maintenance().status().message(), HasSubstr("server-1 has no room"));
  servers_[0]->capacity_bytes = 1500;
  EXPECT_THAT(request_maintenance(), is_ok());
}

TEST_F(QuorumTest, RemovedWitnessIsAProblemUntilItIsReplaced) {
  start_cluster(4, 1);
  servers_[0]->stop_process();
  expect_success(parse_text("set_server_state <servers: 0 state: REMOVED>"));
  EXPECT_EQ(get_cluster_status().problems().at(0).kind(), "witness_removed");
  simulation_.run_for(5s);
  EXPECT_THAT(get_cluster_status().problems(), ::testing::IsEmpty());
}

TEST_F(QuorumTest, MaintenanceKeepsTheCoordinatorMajority) {
  start_cluster(3, 1);
  const auto request_maintenance = [&](uint32_t index, std::vector<bool> readiness) {
    return call_leader(
        parse_text("set_maintenance <coordinators: {} is_coordinator_ready: {} duration_ms: 9000>",
                   index, readiness));
  };
  EXPECT_THAT(request_maintenance(0, {true, false, true}), has_code(ErrorCode::kConflict));
  EXPECT_THAT(request_maintenance(0, {true, true, true}), is_ok());
  EXPECT_THAT(request_maintenance(1, {true, true, true}), has_code(ErrorCode::kConflict));
  EXPECT_THAT(request_maintenance(1, {true, false, true}), has_code(ErrorCode::kConflict));
  simulation_.run_for(10s);
  EXPECT_THAT(request_maintenance(1, {true, true, true}), is_ok());
}

}  // namespace
}  // namespace epochstore::coordinator
