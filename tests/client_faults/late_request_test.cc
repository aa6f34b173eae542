// Copies of coordinator requests that arrive after their calls have ended.
#include "protocol/rpc/call_sequencer.h"
#include "tests/client_faults/client_fixture.h"
#include "tests/log_loss/test_cluster.h"

namespace epochstore::client {
namespace {

// TCP delivers the frames of a connection that the client closed during a partition.
TEST(LateFrameTest, RefusedDeletionDoesNotRunAfterAPartition) {
  log_loss::TestCluster cluster;
  simulation::Simulation& simulation = cluster.simulation;
  SimulatedNode& node = simulation.add_node("job");
  ClientCore core(node, cluster.definition, {});
  const auto container = *simulation.run_task(core.create_container("ocean"));
  // The client's gateway is one of them.
  for (const SimulatedNode* coordinator : cluster.coordinator_nodes) {
    const std::string name = coordinator->get_name();
    simulation.get_network().block_link(node.get_host(), coordinator->get_host());
    EXPECT_EQ(simulation.run_task(container.delete_named_snapshot(name)).code(),
              ErrorCode::kNotFound);
    ASSERT_TRUE(simulation.run_task(container.create_named_snapshot(name, {})).is_ok());
    simulation.get_network().unblock_all_links();
    simulation.run_for(1s);
    EXPECT_EQ(simulation.run_task(container.delete_named_snapshot(name)).to_string(), "ok");
  }
}

class LateRequestTest : public ClientFaultsTest {
 protected:
  LateRequestTest() {
    simulation_.get_network().set_frame_observer(
        [this](const auto& source, const auto& target, std::string_view header) {
          wire::Message request;
          if (&source == &client_node_.get_host() && &target == &coordinator_node_.get_host() &&
              request.ParseFromString(std::string(header))) {
            requests_.push_back(std::move(request));
          }
        });
    start_cluster(3, /*unreachable_timeout=*/5s);
  }
  void TearDown() override { simulation_.get_network().set_frame_observer({}); }

  // Sends a copy of every request that the client has sent so far.
  void repeat_requests() {
    LeaderChannel channel(simulation_.add_node("proxy"), cluster_);
    for (const wire::Message& request : requests_) channel.call(request, {}, [](const auto&) {});
    simulation_.run_for(1s);
  }

  std::vector<wire::Message> requests_;
};

TEST_F(LateRequestTest, RefusedDeletionOfAContainerStaysRefused) {
  const auto writer = open_epoch(1);
  ASSERT_EQ(run(core_->delete_container("test", /*force=*/false)).code(), ErrorCode::kConflict);
  ASSERT_TRUE(run(writer->commit()).is_ok());
  repeat_requests();
  EXPECT_EQ(run(container_->get_committed_epoch()).status().to_string(), "ok");
}

TEST_F(LateRequestTest, RefusedTakeoverAndJoinStayRefused) {
  ClientCore other_core(simulation_.add_node("other-client"), cluster_, {});
  const auto other = *run(other_core.open_container("test"));
  const uint64_t generation = run(other.take_over({"first"}))->owner_generation;
  ASSERT_EQ(run(container_->take_over({"second"})).status().code(), ErrorCode::kConflict);
  ASSERT_EQ(run(container_->open_epoch(1, {"second"})).status().code(), ErrorCode::kFenced);
  ASSERT_TRUE(run(other.release_ownership("first", generation)).is_ok());
  const auto writer = *run(other.open_epoch(2, {"third"}));
  repeat_requests();
  EXPECT_EQ(run(writer->commit()).status().to_string(), "ok");
}

TEST_F(LateRequestTest, CallThatTimedOutDoesNotApplyAfterALaterRead) {
  ASSERT_TRUE(run(container_->create_named_snapshot("best", {})).is_ok());
  // A new leader holds requests while the servers are down, and then drops them.
  for (SimulatedNode* node : server_nodes_) node->pause();
  restart_coordinator();
  ASSERT_EQ(run(container_->delete_named_snapshot("best")).code(), ErrorCode::kTimeout);
  for (SimulatedNode* node : server_nodes_) node->resume();
  ASSERT_EQ(run(container_->list_named_snapshots())->size(), 1);
  std::erase_if(requests_,
                [](const auto& request) { return !request.has_delete_named_snapshot(); });
  ASSERT_FALSE(requests_.empty());
  repeat_requests();
  EXPECT_EQ(run(container_->list_named_snapshots())->size(), 1);
}

TEST_F(LateRequestTest, InterruptedCallDoesNotApplyWhileAnOlderCallIsPending) {
  // Records the requests instead of sending them.
  struct Transport {
    uint64_t call(wire::Message request, std::optional<Duration> /*timeout*/,
                  Callback<Response> on_response) {
      if (request.has_get_log_position()) return channel.call(request, {}, std::move(on_response));
      requests.push_back(std::move(request));
      return 0;
    }
    void cancel_call(uint64_t /*id*/) {}

    LeaderChannel channel;
    std::vector<wire::Message> requests;
  };
  SimulatedNode& node = simulation_.add_node("caller");
  Transport transport{{node, cluster_}, {}};
  CallSequencer sequencer(node, transport);
  const auto set_retain_count = [&](uint32_t count) {
    wire::Message request;
    request.mutable_update_container()->set_container(container_->get_id().value);
    request.mutable_update_container()->mutable_settings()->set_retain_count(count);
    const CallSequencer::CallId id = sequencer.call(request, {}, [](const Response&) {});
    simulation_.run_for(100ms);
    return id;
  };
  set_retain_count(5);
  sequencer.cancel_call(set_retain_count(1));
  set_retain_count(10);
  ASSERT_EQ(transport.requests.size(), 4);  // With end_calls.
  for (const size_t index : {3, 1}) {
    transport.channel.call(transport.requests[index], {}, [](const Response&) {});
    simulation_.run_for(1s);
  }
  EXPECT_EQ(run(container_->get_retention())->retain_count, 10);
}

TEST_F(LateRequestTest, CopyThatIsOlderThanThousandsOfCallsHasNoEffect) {
  ASSERT_TRUE(run(container_->create_named_snapshot("best", {})).is_ok());
  requests_.clear();
  ASSERT_TRUE(run(container_->delete_named_snapshot("best")).is_ok());
  const auto snapshot = *run(container_->acquire_snapshot({}));
  simulation_.get_network().set_frame_observer({});
  ASSERT_TRUE(run(snapshot->release()).is_ok());
  for (int count = 0; count < 8200; ++count) {
    ASSERT_TRUE(run(container_->set_quota({})).is_ok());
    ASSERT_TRUE(run(container_->acquire_snapshot({})).is_ok());
  }
  ASSERT_TRUE(run(container_->create_named_snapshot("best", {})).is_ok());
  repeat_requests();
  EXPECT_EQ(run(container_->list_named_snapshots())->size(), 1);
  // A pin would prevent this.
  EXPECT_EQ(run(core_->delete_container("test", /*force=*/true)).to_string(), "ok");
}

}  // namespace
}  // namespace epochstore::client
