// Containers outside the first layout, on production nodes and through the loss of the log.
#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"

namespace epochstore::log_loss {
namespace {

using coordinator::is_ok;
using coordinator::parse_text;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class LayoutRebuildTest : public ::testing::Test, public TestCluster {
 protected:
  LayoutRebuildTest() : TestCluster(/*server_count=*/6) {}

  void create_ocean(std::string_view fields) {
    ASSERT_THAT(call_leader(parse_text("create_container <name: 'ocean' {}>", fields)), is_ok());
  }

  wire::ClusterMap get_map() {
    return call_leader(parse_text("get_cluster_map <>"))->message.cluster_map();
  }
};

TEST_F(LayoutRebuildTest, ClientWithAnOlderMapUsesANewLayout) {
  const auto client = make_client();
  ASSERT_THAT(simulation.run_task(client->connect(10s)), is_ok());
  ASSERT_THAT(call_leader(parse_text("add_layout <data_count: 1 group_count: 5>")), is_ok());
  create_ocean("");
  EXPECT_THAT(simulation.run_task(write_epoch(*client, 1, 0, kChunkCount)), is_ok());
  expected_contents[1] = std::string(kChunkCount * kChunkBytes, 1);
  EXPECT_EQ(check_snapshot(), "epoch 1");
}

TEST_F(LayoutRebuildTest, SmallContainerIsStoredOnlyInItsGroups) {
  ASSERT_THAT(call_leader(parse_text("create_container <name: 'first' group_count: 2>")), is_ok());
  create_ocean("group_count: 2");
  ASSERT_THAT(commit_epoch(1), is_ok());
  EXPECT_EQ(check_snapshot(), "epoch 1");
  simulation.run_for(5s);
  std::set<uint32_t> groups;
  const std::vector<wire::Inventory> inventories = *fetch_inventories();
  for (const wire::Inventory& inventory : inventories) {
    for (const wire::Inventory::Replica& replica : inventory.replicas()) {
      groups.insert(replica.group());
    }
  }
  EXPECT_THAT(groups, ElementsAre(2, 3));
}

TEST_F(LayoutRebuildTest, RebuiltLogServesACodedContainer) {
  create_ocean("data_count: 4 group_count: 5");
  ASSERT_THAT(commit_epoch(1), is_ok());
  const wire::ClusterMap map = get_map();
  replace_logs({});
  start_coordinators();
  const auto log = rebuild_log();
  ASSERT_THAT(log, is_ok());
  EXPECT_THAT(log->undecided, ElementsAre());
  ASSERT_THAT(install_log(*log), is_ok());
  wire::ClusterMap rebuilt_map = get_map();
  rebuilt_map.set_version(map.version());
  EXPECT_EQ(rebuilt_map.DebugString(), map.DebugString());
  EXPECT_EQ(check_snapshot(), "epoch 1");
}

// The inventories are as if the members of the container's only group had not recorded it.
TEST_F(LayoutRebuildTest, GroupThatNoMemberHasRecordedIsPlacedOnTheServersWithItsBatches) {
  create_ocean("data_count: 2 group_count: 1");
  simulation.run_for(5s);
  const int group = static_cast<int>(definition.group_count);
  std::vector<wire::Inventory> inventories = *fetch_inventories();
  for (wire::Inventory& inventory : inventories) {
    auto& groups = *inventory.mutable_cluster()->mutable_groups();
    const auto entry = std::ranges::find(groups, group, &wire::ClusterMapDelta::Group::id);
    if (entry != groups.end()) groups.erase(entry);
  }
  EXPECT_EQ(rebuild_from(inventories)->snapshot.map().groups(group).members_size(), 4);

  const std::vector<uint32_t> holders = {5, 0, 3, 2};  // By slot.
  for (wire::Inventory& inventory : inventories) {
    inventory.mutable_containers(0)->MergeFrom(parse_text<wire::ContainerDirective>(
        "highest_committed_epoch: 1 retained_epochs: 1 total <batch_count: 1 low: 7> "
        "committed_epochs <first: 1 last: 1>"));
  }
  EXPECT_THAT(rebuild_from(inventories)->undecided, ElementsAre(HasSubstr("do not add up")));
  EXPECT_THAT(rebuild_from({inventories.begin() + 1, inventories.end()}).status().message(),
              HasSubstr("1 groups have no member"));
  for (uint32_t slot = 0; slot < holders.size(); ++slot) {
    inventories[holders[slot]].MergeFrom(
        parse_text<wire::Inventory>("replicas <container: 1 group: {} slot: {} "
                                    "pending_epochs <epoch: 1 digest <batch_count: 1 low: 7>>>",
                                    group, slot));
  }
  const auto log = rebuild_from(inventories);
  ASSERT_THAT(log, is_ok());
  EXPECT_THAT(log->undecided, ElementsAre());
  for (const wire::Member& member : log->snapshot.map().groups(group).members()) {
    EXPECT_EQ(member.server(), holders.at(member.slot()));
  }
}

TEST_F(LayoutRebuildTest, ConfirmedCommitNeedsEnoughSlotsToDecode) {
  create_ocean("data_count: 4 group_count: 1");
  simulation.run_for(5s);
  const GroupId group(definition.group_count);
  const wire::GroupEntry entry = get_map().groups(static_cast<int>(group.value));
  // Gives one batch of the sealed epoch 1 to the first members, which have stored these slots.
  const auto confirm_commit = [&](const std::vector<uint32_t>& slots) {
    std::vector<wire::Inventory> inventories = *fetch_inventories();
    for (int index = 0; const uint32_t slot : slots) {
      inventories[entry.members(index++).server()].MergeFrom(parse_text<wire::Inventory>(
          "seals <container: 1 epoch: 1 digest <batch_count: 1 low: 7>> "
          "replicas <container: 1 group: {} slot: {} "
          "pending_epochs <epoch: 1 digest <batch_count: 1 low: 7>>>",
          group, slot));
    }
    return rebuild_from(inventories, {{"ocean", {1}}});
  };
  EXPECT_THAT(confirm_commit({0, 1, 2, 3}), is_ok());
  EXPECT_THAT(confirm_commit({0, 1, 2}), coordinator::has_code(ErrorCode::kConflict));
  // The last member has an old disk, from a time when it had another slot.
  EXPECT_THAT(confirm_commit({0, 1, 2, 5}), coordinator::has_code(ErrorCode::kConflict));
}

}  // namespace
}  // namespace epochstore::log_loss
