#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

class FailingLearnerTest : public ClientFaultsTest {
 protected:
  void add_server_to_first_domain() {
    const auto index = static_cast<uint32_t>(servers_.size());
    call_leader(
        fmt::format("add_server <address: 'server-{}:1' failure_domain: 'server-0'>", index));
    server_nodes_.push_back(&simulation_.add_node(fmt::format("server-{}", index)));
    servers_.emplace_back();
    start_server(index);
  }

  std::vector<uint32_t> list_members() {
    const wire::GroupEntry group = get_group();
    std::vector<uint32_t> servers;
    for (const wire::Member& member : group.members()) servers.push_back(member.server());
    return servers;
  }
};

TEST_F(FailingLearnerTest, DrainUsesAnotherServerIfEveryTransferFailsPartway) {
  start_cluster(3, /*unreachable_timeout=*/30s, /*group_count=*/1);
  ASSERT_TRUE(commit_array(1).is_ok());
  add_server_to_first_domain();
  call_leader("set_server_state <servers: 0 state: DRAINING>");
  SimulatedNode& learner = *server_nodes_[3];
  const auto get_transferred_bytes = [&] {
    return learner.get_metrics().get_series("transferred_bytes_total");
  };
  ASSERT_TRUE(simulation_.run_until([&] { return get_transferred_bytes() > 0; }, 30s));
  learner.get_disk().get_options().capacity_bytes = kArrayBytes * 3 / 4;
  add_server_to_first_domain();
  simulation_.run_for(20s);
  EXPECT_GT(get_transferred_bytes(), 2 * kArrayBytes);
  EXPECT_THAT(list_members(), testing::UnorderedElementsAre(0, 1, 2, 3));

  simulation_.run_for(30s);
  EXPECT_THAT(list_members(), testing::UnorderedElementsAre(1, 2, 4));
  EXPECT_TRUE(verify_array().is_ok());
}

}  // namespace
}  // namespace epochstore::client
