#include "protocol/rpc/leader_channel.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "simulated_runtime/simulation.h"

namespace epochstore {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;
using ::testing::ElementsAre;

constexpr size_t kCoordinatorCount = 5;

// Five coordinators that agree on `leader_address_`. The parameter is the seed; times are
// simulated.
class LeaderChannelTest : public ::testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < kCoordinatorCount; ++index) {
      SimulatedNode& node = simulation_.add_node(fmt::format("coordinator-{}", index));
      cluster_.coordinator_addresses.push_back(node.get_name());
      listeners_.push_back(*node.get_network().listen(
          node.get_name(),
          [this, &node](auto connection) { accept(node, std::move(connection)); }));
    }
    client_.emplace(simulation_.add_node("client"), cluster_,
                    LeaderChannel::Handlers{.on_disconnect = [this] { ++disconnect_count_; }},
                    LeaderChannel::Route::kPreferLeader);
  }

  void accept(SimulatedNode& node, std::unique_ptr<Connection> connection) {
    std::optional<Channel>& channel = channels_.emplace_back();
    const auto answer = [this, &node, &channel](const Envelope& request) {
      const uint64_t request_id = request.message.request_id();
      if (node.get_name() != leader_address_) {
        channel->respond_with_error(request_id, {ErrorCode::kNotLeader, leader_address_});
      } else if (!is_holding_calls_) {
        channel->respond(request_id, request.message);
      }
    };
    channel.emplace(node, std::move(connection), cluster_.settings, Channel::Handlers{answer});
  }

  LeaderChannel::CallId call_leader(const std::string& text, Duration timeout = 5s) {
    wire::Message request;
    request.set_consensus(text);
    return client_->call(request, timeout, [this](const Response& response) {
      results_.emplace_back(response.is_ok() ? response->message.consensus()
                                             : get_error_name(response.status().code()));
    });
  }

  bool wait_for_results(size_t count, Duration timeout) {
    return simulation_.run_until([&] { return results_.size() >= count; }, timeout);
  }

  // Followers name the failed leader for the longest election timeout.
  void check_failover(absl::FunctionRef<void(SimulatedNode&)> inject_fault) {
    call_leader("before");
    ASSERT_TRUE(wait_for_results(1, 50ms));
    disconnect_count_ = 0;
    inject_fault(*simulation_.get_nodes()[0]);
    call_leader("first");
    client_->cancel_call(call_leader("cancelled"));
    call_leader("second");
    const Duration election_duration = 2 * cluster_.settings.election_timeout;
    simulation_.run_for(election_duration);
    leader_address_ = cluster_.coordinator_addresses[1 + GetParam() % (kCoordinatorCount - 1)];
    EXPECT_TRUE(wait_for_results(3, 1s - election_duration));
    EXPECT_THAT(results_, ElementsAre("before", "first", "second"));
    EXPECT_GT(disconnect_count_, 0);
    EXPECT_LT(channels_.size(), 25);
  }

  simulation::Simulation simulation_{static_cast<uint64_t>(GetParam())};
  ClusterDefinition cluster_;
  std::string leader_address_ = "coordinator-0";
  bool is_holding_calls_ = false;
  int disconnect_count_ = 0;
  std::vector<std::string> results_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::list<std::optional<Channel>> channels_;
  std::optional<LeaderChannel> client_;
};

TEST_P(LeaderChannelTest, FailsOverFromACrashedLeader) {
  check_failover([](SimulatedNode& node) { node.crash(simulation::CrashKind::kProcess); });
}

TEST_P(LeaderChannelTest, FailsOverFromAPausedLeader) {
  check_failover([](SimulatedNode& node) { node.pause(); });
}

TEST_P(LeaderChannelTest, FailsOverFromAnIsolatedLeader) {
  check_failover([this](SimulatedNode& node) { simulation_.isolate_node(node); });
}

TEST_P(LeaderChannelTest, NeverTimesOutACallThatALiveLeaderHolds) {
  is_holding_calls_ = true;
  call_leader("held", 2s);
  EXPECT_FALSE(wait_for_results(1, 1min));
  is_holding_calls_ = false;
  client_->reconnect();
  ASSERT_TRUE(wait_for_results(1, 2s));
  EXPECT_THAT(results_, ElementsAre("held"));
}

TEST_P(LeaderChannelTest, TimesOutWithoutALeaderAndBoundsItsConnectionRate) {
  leader_address_.clear();
  call_leader("unanswered", 20s);
  EXPECT_FALSE(wait_for_results(1, 19s));
  ASSERT_TRUE(wait_for_results(1, 2s));
  EXPECT_THAT(results_, ElementsAre("timeout"));
  EXPECT_LT(channels_.size(), 130);
}

TEST_P(LeaderChannelTest, TreatsAMinorityWithAWrongKeyAsDown) {
  const int next_leader = 1 + GetParam() % 4;
  simulation_.get_nodes()[1 + next_leader % 4]->set_wrong_key(true);
  check_failover([](SimulatedNode& node) { node.crash(simulation::CrashKind::kProcess); });
}

TEST_P(LeaderChannelTest, FailsAtOnceIfItsOwnKeyIsWrong) {
  simulation_.get_nodes().back()->set_wrong_key(true);
  call_leader("refused", 1min);
  ASSERT_TRUE(wait_for_results(1, 50ms));
  EXPECT_THAT(results_, ElementsAre("permission_denied"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaderChannelTest, ::testing::Range(0, 8));

}  // namespace
}  // namespace epochstore
