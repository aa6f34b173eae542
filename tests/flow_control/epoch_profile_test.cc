// An epoch's profile names the link or disk that limits the checkpoint.
#include "flow_control/link_fixture.h"
#include "protocol/rpc/leader_channel.h"

namespace epochstore::client {
namespace {

class EpochProfileTest : public LinkFixture {
 protected:
  wire::EpochProfile get_profile(EpochNumber epoch) {
    LeaderChannel leader(simulation_.add_node(fmt::format("operator-{}:1", epoch)), cluster_);
    wire::Message request;
    request.mutable_get_epoch()->set_container(1);
    request.mutable_get_epoch()->set_epoch(epoch);
    request.mutable_get_epoch()->set_include_profile(true);
    Completion<Response> completion;
    leader.call(std::move(request), {}, completion.make_callback());
    return simulation_.run_task(std::move(completion))->message.epoch_info().profile();
  }
};

TEST_F(EpochProfileTest, NamesAServerWithASlowLink) {
  start_cluster({.slow_server_count = 1, .write_buffer_bytes = size_t{1} << 20});
  for (const EpochNumber epoch : {1, 2}) {
    const double seconds = run_checkpoint().seconds;
    const wire::EpochProfile profile = get_profile(epoch);
    EXPECT_EQ(profile.servers().slowest(0).server(), 0) << profile.DebugString();
    EXPECT_NEAR(profile.join_ms() + profile.write_ms() + profile.certify_ms(), 1000 * seconds, 100);
    // Writers take no simulated time unless they wait.
    const wire::EpochProfile::Rank& rank = profile.slowest_ranks(0);
    EXPECT_NEAR(rank.cost().server_wait_ms(), rank.finish_ms() - rank.join_ms(), 200);
    EXPECT_EQ(profile.cost().logical_bytes(), get_array_bytes());
    EXPECT_GT(profile.cost().stored_bytes(), get_array_bytes());
    EXPECT_LT(profile.cost().stored_bytes(), get_array_bytes() * 102 / 100);
  }
}

TEST_F(EpochProfileTest, NamesAServerWithASlowDisk) {
  start_cluster({});
  server_nodes_[4]->get_disk().get_options().write_bytes_per_second = 5'000'000;
  for (const EpochNumber epoch : {1, 2}) {
    run_checkpoint();
    const wire::EpochProfile profile = get_profile(epoch);
    EXPECT_EQ(profile.servers().slowest(0).server(), 4) << profile.DebugString();
  }
}

TEST_F(EpochProfileTest, NamesTheRanksOfAHostWithASlowLink) {
  start_cluster({.first_host_mbit = 25});  // Slow even though that host sends only one copy.
  run_checkpoint();
  const wire::EpochProfile profile = get_profile(1);
  ASSERT_EQ(profile.slowest_ranks_size(), 5);
  for (const auto& rank : profile.slowest_ranks()) {
    EXPECT_EQ(rank.rank() % LinkShape().writer_host_count, 0);
    EXPECT_GT(rank.finish_ms(), 2 * profile.median_finish_ms()) << profile.DebugString();
  }
}

}  // namespace
}  // namespace epochstore::client
