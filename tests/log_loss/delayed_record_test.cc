// Rebuilds of the log from records that lag, since a server flushes one only when it must.
#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"

namespace epochstore::log_loss {
namespace {

using coordinator::is_ok;
using coordinator::parse_text;
using testing::IsEmpty;

void cut_power_and_rebuild_log(TestCluster& cluster) {
  cluster.replace_logs({});
  cluster.stop_servers();
  cluster.start_nodes();
  const Result<coordinator::RebuiltLog> log = cluster.rebuild_log();
  ASSERT_THAT(log, is_ok());
  EXPECT_THAT(log->undecided, IsEmpty());
  ASSERT_THAT(cluster.install_log(*log), is_ok());
}

TEST(DelayedRecordTest, RebuildKeepsTheFirstCommitInANewLayout) {
  TestCluster cluster(/*server_count=*/48, /*seed=*/1, /*group_count=*/64, /*domain_count=*/4);
  ASSERT_THAT(cluster.call_leader(parse_text("create_container <name: 'ocean' data_count: 2>")),
              is_ok());
  ASSERT_THAT(cluster.commit_epoch(1, /*first_chunk=*/0, /*chunk_count=*/1), is_ok());
  ASSERT_NO_FATAL_FAILURE(cut_power_and_rebuild_log(cluster));
  EXPECT_EQ(cluster.check_snapshot(), "epoch 1");
  EXPECT_THAT(cluster.commit_epoch(2), is_ok());
}

// The groups have no data when they move, so only a seal makes their new members record them.
TEST(DelayedRecordTest, RebuildKeepsACommitToGroupsThatHaveJustMoved) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    TestCluster cluster(/*server_count=*/36, seed, /*group_count=*/128, /*domain_count=*/9);
    ASSERT_THAT(cluster.create_container("ocean"), is_ok());
    ASSERT_THAT(cluster.commit_epoch(1, /*first_chunk=*/0, /*chunk_count=*/4), is_ok());
    cluster.simulation.run_for(3s);
    wire::Message drain = parse_text("set_server_state <state: DRAINING>");
    for (uint32_t server = 0; server < 36; ++server) {
      if (server % 9 < 4) drain.mutable_set_server_state()->add_servers(server);
    }
    ASSERT_THAT(cluster.call_leader(drain), is_ok());
    cluster.simulation.run_for(seed * 100ms);
    ASSERT_THAT(cluster.commit_epoch(2, /*first_chunk=*/4, /*chunk_count=*/2), is_ok());
    ASSERT_NO_FATAL_FAILURE(cut_power_and_rebuild_log(cluster));
    EXPECT_EQ(cluster.check_snapshot(), "epoch 2");
  }
}

TEST(DelayedRecordTest, MemberHasRecordedItsGroupWhenAnEpochCommitsThere) {
  TestCluster cluster(/*server_count=*/48, /*seed=*/1, /*group_count=*/64, /*domain_count=*/4);
  ASSERT_THAT(cluster.call_leader(parse_text("create_container <name: 'ocean' data_count: 2>")),
              is_ok());
  {
    const auto client = cluster.make_client();
    TaskScope tasks;
    tasks.spawn(TestCluster::write_epoch(*client, 1, 0, TestCluster::kChunkCount),
                [](const Status& /*status*/) {});
    ASSERT_TRUE(cluster.simulation.run_until([&] { return cluster.count_commits() != 0; }));
    cluster.replace_logs({});
    cluster.stop_servers();
  }
  cluster.start_nodes();
  const std::vector<wire::Inventory> inventories = *cluster.fetch_inventories();
  int replica_count = 0;
  for (const wire::Inventory& inventory : inventories) {
    for (const wire::Inventory::Replica& replica : inventory.replicas()) {
      ++replica_count;
      EXPECT_EQ(std::ranges::count(inventory.cluster().groups(), replica.group(),
                                   &wire::ClusterMapDelta::Group::id),
                1);
    }
  }
  EXPECT_GT(replica_count, 0);
}

// Container 1 has four pages of snapshot names, and container 2 follows it.
class SnapshotRecordTest : public testing::Test, public TestCluster {
 protected:
  static constexpr int kNameCount = 2000;

  SnapshotRecordTest() {
    for (const char* name : {"busy", "ocean"}) EXPECT_THAT(create_container(name), is_ok());
    EXPECT_THAT(commit_epoch(1), is_ok());
    LeaderChannel channel(simulation.add_node("caller"), definition);
    for (int index = 0; index < kNameCount; ++index) {
      channel.call(parse_text("create_named_snapshot <container: 1 name: '{:01024}'>", index), {},
                   [](const Response& response) { EXPECT_THAT(response, is_ok()); });
    }
    simulation.run_for(5s);
  }

  void change_names() {
    ASSERT_THAT(call_leader(parse_text("delete_named_snapshot <container: 1 name: '{:01024}'>", 0)),
                is_ok());
    ASSERT_THAT(call_leader(parse_text("create_named_snapshot <container: 1 name: 'z'>")), is_ok());
    ASSERT_THAT(name_snapshot("paper"), is_ok());
  }

  void expect_changed_names() {
    replace_logs({});
    stop_servers();
    start_nodes();
    const Result<coordinator::RebuiltLog> log = rebuild_log();
    const auto& snapshots = log->snapshot.containers(0).retention().named_snapshots();
    ASSERT_EQ(snapshots.size(), kNameCount);
    EXPECT_EQ(snapshots[0].name().back(), '1');
    EXPECT_EQ(snapshots[kNameCount - 1].name(), "z");
    EXPECT_THAT(log->snapshot.containers(1).retention().named_snapshots(),
                testing::Contains(testing::Property(&wire::PinInfo::name, "paper")));
  }
};

TEST_F(SnapshotRecordTest, ConfirmedChangeIsRecordedBesideALongList) {
  ASSERT_NO_FATAL_FAILURE(change_names());
  expect_changed_names();
}

TEST_F(SnapshotRecordTest, ConfirmedChangeIsRecordedWhileANewLeaderSendsTheLists) {
  replace_logs(replace_logs({}));
  for (uint32_t index = 0; index < kCoordinatorCount; ++index) start_coordinator(index);
  ASSERT_NO_FATAL_FAILURE(change_names());
  expect_changed_names();
}

TEST_F(SnapshotRecordTest, NewestRecordWithAnOutdatedListHidesNoChange) {
  stop_server(0);
  ASSERT_NO_FATAL_FAILURE(change_names());
  start_server(0);
  ASSERT_THAT(create_container("later"), is_ok());
  stop_server(1);
  ASSERT_THAT(create_container("last"), is_ok());
  expect_changed_names();
}

}  // namespace
}  // namespace epochstore::log_loss
