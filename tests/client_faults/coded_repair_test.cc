// The repair of a coded container's sealed epoch, with production nodes.
#include "tests/client_faults/coded_fixture.h"

namespace epochstore::client {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr auto kStallTimeout = 20s;

class CodedRepairTest : public CodedClusterTest {
 protected:
  // The writer has released its batches, so only a repair can supply them.
  CodedRepairTest() {
    start_coded_cluster(6, {.stall_timeout = kStallTimeout});
    writer_ = open_epoch(1);
    EXPECT_TRUE(write_array(*writer_).is_ok());
    simulation_.run_for(1s);
  }

  void erase_server(uint32_t index) {
    restart_server_on_empty_disk(index);
    simulation_.run_for(1s);
  }

  // Returns whether the epoch is decided.
  bool wait_for_decision(Duration timeout) {
    if (tasks_.get_task_count() == 0 && !result_) {
      tasks_.spawn(writer_->commit(), [this](Result<CommitResult> result) { result_ = result; });
    }
    return simulation_.run_until([this] { return result_.has_value(); }, timeout);
  }

  std::unique_ptr<RankWriter> writer_;
  std::optional<Result<CommitResult>> result_;
  TaskScope tasks_;
};

TEST_F(CodedRepairTest, TwoMembersGetTheirOwnFragments) {
  for (const uint32_t server : {0, 1}) erase_server(server);
  ASSERT_TRUE(wait_for_decision(5s));
  EXPECT_EQ((*result_)->min_copy_count, 3U);
  EXPECT_NEAR(sum_metric("repaired_bytes_total") / kArrayBytes, 0.5, 0.05);
  for (const uint32_t server : {2, 3}) simulation_.isolate_node(*server_nodes_[server]);
  EXPECT_EQ(verify_array().to_string(), "ok");
}

TEST_F(CodedRepairTest, AbortsOnceAllMembersHaveTooFewFragments) {
  for (const uint32_t server : {0, 1, 2}) erase_server(server);
  ASSERT_TRUE(wait_for_decision(5s));
  EXPECT_THAT(result_->status().message(), HasSubstr("fewer than 4 members of group"));
  EXPECT_THAT(result_->status().message(), Not(HasSubstr("unreachable")));
  EXPECT_EQ(commit_array(2)->min_copy_count, 3U);
}

TEST_F(CodedRepairTest, WaitsForAMemberThatOnlyItsPeersCannotReach) {
  for (const uint32_t server : {0, 1}) erase_server(server);
  const auto& host = server_nodes_[2]->get_host();
  simulation::SimulatedNetwork& network = simulation_.get_network();
  for (const SimulatedNode* peer : server_nodes_) network.block_link(host, peer->get_host());
  EXPECT_FALSE(wait_for_decision(2 * kStallTimeout));
  EXPECT_GT(sum_metric("fragment_shortages_total"), 0);
  for (const SimulatedNode* peer : server_nodes_) network.unblock_link(host, peer->get_host());
  ASSERT_TRUE(wait_for_decision(10s));
  EXPECT_EQ(result_->status().to_string(), "ok");
  EXPECT_EQ(verify_array().to_string(), "ok");
}

TEST_F(CodedRepairTest, AwaitsASilentMemberForStallTimeout) {
  for (const uint32_t server : {0, 1}) erase_server(server);
  wait_for_decision(0s);
  simulation_.isolate_node(*server_nodes_[2]);
  EXPECT_FALSE(wait_for_decision(kStallTimeout - 2s));
  ASSERT_TRUE(wait_for_decision(kStallTimeout));
  EXPECT_THAT(result_->status().message(), HasSubstr("without unreachable servers [2]"));
}

}  // namespace
}  // namespace epochstore::client
