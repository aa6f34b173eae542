#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::AllOf;
using ::testing::Ge;
using ::testing::Lt;
using wire::EpochInfo;

class ServerProfilerTest : public ClusterTest {
 protected:
  ServerProfilerTest() { start_cluster(8, 16); }

  EpochInfo query_epoch(EpochNumber epoch) {
    EpochInfo info =
        call_leader(parse_text("get_epoch <container: 1 epoch: {} include_profile: true>", epoch))
            ->message.epoch_info();
    info.clear_catalog_epoch();  // Each leader knows its own bound.
    return info;
  }
  wire::ServerProfiles get_servers(EpochNumber epoch) {
    return query_epoch(epoch).profile().servers();
  }
};

TEST_F(ServerProfilerTest, NamesALateSealBeforeAndAfterTheCommitAndALeaderChange) {
  servers_[6]->reports_seals = false;
  expect_success(make_finish(1, 0, write_epoch(1)));
  simulation_.run_for(2s);
  EXPECT_EQ(get_servers(1).slowest(0).server(), 6);
  EXPECT_FALSE(get_servers(1).slowest(0).has_seal_report());
  servers_[6]->reports_seals = true;
  EXPECT_FALSE(get_epoch(1, true).has_profile());  // Every writer receives this answer.

  const EpochInfo info = query_epoch(1);
  const wire::ServerProfiles& servers = info.profile().servers();
  ASSERT_EQ(servers.slowest_size(), kProfileEntryCount);
  EXPECT_EQ(servers.slowest(0).server(), 6);
  EXPECT_TRUE(servers.slowest(0).has_seal_report());
  EXPECT_THAT(servers.slowest(0).seal_ms(), AllOf(Ge(2000), Lt(info.profile().certify_ms() + 1)));
  EXPECT_LT(servers.slowest(1).seal_ms(), 100);
  EXPECT_FALSE(servers.has_leader_changed());

  stop_coordinator(find_leader());
  EXPECT_EQ(query_epoch(1).DebugString(), info.DebugString());
}

TEST_F(ServerProfilerTest, ChargesAPauseOnlyToTheEpochThatItOverlaps) {
  write_epoch(1);
  servers_[3]->get_node().pause();
  simulation_.run_for(3s);
  servers_[3]->get_node().resume();
  simulation_.run_for(1s);
  expect_success(make_abort(1));
  EXPECT_EQ(get_servers(1).slowest(0).server(), 3);
  EXPECT_THAT(get_servers(1).slowest(0).unresponsive_ms(), AllOf(Ge(2000), Lt(3500)));

  EXPECT_EQ(commit_epoch(2), 3);
  EXPECT_LT(get_servers(2).slowest(0).unresponsive_ms(), 100);
}

TEST_F(ServerProfilerTest, RanksAServerThatFailsButNotOneThatWasDown) {
  const Batches batches = write_epoch(1);
  servers_[5]->stop_process();
  simulation_.run_for(1s);
  EXPECT_EQ(finish_and_wait(1, batches).min_copy_count(), 2);
  EXPECT_EQ(get_servers(1).slowest(0).server(), 5);
  EXPECT_EQ(get_servers(1).down_count(), 0);

  EXPECT_EQ(commit_epoch(2), 2);
  const wire::ServerProfiles servers = get_servers(2);
  EXPECT_EQ(servers.down_count(), 1);
  for (const auto& server : servers.slowest()) EXPECT_NE(server.server(), 5);
}

TEST_F(ServerProfilerTest, ReportsALeaderChangeDuringTheEpoch) {
  const Batches batches = write_epoch(1);
  simulation_.run_for(1s);
  stop_coordinator(find_leader());
  EXPECT_EQ(finish_and_wait(1, batches).state(), EpochInfo::COMMITTED);
  EXPECT_TRUE(get_servers(1).has_leader_changed());
  EXPECT_GE(query_epoch(1).profile().write_ms(), 1000);
}

}  // namespace
}  // namespace epochstore::coordinator
