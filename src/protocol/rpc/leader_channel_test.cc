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

// Five coordinators that relay calls while `has_leader_`. The parameter is the seed; times are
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
    client_.emplace(simulation_.add_node("client"), cluster_);
  }

  void accept(SimulatedNode& node, std::unique_ptr<Connection> connection) {
    last_accepting_node_ = &node;
    if (std::exchange(is_pausing_next_node_, false)) node.pause();
    std::optional<Channel>& channel = channels_.emplace_back();
    const auto answer = [this, &node, &channel](const Envelope& request) {
      const uint64_t request_id = request.message.request_id();
      if (!has_leader_) {
        channel->respond_with_error(request_id, {ErrorCode::kNotLeader, ""});
      } else if (call_stall_ != 0s && !request.message.has_heartbeat()) {
        node.pause();
        timers_.push_back(simulation_.get_nodes().back()->start_timer(
            call_stall_, [&node, &channel, message = request.message] {
              node.resume();
              channel->respond(message.request_id(), message);
            }));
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

  // The client's gateway was the leader, and the others need the longest election timeout.
  void check_failover(absl::FunctionRef<void(SimulatedNode&)> inject_fault) {
    call_leader("before");
    ASSERT_TRUE(wait_for_results(1, 50ms));
    const double reconnect_count = simulation_.sum_metrics()["leader_reconnects_total"];
    inject_fault(*last_accepting_node_);
    has_leader_ = false;
    call_leader("first");
    client_->cancel_call(call_leader("cancelled"));
    call_leader("second");
    const Duration election_duration = 2 * cluster_.settings.election_timeout;
    simulation_.run_for(election_duration);
    has_leader_ = true;
    EXPECT_TRUE(wait_for_results(3, 1s - election_duration));
    EXPECT_THAT(results_, ElementsAre("before", "first", "second"));
    EXPECT_GT(simulation_.sum_metrics()["leader_reconnects_total"], reconnect_count);
    EXPECT_LT(channels_.size(), 25);
  }

  simulation::Simulation simulation_{static_cast<uint64_t>(GetParam())};
  ClusterDefinition cluster_;
  bool has_leader_ = true;
  bool is_holding_calls_ = false;
  bool is_pausing_next_node_ = false;  // The next one that accepts a connection.
  Duration call_stall_{};  // A coordinator is silent for this long after any call but a probe.
  SimulatedNode* last_accepting_node_ = nullptr;
  std::vector<std::string> results_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::list<std::optional<Channel>> channels_;
  std::vector<std::unique_ptr<Timer>> timers_;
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

TEST_P(LeaderChannelTest, PassesTwoSilentCoordinatorsWithinAShortWriterTimeout) {
  constexpr auto kWriterTimeout = 3s;
  wire::Message request;  // The coordinators echo it.
  request.mutable_join_epoch_response()->set_writer_timeout_ms(kWriterTimeout / 1ms);
  client_->call(request, 5s, [this](const Response& /*response*/) { results_.emplace_back(); });
  ASSERT_TRUE(wait_for_results(1, 50ms));
  last_accepting_node_->pause();
  is_pausing_next_node_ = true;
  call_leader("after");
  EXPECT_TRUE(wait_for_results(2, Duration(kWriterTimeout) * 55 / 100));
}

TEST_P(LeaderChannelTest, NeverTimesOutACallThatALiveLeaderHolds) {
  is_holding_calls_ = true;
  call_leader("held", 2s);
  EXPECT_FALSE(wait_for_results(1, 1min));
  is_holding_calls_ = false;
  channels_.front().reset();
  ASSERT_TRUE(wait_for_results(1, 2s));
  EXPECT_THAT(results_, ElementsAre("held"));
}

TEST_P(LeaderChannelTest, StopsMovingIfEveryGatewayAnswersOnlyProbesQuickly) {
  call_stall_ = 2s;
  call_leader("slow", 1min);
  ASSERT_TRUE(wait_for_results(1, 10s));
  EXPECT_THAT(results_, ElementsAre("slow"));
}

TEST_P(LeaderChannelTest, TimesOutWithoutALeaderAndBoundsItsConnectionRate) {
  has_leader_ = false;
  call_leader("unanswered", 20s);
  EXPECT_FALSE(wait_for_results(1, 19s));
  ASSERT_TRUE(wait_for_results(1, 2s));
  EXPECT_THAT(results_, ElementsAre("timeout"));
  EXPECT_LT(channels_.size(), 130);
}

TEST_P(LeaderChannelTest, TreatsAMinorityWithAWrongKeyAsDown) {
  simulation_.get_nodes()[GetParam() % kCoordinatorCount]->set_wrong_key(true);
  check_failover([](SimulatedNode& node) { node.crash(simulation::CrashKind::kProcess); });
}

TEST_P(LeaderChannelTest, FailsAtOnceIfItsOwnKeyIsWrong) {
  simulation_.get_nodes().back()->set_wrong_key(true);
  call_leader("refused", 1min);
  ASSERT_TRUE(wait_for_results(1, 50ms));
  EXPECT_THAT(results_, ElementsAre("permission_denied"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaderChannelTest, ::testing::Range(0, 8));

// A client after five false alarms about its coordinator.
class StandbyConnectionTest : public LeaderChannelTest {
 protected:
  void SetUp() override {
    LeaderChannelTest::SetUp();
    call_leader("connect");
    ASSERT_TRUE(wait_for_results(1, 50ms));
    target_node_ = last_accepting_node_;
    // Each pause exceeds the current probe timeout: 0.6 s, 1.2 s, and then 2.4 s.
    for (const Duration pause_duration : {900ms, 1500ms, 2700ms, 2700ms, 2700ms}) {
      is_holding_calls_ = true;
      target_node_->pause();
      call_leader("delayed");
      simulation_.run_for(pause_duration);
      is_holding_calls_ = false;
      target_node_->resume();
      simulation_.run_for(300ms);
    }
    ASSERT_EQ(results_.size(), 6);
    results_.clear();
  }

  SimulatedNode* target_node_ = nullptr;
};

TEST_P(StandbyConnectionTest, RepeatedFalseAlarmsCostOneHandshake) {
  EXPECT_EQ(simulation_.sum_metrics()["leader_probes_total"], 5);
  EXPECT_EQ(channels_.size(), 2);
  EXPECT_EQ(simulation_.sum_metrics()["leader_reconnects_total"], 0);
}

TEST_P(StandbyConnectionTest, IgnoresProbeResponsesAfterTheSilence) {
  wire::Message response;
  response.mutable_heartbeat_response();
  channels_.back()->respond(/*request_id=*/1, response);
  simulation_.run_for(1s);
  EXPECT_EQ(simulation_.sum_metrics()["leader_reconnects_total"], 0);
}

TEST_P(StandbyConnectionTest, FailsOverWithoutAHandshake) {
  target_node_->pause();
  call_leader("moved");
  ASSERT_TRUE(wait_for_results(1, 2700ms));
  EXPECT_THAT(results_, ElementsAre("moved"));
  EXPECT_EQ(channels_.size(), 2);
}

TEST_P(StandbyConnectionTest, FailsOverIfTheStandbyIsSilentToo) {
  target_node_->pause();
  last_accepting_node_->pause();
  call_leader("moved", 1min);
  ASSERT_TRUE(wait_for_results(1, 7500ms));
  EXPECT_THAT(results_, ElementsAre("moved"));
}

TEST_P(StandbyConnectionTest, ClosesOnceTheProbeTimeoutHasRecovered) {
  wire::Message response;
  response.mutable_heartbeat_response();
  for (uint64_t request_id = 1; request_id <= 5; ++request_id) {
    channels_.back()->respond(request_id, response);
  }
  EXPECT_FALSE(channels_.back()->is_closed());
  for (int second = 0; second < 45; ++second) {
    call_leader("periodic");
    simulation_.run_for(1s);
  }
  EXPECT_TRUE(channels_.back()->is_closed());
  EXPECT_FALSE(channels_.front()->is_closed());
}

INSTANTIATE_TEST_SUITE_P(Seeds, StandbyConnectionTest, ::testing::Range(0, 4));

}  // namespace
}  // namespace epochstore
