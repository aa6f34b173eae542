#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;

class GatewayTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster(3, 2000);
    leader_ = find_leader();
    follower_ = (leader_ + 1) % kCoordinatorCount;
  }

  static Completion<Response> start_channel_call(Channel& channel, wire::Message request) {
    Completion<Response> completion;
    channel.call(std::move(request), {}, completion.make_callback());
    return completion;
  }

  std::unique_ptr<Channel> connect_new_node(uint32_t coordinator, const Principal& principal = {}) {
    simulation::SimulatedNode& node = simulation_.add_node("client", principal);
    return std::make_unique<Channel>(
        node, node.get_network().connect(cluster_.coordinator_addresses[coordinator]),
        cluster_.settings, Channel::Handlers{});
  }

  uint32_t leader_ = 0;
  uint32_t follower_ = 0;
};

TEST_F(GatewayTest, RequestsSurviveAnElectionOnOneConnection) {
  const auto channel = connect_coordinator(follower_);
  auto held = start_channel_call(*channel, parse_text("wait_for_epoch <container: 1 epoch: 1>"));
  simulation_.run_for(1s);
  nodes_[leader_]->pause();
  auto join = start_channel_call(*channel, make_join(1));
  auto finish = start_channel_call(*channel, make_finish(1));
  EXPECT_THAT(simulation_.run_task(std::move(join)), is_ok());
  EXPECT_THAT(simulation_.run_task(std::move(finish)), is_ok());
  EXPECT_EQ(
      simulation_.run_task(std::move(held))->message.container_info().highest_committed_epoch(), 1);
}

TEST_F(GatewayTest, FollowerWithoutALeaderRefusesInsteadOfAnswering) {
  const auto channel = connect_coordinator(follower_);
  simulation_.get_network().block_link(nodes_[leader_]->get_host(), nodes_[follower_]->get_host());
  const Time start_time = get_time();
  const wire::Message read = parse_text("get_container <container: 1>");
  EXPECT_THAT(call_coordinator(*channel, read), has_code(ErrorCode::kNotLeader));
  EXPECT_THAT(call_coordinator(*channel, read), has_code(ErrorCode::kNotLeader));
  EXPECT_LT(get_time() - start_time, 1500ms);
  EXPECT_EQ(commit_epoch(1), 3);
  simulation_.get_network().unblock_all_links();
  simulation_.run_for(3s);
  EXPECT_EQ(call_coordinator(*channel, read)->message.container_info().highest_committed_epoch(),
            1);
}

TEST_F(GatewayTest, ClientTimesOutWhileNoLeaderExists) {
  stop_coordinator(leader_);
  stop_coordinator(follower_);
  Completion<Response> completion;
  client_->call(make_join(1), 3s, completion.make_callback());
  EXPECT_THAT(simulation_.run_task(std::move(completion), 6s), has_code(ErrorCode::kTimeout));
}

TEST_F(GatewayTest, ClientBacksOffWithoutALeaderAndResumesAtOnce) {
  stop_coordinator(leader_);
  stop_coordinator(follower_);
  const double initial_count = sum_metric("leaderless_sessions_total");
  auto join = start_call(*client_, make_join(1));
  simulation_.run_for(60s);
  EXPECT_LT(sum_metric("leaderless_sessions_total") - initial_count, 30);
  start_coordinator(leader_);
  start_coordinator(follower_);
  find_leader();
  EXPECT_THAT(simulation_.run_task(std::move(join), 1500ms), is_ok());
}

TEST_F(GatewayTest, ClientsLeaveAPausedLeaderAtOnceAfterASlowElection) {
  const wire::Message read = parse_text("get_container <container: 1>");
  std::vector<std::unique_ptr<LeaderChannel>> clients(12);
  for (auto& client : clients) {
    client = connect_client({});
    ASSERT_THAT(simulation_.run_task(start_call(*client, read)), is_ok());
  }
  simulation::SimulatedNode& other_follower = *nodes_[(leader_ + 2) % kCoordinatorCount];
  nodes_[leader_]->pause();
  simulation_.get_network().block_link(nodes_[follower_]->get_host(), other_follower.get_host());
  size_t answer_count = 0;
  for (const auto& client : clients) {
    client->call(read, {}, [&](const Response& response) { answer_count += response.is_ok(); });
  }
  simulation_.run_for(1300ms);
  simulation_.get_network().unblock_all_links();
  simulation_.run_for(1500ms);
  EXPECT_EQ(answer_count, clients.size());
}

TEST_F(GatewayTest, WriterTimeoutPausesOnlyWhileItsClientsLeaveASilentFollower) {
  wire::Message join = make_join(1);
  join.mutable_join_epoch()->set_writer_timeout_ms(500);
  const auto channel = connect_coordinator(follower_);
  EXPECT_THAT(call_coordinator(*channel, join), is_ok());
  nodes_[follower_]->pause();
  simulation_.run_for(2s);
  EXPECT_EQ(get_epoch(1).state(), wire::EpochInfo::OPEN);
  simulation_.run_for(4s);
  EXPECT_EQ(get_epoch(1).state(), wire::EpochInfo::ABORTED);
}

TEST_F(GatewayTest, WriterTimeoutRunsWhileAFollowerStallsRepeatedly) {
  wire::Message join = make_join(1);
  join.mutable_join_epoch()->set_writer_timeout_ms(10'000);
  EXPECT_THAT(call_coordinator(*connect_coordinator(leader_), join), is_ok());
  const auto idle_channel = connect_coordinator(follower_);
  EXPECT_THAT(call_coordinator(*idle_channel, parse_text("heartbeat <>")), is_ok());
  for (int count = 0; count < 15; ++count) {
    nodes_[follower_]->pause();
    simulation_.run_for(2s);
    nodes_[follower_]->resume();
    simulation_.run_for(50ms);
  }
  EXPECT_EQ(get_epoch(1).state(), wire::EpochInfo::ABORTED);
}

TEST_F(GatewayTest, StallsOfAFollowerExtendATimeoutByAFixedTime) {
  wire::Message join = make_join(1);
  join.mutable_join_epoch()->set_writer_timeout_ms(60'000);
  EXPECT_THAT(call_coordinator(*connect_coordinator(leader_), join), is_ok());
  const auto idle_channel = connect_coordinator(follower_);
  for (int count = 0; count < 36; ++count) {
    EXPECT_THAT(call_coordinator(*idle_channel, parse_text("heartbeat <>")), is_ok());
    if (count == 28) EXPECT_EQ(get_epoch(1).state(), wire::EpochInfo::OPEN);
    nodes_[follower_]->pause();
    simulation_.run_for(2s);
    nodes_[follower_]->resume();
    simulation_.run_for(50ms);
  }
  EXPECT_EQ(get_epoch(1).state(), wire::EpochInfo::ABORTED);
}

TEST_F(GatewayTest, ResumedFollowerDropsTheRequestsOfItsPause) {
  const auto channel = connect_coordinator(follower_);
  EXPECT_THAT(call_coordinator(*channel, parse_text("heartbeat <>")), is_ok());
  nodes_[follower_]->pause();
  auto pin = start_channel_call(*channel, make_acquire(11));
  simulation_.run_for(10s);
  nodes_[follower_]->resume();
  EXPECT_THAT(simulation_.run_task(std::move(pin)), has_code(ErrorCode::kUnavailable));
  simulation_.run_for(3s);
  EXPECT_EQ(call_leader(parse_text("list_pins <container: 1>"))->message.pin_list().pins_size(), 0);
}

TEST_F(GatewayTest, RelayedRequestKeepsTheAccessOfItsCredential) {
  expect_success(parse_text("issue_credential <container: 1>"));
  const Principal analyst{Access::kReadOnly, ContainerId(1), 1};
  const auto channel = connect_new_node(follower_, analyst);
  EXPECT_THAT(call_coordinator(*channel, parse_text("get_container <container: 1>")), is_ok());
  EXPECT_THAT(call_coordinator(*channel, make_join(1)), has_code(ErrorCode::kPermissionDenied));
  EXPECT_THAT(
      call_coordinator(*connect_new_node(leader_, analyst), parse_text("relay_requests <>")),
      has_code(ErrorCode::kPermissionDenied));
  expect_success(parse_text("revoke_credential <credential: 1>"));
  simulation_.run_for(1s);
  EXPECT_TRUE(channel->is_closed());
}

TEST_F(GatewayTest, SlowLogQueuesRequestsButNotHeartbeatsOrOtherClients) {
  constexpr uint32_t kRankCount = 20'000;
  for (simulation::SimulatedNode* node : nodes_) {
    node->get_disk().get_options().min_latency = node->get_disk().get_options().max_latency = 200ms;
  }
  const double election_count = sum_metric("raft_elections_total");
  const auto channel = connect_coordinator(follower_);
  uint32_t joined_count = 0;
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    channel->call(make_join(1, rank, kRankCount), {}, [&, rank](const Response& response) {
      if (response.is_ok() && rank == joined_count) ++joined_count;
    });
  }
  simulation_.run_for(10ms);
  EXPECT_THAT(call_coordinator(*channel, parse_text("heartbeat <>")), is_ok());
  EXPECT_EQ(joined_count, 0);
  EXPECT_THAT(call_coordinator(*connect_coordinator(follower_), make_acquire(11)), is_ok());
  EXPECT_LT(joined_count, kRankCount / 2);
  EXPECT_TRUE(simulation_.run_until([&] { return joined_count == kRankCount; }, 20s));
  EXPECT_EQ(sum_metric("overloaded_connections_total"), 0);
  EXPECT_EQ(sum_metric("raft_elections_total"), election_count);
}

TEST_F(GatewayTest, MapCrossesTheRelayLinkOnceAndPausedClientsBlockNoOthers) {
  const std::string map = get_map().SerializeAsString();
  size_t link_bytes = 0;
  simulation_.get_network().set_frame_observer(
      [&](const auto& source, const auto& target, std::string_view header) {
        if (&source == &nodes_[leader_]->get_host() && &target == &nodes_[follower_]->get_host())
          link_bytes += header.size();
      });
  std::vector<std::unique_ptr<Channel>> channels;
  std::vector<Completion<Response>> responses;
  for (int index = 0; index < 60; ++index) {
    channels.push_back(connect_new_node(follower_));
    auto response = start_channel_call(*channels.back(), parse_text("get_cluster_map <>"));
    if (index < 30) {
      simulation_.get_nodes().back()->pause();
    } else {
      responses.push_back(std::move(response));
    }
    simulation_.run_for(1ms);
  }
  for (Completion<Response>& response : responses) {
    EXPECT_TRUE(
        simulation_.run_task(std::move(response), 2s)->message.cluster_map().SerializeAsString() ==
        map);
  }
  EXPECT_LT(link_bytes, 2 * map.size());
}

}  // namespace
}  // namespace epochstore::coordinator
