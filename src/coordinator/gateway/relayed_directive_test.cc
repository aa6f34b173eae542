#include "coordinator/gateway/gateway.h"
#include "coordinator/test_messages.h"
#include "protocol/directive_pages.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;

// A gateway between a server and a leader that only sends what the test tells it to.
class RelayedDirectiveTest : public ::testing::Test {
 protected:
  RelayedDirectiveTest() {
    gateway_.set_leader(0);
    simulation_.run_for(1s);
    server_.send(parse_text("register_server <>"));
    simulation_.run_for(1s);
    // The server's link then delivers nothing, like one that is much slower than the leader's.
    simulation_.get_network().block_link(gateway_node_.get_host(), server_node_.get_host());
  }

  static std::unique_ptr<Listener> listen(simulation::SimulatedNode& node, ConnectionTable& table) {
    return *node.get_network().listen(node.get_name(), [&table](std::unique_ptr<Connection> peer) {
      table.add_connection(std::move(peer));
    });
  }

  void send_directive(size_t page_count) {
    wire::ContainerDirective entry;
    entry.mutable_info()->set_name(std::string(kControlPageBytes, 'x'));
    const std::vector entries(page_count, entry.SerializeAsString());
    leader_.send_pages(session_, 0, encode_directive_pages({}, entries, false));
    simulation_.run_for(5s);
  }

  simulation::Simulation simulation_{1};
  const Settings settings_;
  simulation::SimulatedNode& leader_node_ = simulation_.add_node("leader");
  simulation::SimulatedNode& gateway_node_ = simulation_.add_node("gateway");
  simulation::SimulatedNode& server_node_ = simulation_.add_node("server");
  ConnectionId session_ = 0;
  ConnectionTable leader_{
      leader_node_,
      settings_,
      0,
      {.on_message =
           [this](Requester link, const wire::Message& message) {
             leader_.receive_relayed_messages(link.connection, message.relay_requests());
             leader_.send_response(link, parse_text("empty <>"));
           },
       .on_relayed_message = [this](Requester server,
                                    const wire::Message&) { session_ = server.connection; },
       .on_close = [](ConnectionId) {}}};
  ConnectionTable follower_{
      gateway_node_,
      settings_,
      1,
      {.on_message = [this](
                         Requester server,
                         const wire::Message& message) { gateway_.relay_message(server, message); },
       .on_close = [this](ConnectionId server) { gateway_.handle_close(server); }}};
  const std::unique_ptr<Listener> leader_listener_ = listen(leader_node_, leader_);
  const std::unique_ptr<Listener> gateway_listener_ = listen(gateway_node_, follower_);
  Gateway gateway_{gateway_node_, settings_, follower_,
                   [this](uint32_t) { return gateway_node_.get_network().connect("leader"); }};
  Channel server_{server_node_, server_node_.get_network().connect("gateway"), settings_, {}};
};

TEST_F(RelayedDirectiveTest, QueueLimitAppliesOnlyBetweenDirectives) {
  ASSERT_TRUE(leader_.is_open(session_));
  send_directive(/*page_count=*/150);
  EXPECT_TRUE(leader_.is_open(session_));
  send_directive(/*page_count=*/1);
  EXPECT_FALSE(leader_.is_open(session_));
}

}  // namespace
}  // namespace epochstore::coordinator
