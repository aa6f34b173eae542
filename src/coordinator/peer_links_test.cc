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

}  // namespace
}  // namespace epochstore::coordinator
