#include "protocol/rpc/channel.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "simulated_runtime/simulation.h"

namespace epochstore {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class ChannelTest : public ::testing::Test {
 protected:
  void call_server() {
    wire::Message request;
    request.mutable_get_node_status();
    client_->call(request, {}, [this](const Response& response) {
      events_.emplace_back(response.is_ok() ? response->payload.view()
                                            : get_error_name(response.status().code()));
      if (should_destroy_client_) client_.reset();
    });
    simulation_.run_for(10ms);
  }

  simulation::Simulation simulation_{1};
  simulation::SimulatedNode& client_node_ = simulation_.add_node("client");
  simulation::SimulatedNode& server_node_ = simulation_.add_node("server");
  const Settings settings_;
  std::vector<uint64_t> request_ids_;
  std::vector<std::string> events_;
  Status server_close_reason_;
  bool should_destroy_client_ = false;
  std::unique_ptr<Channel> server_;
  std::unique_ptr<Listener> listener_ =
      *server_node_.get_network().listen("server", [this](std::unique_ptr<Connection> connection) {
        server_ = std::make_unique<Channel>(
            server_node_, std::move(connection), settings_,
            Channel::Handlers{[this](const Envelope& request) {
                                request_ids_.push_back(request.message.request_id());
                              },
                              [this](const Status& reason) { server_close_reason_ = reason; }});
      });
  std::unique_ptr<Channel> client_ = std::make_unique<Channel>(
      client_node_, client_node_.get_network().connect("server"), settings_,
      Channel::Handlers{.on_close = [this](const Status&) { events_.emplace_back("closed"); }});
};

TEST_F(ChannelTest, MatchesReorderedResponsesAndIgnoresDuplicates) {
  call_server();
  call_server();
  ASSERT_EQ(request_ids_.size(), 2);
  server_->respond_with_error(request_ids_[1], {ErrorCode::kNotFound, "missing"});
  server_->respond(request_ids_[1], {}, {Buffer::copy_from("duplicate")});
  server_->respond(request_ids_[0], {}, {Buffer::copy_from("first")});
  simulation_.run_for(10ms);
  EXPECT_THAT(events_, ElementsAre("not_found", "first"));
}

TEST_F(ChannelTest, MeasuresSilenceOnlyWhileThePeerDoesNotRun) {
  call_server();
  EXPECT_FALSE(simulation_.run_until(
      [&] { return client_->get_silence() > settings_.heartbeat_interval; }, 10s));
  EXPECT_EQ(request_ids_.size(), 1) << "pings must not reach on_message";
  server_node_.pause();
  simulation_.run_for(1s);
  EXPECT_GE(client_->get_silence(), settings_.suspect_timeout);
  server_node_.resume();
  simulation_.run_for(10ms);
  EXPECT_EQ(client_->get_silence(), 0s);
}

TEST_F(ChannelTest, AnnouncedDelayPostponesSilenceOnlyUpToALimit) {
  call_server();
  call_server();
  wire::Message response;
  response.set_ping_delay_ms(3'600'000);
  server_->respond(request_ids_[0], response, {});
  simulation_.run_for(10ms);
  server_node_.pause();
  simulation_.run_for(PingPacer::kMaxDelay / 2);
  EXPECT_EQ(client_->get_silence(), 0s);
  simulation_.run_for(PingPacer::kMaxDelay / 2 + settings_.suspect_timeout);
  EXPECT_GE(client_->get_silence(), settings_.suspect_timeout);
}

TEST_F(ChannelTest, MeasuresTheSilenceOfAWaitingCaller) {
  call_server();
  const auto is_silent = [&] { return server_->get_caller_silence() >= settings_.suspect_timeout; };
  EXPECT_FALSE(simulation_.run_until(is_silent, 10s));
  client_node_.pause();
  simulation_.run_for(10ms);
  EXPECT_FALSE(is_silent());
  simulation_.run_for(settings_.suspect_timeout);
  EXPECT_TRUE(is_silent());
}

TEST_F(ChannelTest, PacerBoundsThePingRateOfManyCallers) {
  constexpr size_t kCallerCount = 20'000;
  constexpr Duration kPingSpacing = 50us;
  PingPacer pacer(kPingSpacing);
  std::deque<Channel> accepted_channels;
  const auto listener = *server_node_.get_network().listen("paced", [&](auto connection) {
    accepted_channels.emplace_back(server_node_, std::move(connection), settings_,
                                   Channel::Handlers{}, &pacer);
  });
  std::deque<Channel> callers;
  wire::Message request;
  request.mutable_get_node_status();
  while (callers.size() < kCallerCount) {
    callers.emplace_back(client_node_, client_node_.get_network().connect("paced"), settings_,
                         Channel::Handlers{});
    callers.back().call(request, {}, [](const Response&) {});
  }
  simulation_.run_for(1s);
  const uint64_t previous_frame_count = simulation_.get_network().get_frame_count();
  for (int tick = 0; tick < 20; ++tick) {
    simulation_.run_for(100ms);
    EXPECT_LE(callers.back().get_silence(), settings_.heartbeat_interval);
    EXPECT_LE(accepted_channels.back().get_caller_silence(), settings_.heartbeat_interval);
  }
  const uint64_t ping_count =
      (simulation_.get_network().get_frame_count() - previous_frame_count) / 2;
  EXPECT_NEAR(ping_count, 2s / kPingSpacing, 2000);
  server_node_.pause();
  simulation_.run_for(kCallerCount * kPingSpacing + settings_.suspect_timeout);
  for (const Channel& caller : callers) ASSERT_GE(caller.get_silence(), settings_.suspect_timeout);
}

TEST_F(ChannelTest, DoesNotCountItsOwnPauseAsSilence) {
  call_server();
  client_node_.pause();
  simulation_.run_for(1min);
  client_node_.resume();
  EXPECT_FALSE(simulation_.run_until(
      [&] { return client_->get_silence() >= settings_.suspect_timeout; }, 10s));
}

TEST_F(ChannelTest, FailsOutstandingAndLaterCallsAfterOnClose) {
  call_server();
  client_->close({ErrorCode::kTimeout, "test"});
  EXPECT_TRUE(events_.empty());
  simulation_.run_for(10ms);
  call_server();
  EXPECT_THAT(events_, ElementsAre("closed", "timeout", "timeout"));
}

TEST_F(ChannelTest, RunsNoCallbackAfterOneDestroysIt) {
  call_server();
  call_server();
  should_destroy_client_ = true;
  server_.reset();
  simulation_.run_for(1s);
  EXPECT_THAT(events_, ElementsAre("closed", "unavailable"));
}

TEST_F(ChannelTest, ClosesOnAMalformedHeader) {
  simulation_.run_for(10ms);
  const auto connection = client_node_.get_network().connect("server");
  connection->set_handlers({[](std::string_view, const Buffer&) {}, [](const Status&) {}});
  connection->send_frame("\xff\xff\xff", {});
  simulation_.run_for(10ms);
  EXPECT_THAT(server_close_reason_.message(), HasSubstr("malformed"));
}

TEST(ErrorCodingTest, NeverDecodesAnErrorAsSuccess) {
  for (const uint32_t code : {0U, 256U, 1000U}) {
    wire::Error error;
    error.set_code(code);
    EXPECT_EQ(decode_error(error).code(), ErrorCode::kIoError);
  }
}

}  // namespace
}  // namespace epochstore
