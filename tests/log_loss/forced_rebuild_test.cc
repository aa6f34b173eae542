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

// As after a forced rebuild under cluster version 8, whose blocks only transfers ended.
TEST(OutdatedTotalTest, LeaderCorrectsItInTheServersRecords) {
  TestCluster cluster;
  ASSERT_THAT(cluster.create_container("ocean"), is_ok());
  ASSERT_THAT(cluster.commit_epoch(1), is_ok());
  cluster.replace_logs({});
  cluster.start_coordinators();
  coordinator::RebuiltLog log = *cluster.rebuild_log();
  log.snapshot.mutable_containers(0)->mutable_histories(1)->clear_total();
  ASSERT_THAT(cluster.install_log(log), is_ok());
  log = *cluster.rebuild_log();
  Digest total;
  for (const wire::GroupHistory& history : log.snapshot.containers(0).histories()) {
    total += decode_digest(history.total());
  }
  EXPECT_EQ(total, decode_digest(log.snapshot.containers(0).total()));
}

// The former members that were down during the move have all commits, but too few fragments.
TEST(MovedCodedGroupTest, RebuildNeedsTheTrueMembers) {
  for (const int down_count : {1, 2}) {
    TestCluster cluster(/*server_count=*/14);
    ASSERT_THAT(cluster.call_leader(
                    parse_text("create_container <name: 'ocean' data_count: 4 group_count: 1>")),
                is_ok());
    ASSERT_THAT(cluster.commit_epoch(1), is_ok());
    cluster.simulation.run_for(2s);
    const auto list_members = [&] {
      const Response map = cluster.call_leader(parse_text("get_cluster_map <>"));
      const int group = static_cast<int>(cluster.definition.group_count);
      std::vector<uint32_t> servers;
      for (const wire::Member& member : map->message.cluster_map().groups(group).members()) {
        servers.push_back(member.server());
      }
      return servers;
    };
    const std::vector<uint32_t> former_members = list_members();
    for (int index = 0; index < down_count; ++index) cluster.stop_server(former_members[index]);
    wire::Message drain = parse_text("set_server_state <state: DRAINING>");
    for (const uint32_t server : former_members)
      drain.mutable_set_server_state()->add_servers(server);
    ASSERT_THAT(cluster.call_leader(drain), is_ok());
    cluster.simulation.run_for(60s);
    const std::vector<uint32_t> true_members = list_members();
    cluster.replace_logs({});
    for (const uint32_t server : true_members) cluster.stop_server(server);
    for (const uint32_t server : former_members) cluster.start_server(server);
    EXPECT_THAT(cluster.rebuild_log().status().message(), HasSubstr("have moved")) << down_count;
  }
}

TEST(EmptyMembersRebuildTest, OriginalDisksKeepTheirReplicasForAFurtherRebuild) {
  TestCluster cluster(/*server_count=*/9, /*seed=*/1, /*group_count=*/1);
  ASSERT_THAT(cluster.create_container("ocean"), is_ok());
  ASSERT_THAT(cluster.commit_epoch(1), is_ok());
  const auto list_members = [&] {
    const Response map = cluster.call_leader(parse_text("get_cluster_map <>"));
    return map->message.cluster_map().groups(0).members();
  };
  wire::Message drain = parse_text("set_server_state <state: DRAINING>");
  for (const wire::Member& member : list_members()) {
    drain.mutable_set_server_state()->add_servers(member.server());
  }
  ASSERT_THAT(cluster.call_leader(drain), is_ok());
  cluster.simulation.run_for(60s);
  const auto members = list_members();
  // Otherwise the power cut can restore the deleted replica of a former member.
  for (auto* node : cluster.server_nodes) {
    ASSERT_THAT(cluster.simulation.run_task(node->get_disk().sync_directory()), is_ok());
  }
  cut_power(cluster);
  std::map<uint32_t, simulation::DiskImage> disks;
  for (const wire::Member& member : members) disks[member.server()] = {};
  const auto exchange_disks = [&] {
    for (auto& [server, image] : disks) {
      cluster.stop_server(server);
      simulation::SimulatedDisk& disk = cluster.server_nodes[server]->get_disk();
      disk.restore_image(std::exchange(image, disk.capture_image()));
    }
    cluster.start_nodes();
  };
  exchange_disks();
  EXPECT_THAT(force_rebuild(cluster), Contains(HasSubstr("epochs above 0 stay unavailable")));
  exchange_disks();
  for (const auto& [server, image] : disks) {
    EXPECT_THAT(cluster.describe_problems(*cluster.server_nodes[server]),
                StartsWith("log_mismatch"));
  }
  EXPECT_THAT(force_rebuild(cluster), IsEmpty());
  EXPECT_EQ(cluster.check_snapshot(), "epoch 1");
}

TEST(UnverifiedServerRebuildTest, RebuildRefusesToDropTheOnlyCopy) {
  TestCluster cluster(/*server_count=*/5, /*seed=*/1, /*group_count=*/1);
  ASSERT_THAT(cluster.create_container("ocean"), is_ok());
  ASSERT_THAT(cluster.commit_epoch(1), is_ok());
  ASSERT_THAT(cluster.name_snapshot("spin-up"), is_ok());
  cluster.simulation.run_for(2s);
  const auto members = cluster.call_leader(parse_text("get_cluster_map <>"))
                           ->message.cluster_map()
                           .groups(0)
                           .members();
  cluster.stop_server(members[0].server());
  for (EpochNumber epoch = 2; epoch <= 67; ++epoch) {
    cluster.replace_logs(cluster.replace_logs({}));
    cluster.start_coordinators();
    ASSERT_THAT(cluster.commit_epoch(epoch, /*first_chunk=*/0, /*chunk_count=*/1), is_ok());
  }
  // The leader may have added a member meanwhile.
  const auto holders = cluster.call_leader(parse_text("get_cluster_map <>"))
                           ->message.cluster_map()
                           .groups(0)
                           .members();
  for (const wire::Member& member : holders) {
    if (member.server() == members[0].server()) continue;
    cluster.stop_server(member.server());
    cluster.server_nodes[member.server()]->get_disk().restore_image({});
  }
  for (const wire::Member& member : holders) {
    if (member.server() != members[0].server()) cluster.start_server(member.server());
  }
  cluster.simulation.run_for(3s);
  cluster.replace_logs({});
  cluster.start_nodes();
  EXPECT_THAT(cluster.rebuild_log().status().message(), HasSubstr("may have the only copy"));
}

// Only server 2 records the deletion, and the first rebuild lacks it.
void rebuild_without_release(TestCluster& cluster) {
  ASSERT_THAT(cluster.create_container("ocean"), is_ok());
  for (EpochNumber epoch = 1; epoch <= 2; ++epoch)
    ASSERT_THAT(cluster.commit_epoch(epoch), is_ok());
  ASSERT_THAT(cluster.call_leader(parse_text("acquire_pin <container: 1 pin: 7 epoch: 1>")),
              is_ok());
  ASSERT_THAT(cluster.commit_epoch(3), is_ok());
  cluster.simulation.run_for(2s);
  for (const uint32_t server : {0, 1}) cluster.stop_server(server);
  ASSERT_THAT(cluster.call_leader(coordinator::make_release(7)), is_ok());
  cluster.simulation.run_for(2s);
  cut_power(cluster);
  for (const uint32_t server : {0, 1}) cluster.start_server(server);
  force_rebuild(cluster);
  ASSERT_EQ(cluster.check_snapshot({.name = "recovered-1"}), "epoch 1");
}

TEST(MissedReleaseRebuildTest, FurtherRebuildAdmitsTheServerThatHasFreedAnEpoch) {
  TestCluster cluster;
  ASSERT_NO_FATAL_FAILURE(rebuild_without_release(cluster));
  cluster.start_nodes();
  EXPECT_THAT(force_rebuild(cluster), IsEmpty());
  EXPECT_EQ(cluster.check_snapshot(), "epoch 3");
  EXPECT_THAT(cluster.check_snapshot({.epoch = 1}), StartsWith("snapshot_released"));
}

// The operator's own snapshot has a name like those of a rebuild.
TEST(MissedReleaseRebuildTest, FurtherRebuildDropsNoSnapshotOfAnOperator) {
  TestCluster cluster;
  ASSERT_NO_FATAL_FAILURE(rebuild_without_release(cluster));
  ASSERT_THAT(cluster.call_leader(parse_text(
                  "create_named_snapshot <container: 1 name: 'recovered-spinup' epoch: 1>")),
              is_ok());
  cluster.start_nodes();
  EXPECT_THAT(force_rebuild(cluster), Contains(HasSubstr("it retains epoch 1")));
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
