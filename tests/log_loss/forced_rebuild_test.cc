// Rebuilds of the log without some servers, which return afterwards.
#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"

namespace epochstore::log_loss {
namespace {

using coordinator::is_ok;
using coordinator::parse_text;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

// Returns the undecided items.
std::vector<std::string> force_rebuild(TestCluster& cluster) {
  cluster.replace_logs({});
  cluster.start_coordinators();
  const Result<coordinator::RebuiltLog> log = cluster.rebuild_log();
  if (!log.is_ok()) return {log.status().to_string()};
  EXPECT_THAT(cluster.install_log(*log), is_ok());
  return log->undecided;
}

void cut_power(TestCluster& cluster) {
  cluster.replace_logs({});
  cluster.stop_servers();
}

std::string list_problems(TestCluster& cluster) {
  const Response response = cluster.call_leader(parse_text("get_cluster_status <>"));
  std::string kinds;
  for (const wire::Problem& problem : response->message.cluster_status().problems()) {
    kinds += problem.kind() + '\n';
  }
  return kinds;
}

// Server 0 misses the full epoch 2, and the incremental epoch 3. The rebuild has only that member
// of the groups on servers 0 to 2.
class ForcedRebuildTest : public testing::Test, public TestCluster {
 protected:
  ForcedRebuildTest() : TestCluster(/*server_count=*/4, /*seed=*/1, /*group_count=*/16) {
    EXPECT_THAT(create_container("ocean"), is_ok());
    EXPECT_THAT(commit_epoch(1), is_ok());
    simulation.run_for(2s);
    stop_server(0);
    EXPECT_THAT(commit_epoch(2), is_ok());
    EXPECT_THAT(commit_epoch(3, /*first_chunk=*/0, /*chunk_count=*/1), is_ok());
    simulation.run_for(2s);
    replace_logs({});
    stop_server(1);
    stop_server(2);
    start_server(0);
    EXPECT_THAT(force_rebuild(*this), Contains(HasSubstr("epochs above 1 stay unavailable")));
  }
};

TEST_F(ForcedRebuildTest, BlockedEpochsBecomeReadableWhenTheServersReturn) {
  EXPECT_THAT(check_snapshot(), Not(StartsWith("epoch ")));
  start_nodes();
  EXPECT_EQ(check_snapshot(), "epoch 3");
  EXPECT_EQ(check_snapshot({.epoch = 2}), "epoch 2");
  EXPECT_THAT(commit_epoch(200'000), is_ok());
  simulation.run_for(20s);
  EXPECT_EQ(list_problems(*this), "");
}

TEST_F(ForcedRebuildTest, ReturningServerKeepsItsHistoryUntilTheLogHasIt) {
  start_server(1);
  ASSERT_TRUE(simulation.run_until(
      [&] { return server_nodes[1]->get_metrics().get_series("leader_sessions_total") != 0; }));
  replace_logs({});
  simulation.run_for(3s);
  start_nodes();
  stop_server(2);
  EXPECT_THAT(force_rebuild(*this), Not(Contains(HasSubstr("do not add up"))));
  EXPECT_EQ(check_snapshot(), "epoch 3");
}

TEST_F(ForcedRebuildTest, LaterRebuildFindsNoDifference) {
  start_nodes();
  ASSERT_THAT(commit_epoch(200'000), is_ok());
  simulation.run_for(20s);
  ASSERT_THAT(commit_epoch(200'001, /*first_chunk=*/0, /*chunk_count=*/1), is_ok());
  cut_power(*this);
  start_nodes();
  const Result<coordinator::RebuiltLog> log = rebuild_log();
  EXPECT_THAT(log->undecided, IsEmpty());
  Digest total;
  for (const wire::GroupHistory& history : log->snapshot.containers(0).histories()) {
    total += decode_digest(history.total());
  }
  EXPECT_EQ(total, decode_digest(log->snapshot.containers(0).total()));
}

// The leader keeps the first digests that server 0 has missed, which show that it has epoch 2.
TEST(MissedCommitRebuildTest, MemberThatWasDownServesTheEpochsThatItHolds) {
  for (const EpochNumber last_epoch : {3, 14}) {
    SCOPED_TRACE(fmt::format("last_epoch {}", last_epoch));
    TestCluster cluster;
    ASSERT_THAT(cluster.create_container("ocean"), is_ok());
    ASSERT_THAT(cluster.commit_epoch(1), is_ok());
    cluster.simulation.run_for(2s);
    cluster.stop_server(0);
    const auto client = cluster.make_client();
    const auto container = *cluster.simulation.run_task(client->open_container("ocean"));
    const auto writer = *cluster.simulation.run_task(container.open_epoch(2, {"run"}));
    ASSERT_THAT(cluster.simulation.run_task(writer->commit()), is_ok());
    cluster.expected_contents[2] = cluster.expected_contents[1];
    ASSERT_THAT(cluster.name_snapshot("spin-up"), is_ok());
    for (EpochNumber epoch = 3; epoch <= last_epoch; ++epoch) {
      ASSERT_THAT(cluster.commit_epoch(epoch), is_ok());
      cluster.simulation.run_for(200ms);
    }
    cluster.simulation.run_for(3s);
    force_rebuild(cluster);
    cluster.stop_servers();
    for (const uint32_t server : {1, 2}) cluster.server_nodes[server]->get_disk().restore_image({});
    cluster.start_nodes();
    EXPECT_EQ(cluster.check_snapshot({.name = "spin-up"}), "epoch 2");
  }
}

// On more servers than witnesses, most records lag behind the newest commit and the newest map.
// Each round ends with a power cut, and two racks return only after the rebuild.
TEST(ForcedRebuildPropertyTest, RestoresEveryCommitOnceAllServersHaveReturned) {
  constexpr uint32_t kServerCount = 24;
  constexpr uint32_t kRackCount = 8;
  int blocked_count = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    simulation::Random random(seed);
    TestCluster cluster(kServerCount, seed, /*group_count=*/64, kRackCount);
    ASSERT_THAT(cluster.create_container("ocean"), is_ok());
    ASSERT_THAT(cluster.commit_epoch(1), is_ok());
    EpochNumber epoch = 1;
    for (int round = 0; round < 2; ++round) {
      cluster.simulation.run_for(20s);
      const auto lagging_rack = static_cast<uint32_t>(random.generate() % kRackCount);
      for (uint32_t server = lagging_rack; server < kServerCount; server += kRackCount) {
        cluster.stop_server(server);
      }
      for (uint64_t count = random.generate_between(1, 4); count-- > 0;) {
        const uint64_t chunk_count = random.pick_value<uint64_t>({1, 3, TestCluster::kChunkCount});
        ASSERT_THAT(cluster.commit_epoch(++epoch, 0, chunk_count), is_ok());
      }
      cut_power(cluster);
      for (uint32_t server = 0; server < kServerCount; ++server) {
        const uint32_t distance = (server + kRackCount - lagging_rack) % kRackCount;
        if (distance != 1 && distance != 2) cluster.start_server(server);
      }
      const std::vector<std::string> undecided = force_rebuild(cluster);
      blocked_count += testing::Value(undecided, Contains(HasSubstr("do not add up")));
      cluster.simulation.run_for(random.pick_value<Duration>({0s, 15s}));
      EXPECT_THAT(list_problems(cluster), Not(HasSubstr("data_lost")));
      cluster.start_nodes();
      ASSERT_EQ(cluster.check_snapshot(), fmt::format("epoch {}", epoch));
      epoch += 200'000;
      ASSERT_THAT(cluster.commit_epoch(epoch), is_ok());
    }
    cluster.simulation.run_for(20s);
    ASSERT_THAT(cluster.commit_epoch(++epoch, 0, 1), is_ok());
    cut_power(cluster);
    cluster.start_nodes();
    EXPECT_THAT(force_rebuild(cluster), IsEmpty());
    EXPECT_EQ(cluster.check_snapshot(), fmt::format("epoch {}", epoch));
  }
  EXPECT_GT(blocked_count, 0);
}

}  // namespace
}  // namespace epochstore::log_loss
