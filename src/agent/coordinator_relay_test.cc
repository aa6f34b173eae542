#include "agent/coordinator_relay.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "simulated_runtime/simulation.h"

namespace epochstore::agent {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Pair;

wire::Message parse_message(const std::string& text) {
  wire::Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

// The test answers in place of a coordinator.
class CoordinatorRelayTest : public testing::Test {
 protected:
  CoordinatorRelay::CallId add_call(const std::string& text) {
    const CoordinatorRelay::CallId id = relay_.allocate_call_id();
    const auto on_response = [this, id](const Response& response) {
      responses_[id] = response.is_ok() ? response->message : parse_message("error <>");
    };
    relay_.add_call(id, {.request = parse_message(text), .on_response = on_response});
    return id;
  }

  std::vector<wire::Message> take_requests() {
    simulation_.run_for(10ms);
    return std::exchange(requests_, {});
  }

  void send_response(const wire::Message& request, const std::string& text) {
    channel_->respond(request.request_id(), parse_message(text));
    simulation_.run_for(10ms);
  }

  simulation::Simulation simulation_{1};
  simulation::SimulatedNode& coordinator_ = simulation_.add_node("coordinator");
  std::vector<wire::Message> requests_;
  std::map<CoordinatorRelay::CallId, wire::Message> responses_;
  std::unique_ptr<Channel> channel_;
  std::unique_ptr<Listener> listener_ = *coordinator_.get_network().listen(
      "coordinator:1", [this](std::unique_ptr<Connection> connection) {
        const auto on_message = [this](const Envelope& envelope) {
          requests_.push_back(envelope.message);
        };
        channel_ = std::make_unique<Channel>(coordinator_, std::move(connection), Settings(),
                                             Channel::Handlers{.on_message = on_message});
      });
  CoordinatorRelay relay_{simulation_.add_node("agent"),
                          {.coordinator_addresses = {"coordinator:1"}}};
};

TEST_F(CoordinatorRelayTest, OneRefusedFinishDoesNotRefuseTheOthers) {
  const auto valid =
      add_call("finish_epoch <epoch: 1 ranks <rank: 4> key_writes <objects <object: 7>>>");
  const auto invalid =
      add_call("finish_epoch <epoch: 1 ranks <rank: 5> key_writes <objects <object: 8>>>");
  add_call("finish_epoch <epoch: 1 ranks <rank: 6> object_writes <has_all_objects: true>>");
  auto requests = take_requests();
  ASSERT_EQ(requests.size(), 2);
  EXPECT_EQ(requests[0].finish_epoch().ranks_size(), 2);
  EXPECT_EQ(requests[0].finish_epoch().key_writes().objects_size(), 2);

  const std::string conflict =
      fmt::format("error <code: {}>", static_cast<int>(ErrorCode::kConflict));
  send_response(requests[0], conflict);
  requests = take_requests();
  ASSERT_EQ(requests.size(), 2);
  send_response(requests[0], "empty <>");
  send_response(requests[1], conflict);
  EXPECT_TRUE(responses_.at(valid).has_empty());
  EXPECT_TRUE(responses_.at(invalid).has_error());
}

TEST_F(CoordinatorRelayTest, OnlyADecisionAnswersACallThatArrivedAfterItsRequestWasSent) {
  const std::string request = "get_epoch <epoch: 1 wait_for_decision: true>";
  const auto first = add_call(request);
  const auto early_requests = take_requests();
  const auto late = add_call(request);
  EXPECT_TRUE(take_requests().empty());
  send_response(early_requests.at(0), "epoch_info <state: UNKNOWN>");
  EXPECT_THAT(responses_, ElementsAre(Pair(first, testing::_)));
  send_response(take_requests().at(0), "epoch_info <state: COMMITTED>");
  EXPECT_EQ(responses_.at(late).epoch_info().state(), wire::EpochInfo::COMMITTED);
}

TEST_F(CoordinatorRelayTest, ACancelledCallLeavesNoHeartbeatAndEndsNoSharedRequest) {
  add_call("heartbeat <client_id: 1>");
  relay_.cancel_call(add_call("heartbeat <client_id: 2>"));
  const auto remaining = add_call("heartbeat <client_id: 3 silent_servers: 9>");
  const wire::Message request = take_requests().at(0);
  ASSERT_EQ(request.heartbeat().merged_size(), 1);
  EXPECT_EQ(request.heartbeat().merged(0).client_id(), 3);
  EXPECT_THAT(request.heartbeat().silent_servers(), ElementsAre(9));
  relay_.cancel_call(1);
  send_response(request, "heartbeat_response <>");
  EXPECT_THAT(responses_, ElementsAre(Pair(remaining, testing::_)));
}

TEST_F(CoordinatorRelayTest, OneProcessChecksThePinsOfItsHost) {
  const auto first = add_call("get_container <name: 'a' process <host: 'h' pid: 1>>");
  const auto second = add_call("get_container <name: 'a' process <host: 'h' pid: 2>>");
  send_response(take_requests().at(0), "container_info <id: 3 pins_to_check <pin: 1>>");
  EXPECT_EQ(responses_.at(first).container_info().pins_to_check_size(), 1);
  EXPECT_EQ(responses_.at(second).container_info().pins_to_check_size(), 0);
  EXPECT_EQ(responses_.at(second).container_info().id(), 3);
}

}  // namespace
}  // namespace epochstore::agent
