#include "protocol/rpc/leader_search.h"

#include <gtest/gtest.h>

#include <list>

#include "simulated_runtime/simulation.h"

namespace epochstore {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;

constexpr uint32_t kCoordinatorCount = 5;

// A server that registers after each move and then stays idle, and five coordinators. The
// parameter is the seed; times are simulated.
class LeaderSearchTest : public ::testing::TestWithParam<int> {
 protected:
  struct Coordinator {
    SimulatedNode* node = nullptr;
    std::unique_ptr<Listener> listener;
    wire::Message announcement;
    std::vector<Channel*> watchers;
  };

  void SetUp() override {
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) {
      SimulatedNode& node = simulation_.add_node(fmt::format("coordinator-{}", index));
      cluster_.coordinator_addresses.push_back(node.get_name());
      coordinators_[index] = {
          &node, *node.get_network().listen(node.get_name(), [this, index](auto connection) {
            accept_connection(index, std::move(connection));
          })};
    }
    elect_leader(0);
    start_search();
    ASSERT_TRUE(wait_for_registration(0, 50ms));
    simulation_.run_for(10s);
    registration_count_ = 0;
  }

  void start_search() {
    search_.emplace(
        server_node_, cluster_,
        LeaderSearch::Handlers{.on_move = [this] { register_server(); },
                               .on_message = [](const Envelope&) {},
                               .on_refusal = [this](const Status& error) { refusal_ = error; }});
    register_server();
  }

  void accept_connection(uint32_t index, std::unique_ptr<Connection> connection) {
    std::optional<Channel>& channel = channels_.emplace_back();
    const auto answer = [this, index, &channel](const Envelope& request) {
      Coordinator& coordinator = coordinators_[index];
      const uint64_t request_id = request.message.request_id();
      const uint32_t leader = coordinator.announcement.leader_announcement().leader();
      if (request.message.has_watch_leader()) {
        coordinator.watchers.push_back(&*channel);
        channel->respond(request_id, coordinator.announcement);
      } else if (index == late_refuser_) {
        late_refuser_.reset();
        elect_leader(index);
        simulation_.schedule(2ms, [&channel, request_id] {
          channel->respond_with_error(request_id, {ErrorCode::kNotLeader, ""});
        });
      } else if (late_refuser_ || (!can_relay_ && !request.message.requires_leader())) {
        channel->respond_with_error(request_id, {ErrorCode::kNotLeader, ""});
      } else if (leader != index && request.message.requires_leader()) {
        channel->respond_with_error(
            request_id, {ErrorCode::kNotLeader, cluster_.coordinator_addresses[leader]});
      } else {
        wire::Message response;
        response.mutable_leader_announcement()->set_leader(index);
        channel->respond(request_id, response);
      }
    };
    channel.emplace(*coordinators_[index].node, std::move(connection), cluster_.settings,
                    Channel::Handlers{answer});
  }

  // Only the first leader learns of no later one.
  void elect_leader(uint32_t leader) {
    ++term_;
    for (uint32_t index = term_ == 1 ? 0 : 1; index < kCoordinatorCount; ++index) {
      wire::Message& announcement = coordinators_[index].announcement;
      announcement.mutable_leader_announcement()->set_leader(leader);
      announcement.mutable_leader_announcement()->set_term(term_);
      for (Channel* watcher : coordinators_[index].watchers) watcher->send(announcement);
    }
  }

  void register_server() {
    wire::Message request;
    request.mutable_register_server();
    search_->call(request, [this](const Response& response) {
      answering_coordinator_ = response->message.leader_announcement().leader();
      ++registration_count_;
    });
  }

  bool wait_for_registration(uint32_t coordinator, Duration timeout) {
    return simulation_.run_until([&] { return answering_coordinator_ == coordinator; }, timeout);
  }

  // Followers name the failed leader for the longest election timeout.
  void check_failover() {
    const size_t previous_channel_count = channels_.size();
    simulation_.run_for(2 * cluster_.settings.election_timeout);
    elect_leader(next_leader_);
    EXPECT_TRUE(wait_for_registration(next_leader_, 20ms));
    EXPECT_LT(channels_.size() - previous_channel_count, 20);
  }

  simulation::Simulation simulation_{static_cast<uint64_t>(GetParam())};
  SimulatedNode& server_node_ = simulation_.add_node("server");
  const uint32_t next_leader_ = 1 + GetParam() % (kCoordinatorCount - 1);
  ClusterDefinition cluster_;
  std::array<Coordinator, kCoordinatorCount> coordinators_;
  uint64_t term_ = 0;
  // Nobody leads until this one wins an election, while its refusal of the next registration is in
  // transit.
  std::optional<uint32_t> late_refuser_;
  bool can_relay_ = true;
  std::optional<uint32_t> answering_coordinator_;
  int registration_count_ = 0;
  Status refusal_;
  std::list<std::optional<Channel>> channels_;
  std::optional<LeaderSearch> search_;
};

TEST_P(LeaderSearchTest, FailsOverFromACrashedLeader) {
  coordinators_[0].node->crash(simulation::CrashKind::kProcess);
  check_failover();
}

TEST_P(LeaderSearchTest, FailsOverFromAPausedLeader) {
  coordinators_[0].node->pause();
  check_failover();
}

TEST_P(LeaderSearchTest, FailsOverFromAnIsolatedLeader) {
  simulation_.isolate_node(*coordinators_[0].node);
  check_failover();
}

TEST_P(LeaderSearchTest, AnnouncementThatOvertakesARefusalEndsTheBackoff) {
  coordinators_[0].node->crash(simulation::CrashKind::kProcess);
  late_refuser_ = next_leader_;
  ASSERT_TRUE(simulation_.run_until([&] { return !late_refuser_; }, 10s));
  EXPECT_TRUE(wait_for_registration(next_leader_, 20ms));
}

TEST_P(LeaderSearchTest, TreatsAMinorityWithAWrongKeyAsDown) {
  coordinators_[1 + next_leader_ % 4].node->set_wrong_key(true);
  coordinators_[0].node->crash(simulation::CrashKind::kProcess);
  check_failover();
  EXPECT_EQ(refusal_.code(), ErrorCode::kOk);
}

TEST_P(LeaderSearchTest, FailsAtOnceIfItStartsWithAWrongKey) {
  server_node_.set_wrong_key(true);
  start_search();
  simulation_.run_for(50ms);
  EXPECT_EQ(refusal_.code(), ErrorCode::kPermissionDenied);
}

// A server that has had a leader backs off between its attempts.
TEST_P(LeaderSearchTest, ReportsThatItsOwnKeyIsWrong) {
  server_node_.set_wrong_key(true);
  simulation_.get_network().reset_connections(server_node_.get_host());
  simulation_.run_for(2 * cluster_.settings.suspect_timeout);
  EXPECT_EQ(refusal_.code(), ErrorCode::kPermissionDenied);
}

TEST_P(LeaderSearchTest, IgnoresTheAnnouncementOfADeposedLeader) {
  elect_leader(next_leader_);
  ASSERT_TRUE(wait_for_registration(next_leader_, 20ms));
  coordinators_[0].watchers.clear();
  simulation_.get_network().reset_connections(coordinators_[0].node->get_host());
  simulation_.run_for(5s);
  EXPECT_EQ(coordinators_[0].watchers.size(), 1);
  EXPECT_EQ(registration_count_, 1);
}

TEST_P(LeaderSearchTest, FailoverOpensNoConnection) {
  const size_t connection_count = channels_.size();
  coordinators_[0].node->crash(simulation::CrashKind::kProcess);
  coordinators_[0].listener.reset();
  simulation_.run_for(500ms);
  elect_leader(next_leader_);
  ASSERT_TRUE(wait_for_registration(next_leader_, 20ms));
  EXPECT_EQ(channels_.size(), connection_count);
}

TEST_P(LeaderSearchTest, RefusedRelayDuringASlowElectionOpensNoConnection) {
  const size_t connection_count = channels_.size();
  coordinators_[0].node->crash(simulation::CrashKind::kProcess);
  coordinators_[0].listener.reset();
  can_relay_ = false;
  simulation_.run_for(10s);
  elect_leader(next_leader_);
  ASSERT_TRUE(wait_for_registration(next_leader_, 20ms));
  EXPECT_EQ(channels_.size(), connection_count);
}

TEST_P(LeaderSearchTest, LetsAFollowerRelayOnlyAfterALongSilence) {
  simulation_.get_network().block_link(coordinators_[0].node->get_host(), server_node_.get_host());
  register_server();
  simulation_.run_for(3 * cluster_.settings.suspect_timeout);
  EXPECT_EQ(registration_count_, 0);
  simulation_.run_for(2 * cluster_.settings.suspect_timeout);
  EXPECT_EQ(registration_count_, 1);
  EXPECT_NE(answering_coordinator_, 0);
}

TEST_P(LeaderSearchTest, SendsNothingWhileIdle) {
  const uint64_t frame_count = simulation_.get_network().get_frame_count();
  simulation_.run_for(1min);
  EXPECT_EQ(simulation_.get_network().get_frame_count(), frame_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaderSearchTest, ::testing::Range(0, 8));

}  // namespace
}  // namespace epochstore
