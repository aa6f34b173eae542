#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

// Server 2 is full. It misses the epoch that deletes the values of epoch 2, and adds others.
class ObsoleteViewTest : public ServerFixture {
 protected:
  static constexpr size_t kKeyCount = 100;

  ObsoleteViewTest() {
    for (uint32_t server = 0; server < kServerCount; ++server) {
      coordinator.state.mutable_map()->mutable_servers(server)->set_failure_domain(
          std::to_string(server));
    }
    set_members(kMembers);
  }

  void commit_deletion(const std::vector<EpochNumber>& retained_epochs,
                       bool has_shared_segment = false) {
    const std::string value(10'000, 'v');
    commit_put(1, "key", "value");
    for (size_t index = 0; index < kKeyCount; ++index) {
      write_to_servers(kMembers, make_put(2, std::to_string(index), value));
    }
    commit_epoch(2, {1});
    ASSERT_TRUE(wait_for_install(2, 2));
    crash_server(2);
    auto& disk = get_node(2).get_disk();
    if (has_shared_segment) {  // A full copy has both epochs in one segment.
      disk.restore_image({});
      drop_digests();
      start_server(2);
      ASSERT_TRUE(wait_for_install(2, 2));
      simulation.run_for(2s);
      crash_server(2);
    }
    disk.get_options().capacity_bytes = disk.get_used_bytes();
    for (size_t index = 0; index < kKeyCount; ++index) {
      const auto new_value = index % 4 == 0 ? std::optional<std::string_view>(value) : std::nullopt;
      write_to_servers({0, 1}, make_put(3, std::to_string(index), new_value));
    }
    commit_epoch(3, retained_epochs);
    for (const uint32_t peer : {0, 1}) ASSERT_TRUE(wait_for_install(peer, 3));
    drop_missed_digests(2);
    simulation.run_for(10s);
  }
};

TEST_F(ObsoleteViewTest, FullServerCatchesUpAfterADeletion) {
  commit_deletion({});
  start_server(2);
  ASSERT_TRUE(wait_for_install(2, 3));
  EXPECT_EQ(read_value(2, 3, "key"), "value");
  EXPECT_EQ(read_value(2, 3, "0").size(), 10'000);
}

TEST_F(ObsoleteViewTest, KeepsAnEarlierSnapshotThroughout) {
  commit_deletion({1});
  start_server(2);
  ASSERT_TRUE(wait_for_metric(2, "rewound_replicas_total"));
  EXPECT_EQ(read_value(2, 1, "key"), "value");
  EXPECT_TRUE(wait_for_install(2, 3));
}

TEST_F(ObsoleteViewTest, KeepsASnapshotThatSharesASegmentWithTheObsoleteView) {
  commit_deletion({1}, /*has_shared_segment=*/true);
  start_server(2);
  ASSERT_TRUE(wait_for_metric(2, "rewound_replicas_total"));
  EXPECT_EQ(read_value(2, 1, "key"), "value");
  ASSERT_TRUE(wait_for_install(2, 3));
  for (const char* key : {"key", "0", "1"}) EXPECT_EQ(read_value(2, 3, key), read_value(0, 3, key));
}

TEST_F(ObsoleteViewTest, KeepsARetainedView) {
  commit_deletion({2});
  start_server(2);
  simulation.run_for(kTimeout);
  EXPECT_EQ(read_value(2, 2, "1").size(), 10'000);
}

TEST_F(ObsoleteViewTest, KeepsTheViewUntilTwoPeersHaveReplacedIt) {
  commit_deletion({});
  crash_server(1);
  start_server(2);
  simulation.run_for(kTimeout);
  EXPECT_EQ(get_metric(2, "rewound_replicas_total"), 0);
  start_server(1);
  EXPECT_TRUE(wait_for_install(2, 3));
}

}  // namespace
}  // namespace epochstore::server
