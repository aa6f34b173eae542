#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

// Server 2 misses epoch 3, whose digest is dropped. Epoch 2 stays retained.
class MissedCommitTest : public ServerFixture {
 protected:
  void commit_without_third_server() {
    write_to_servers({0, 1}, make_put(3, "other", "value"));
    commit_epoch(3, {2});
    for (const uint32_t peer : {0, 1}) ASSERT_TRUE(wait_for_install(peer, 3));
    drop_missed_digests(1);
    for (const uint32_t peer : {0, 1}) crash_server(peer);
    start_server(2);
    simulation.run_for(1s);
  }

  void commit_snapshot_that_skips_the_group() {
    commit_put(1, "key", "value");
    commit_epoch(2);
    ASSERT_TRUE(wait_for_install(2, 1));
    crash_server(2);
  }
};

TEST_F(MissedCommitTest, ServesASnapshotBelowTheFirstMissedCommit) {
  commit_snapshot_that_skips_the_group();
  commit_without_third_server();
  EXPECT_EQ(read_value(2, 2, "key"), "value");
  EXPECT_EQ(read_value(2, 3, "key"), "<unavailable>");
}

TEST_F(MissedCommitTest, LossStartsAtTheFirstMissedCommit) {
  commit_snapshot_that_skips_the_group();
  commit_without_third_server();
  for (const uint32_t peer : {0, 1}) {
    get_node(peer).get_disk().restore_image({});
    start_server(peer);
  }
  ASSERT_TRUE(wait_for_metric(2, "detected_losses_total"));
  wire::Message request;
  request.mutable_list_losses()->set_container(kContainer.value);
  const Response response = call_server(2, request);
  ASSERT_EQ(response->message.loss_list().reports_size(), 1);
  const auto& extents = response->message.loss_list().reports(0).extents();
  ASSERT_EQ(extents.size(), 1);
  EXPECT_EQ(extents[0].epoch(), 3);
}

TEST_F(MissedCommitTest, RestoredDiskServesTheSnapshotThatItsRecordCovers) {
  commit_put(1, "key", "value");
  commit_epoch(2);
  simulation.run_for(2s);
  crash_server(2);
  write_to_servers({0, 1}, make_put(3, "other", "value"));
  write_to_servers({0, 1}, make_put(3, "other", "value", /*group=*/1));
  commit_epoch(3, {2});
  for (const uint32_t peer : {0, 1}) crash_server(peer);
  drop_digests();
  start_server(2);
  simulation.run_for(1s);
  EXPECT_EQ(read_value(2, 2, "key"), "value");
  EXPECT_EQ(read_value(2, 2, "other", /*group=*/1), "<not_found>");
  EXPECT_EQ(read_value(2, 3, "key"), "<unavailable>");
}

TEST_F(MissedCommitTest, InstallsTheCommitThatItCertifiedBeforeACrash) {
  commit_put(1, "key", "old");
  write_to_servers(kMembers, make_put(2, "key", "new"));
  seal_epoch(2);
  ASSERT_TRUE(wait_for_certificate(2, 2));
  crash_server(2);
  commit_epoch(2);
  commit_without_third_server();
  EXPECT_EQ(read_value(2, 2, "key"), "new");
}

}  // namespace
}  // namespace epochstore::server
