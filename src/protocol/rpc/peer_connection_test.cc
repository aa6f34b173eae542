#include "protocol/rpc/peer_connection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "simulated_runtime/simulation.h"

namespace epochstore {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

// The peer answers pings and holds every other call. Times are simulated.
class PeerConnectionTest : public ::testing::Test {
 protected:
  void call_peer(bool is_ping) {
    wire::Message request;
    is_ping ? request.mutable_ping() : request.mutable_get_node_status();
    connection_.call(request, {}, [this](const Response& response) {
      results_.push_back(response.status().code());
    });
  }

  // Returns the time from a held call until it fails.
  Duration measure_call_duration() {
    const Duration start_time = simulation_.get_elapsed();
    call_peer(/*is_ping=*/false);
    EXPECT_TRUE(simulation_.run_until([&] { return !connection_.has_calls(); }, 1min));
    return simulation_.get_elapsed() - start_time;
  }

  void connect_peer() {
    call_peer(/*is_ping=*/true);
    simulation_.run_for(200ms);
    EXPECT_THAT(std::exchange(results_, {}), ::testing::Contains(ErrorCode::kOk));
  }

  simulation::Simulation simulation_{1};
  simulation::SimulatedNode& node_ = simulation_.add_node("caller");
  simulation::SimulatedNode& peer_node_ = simulation_.add_node("peer");
  const Settings settings_;
  std::list<Channel> accepted_channels_;
  std::unique_ptr<Listener> listener_ =
      *peer_node_.get_network().listen("peer", [this](std::unique_ptr<Connection> connection) {
        accepted_channels_.emplace_back(peer_node_, std::move(connection), settings_,
                                        Channel::Handlers{});
      });
  std::vector<ErrorCode> results_;
  std::vector<PeerHealth> silence_reports_;
  int retry_count_ = 0;
  bool should_retry_ = false;
  PeerConnection connection_{
      node_,
      settings_,
      {.silence = 600ms, .max_silence_factor = 4, .reconnect = 1s, .max_backoff = 500ms},
      {.connect = [this] { return node_.get_network().connect("peer"); },
       .on_retry =
           [this] {
             ++retry_count_;
             if (should_retry_) call_peer(/*is_ping=*/true);
           },
       .on_silence = [this](PeerHealth health) { silence_reports_.push_back(health); }}};
};

TEST_F(PeerConnectionTest, PeerThatHoldsACallStaysHealthy) {
  call_peer(/*is_ping=*/false);
  EXPECT_FALSE(simulation_.run_until(
      [&] { return connection_.get_health() != PeerHealth::kHealthy; }, 1min));
}

TEST_F(PeerConnectionTest, SilentConnectionsAreReplacedAtGrowingIntervals) {
  connect_peer();
  peer_node_.pause();
  EXPECT_EQ(measure_call_duration(), 1s);
  EXPECT_THAT(silence_reports_, ElementsAre(PeerHealth::kLagging, PeerHealth::kSilent));
  EXPECT_THAT(results_, ElementsAre(ErrorCode::kTimeout));
  EXPECT_EQ(connection_.get_health(), PeerHealth::kDown);
  for (const Duration expected : {2s, 4s, 4s}) EXPECT_EQ(measure_call_duration(), expected);
  peer_node_.resume();
  connect_peer();
  EXPECT_EQ(connection_.get_health(), PeerHealth::kHealthy);
  peer_node_.pause();
  EXPECT_EQ(measure_call_duration(), 1s);
}

TEST_F(PeerConnectionTest, FalseAlarmRaisesTheTimeout) {
  connect_peer();
  peer_node_.pause();
  call_peer(/*is_ping=*/false);
  simulation_.run_for(800ms);
  peer_node_.resume();
  simulation_.run_for(200ms);
  EXPECT_EQ(connection_.get_silence_timeout(), 1200ms);
}

TEST_F(PeerConnectionTest, EvictionOfAnIdleConnectionIsNoFailure) {
  connect_peer();
  accepted_channels_.clear();
  simulation_.run_for(1s);
  EXPECT_FALSE(connection_.is_connected());
  EXPECT_EQ(connection_.get_health(), PeerHealth::kHealthy);
}

TEST_F(PeerConnectionTest, RefusedConnectionsBackOff) {
  listener_.reset();
  should_retry_ = true;
  call_peer(/*is_ping=*/true);
  simulation_.run_for(10s);
  EXPECT_EQ(connection_.get_health(), PeerHealth::kDown);
  EXPECT_NEAR(retry_count_, 24, 2);  // Six doublings, and then two a second.
}

TEST_F(PeerConnectionTest, DisconnectDropsTheCallbacks) {
  call_peer(/*is_ping=*/false);
  connection_.disconnect();
  simulation_.run_for(1min);
  EXPECT_TRUE(results_.empty());
  EXPECT_EQ(retry_count_, 0);
}

}  // namespace
}  // namespace epochstore
