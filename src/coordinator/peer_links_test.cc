#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;

using PeerLinksTest = ClusterTest;

TEST_F(PeerLinksTest, LeaderWhoseLinkDropsLargePacketsIsReplaced) {
  start_cluster(3, 256);
  ASSERT_EQ(commit_epoch(1), 3);
  const uint32_t leader = find_leader();
  double election_count = sum_metric("raft_elections_total");
  simulation_.get_network().drop_large_packets(nodes_[leader]->get_host());
  simulation_.run_for(5s);
  ASSERT_EQ(sum_metric("raft_elections_total"), ++election_count);
  EXPECT_EQ(commit_epoch(2), 3);
  simulation_.run_for(30s);
  EXPECT_EQ(sum_metric("raft_elections_total"), election_count);
}

TEST_F(PeerLinksTest, LeaderThatReceivesNoLargePacketsIsReplaced) {
  start_cluster(3, 256);
  ASSERT_EQ(commit_epoch(1), 3);
  const uint32_t leader = find_leader();
  simulation_.get_network().drop_large_inbound_packets(nodes_[leader]->get_host());
  simulation_.run_for(5s);
  ASSERT_NE(find_leader(), leader);
  EXPECT_EQ(commit_epoch(2), 3);
}

// The servers' reports are small, so the leader suspects none.
TEST_F(PeerLinksTest, LeaderThatNoLargeRequestReachesIsReplaced) {
  start_cluster(3, 1);
  simulation_.get_network().drop_large_packets(nodes_[find_leader()]->get_host());
  wire::Message request;
  request.mutable_get_container()->mutable_process()->mutable_host()->resize(20'000, 'x');
  request.mutable_get_container()->set_container(1);
  bool is_answered = false;
  client_->call(request, {}, [&](const Response& response) { is_answered = response.is_ok(); });
  simulation_.run_for(20s);
  EXPECT_TRUE(is_answered);
  client_.reset();
}

TEST_F(PeerLinksTest, ConnectionToAnotherCoordinatorIsClosed) {
  std::optional<wire::Message> observed;
  start_cluster(3, 1);
  simulation_.get_network().set_frame_observer(
      [&](const simulation::Host&, const simulation::Host& target, std::string_view header) {
        wire::Message message;
        if (!observed && target.index == nodes_[1]->get_host().index &&
            message.ParseFromString(std::string(header)) && message.has_consensus()) {
          observed = message;
        }
      });
  stop_coordinator(1);
  start_coordinator(1);
  simulation_.run_for(5s);
  simulation_.get_network().set_frame_observer(nullptr);
  ASSERT_TRUE(observed.has_value());
  for (const uint32_t index : {1, 2}) {
    const auto channel = connect_coordinator(index);
    channel->send(observed.value_or(wire::Message()));
    simulation_.run_for(1s);
    EXPECT_EQ(channel->is_closed(), index != 1);
  }
}

}  // namespace
}  // namespace epochstore::coordinator
