// Servers whose last revisions a majority restart has lost.
#include <gtest/gtest-spi.h>

#include "log_loss/majority_restart_fixture.h"

namespace epochstore::log_loss {
namespace {

using testing::HasSubstr;

// The parameter tells whether the servers with the lost revisions keep running.
class RejoinTest : public MajorityRestartTest, public testing::WithParamInterface<bool> {
 protected:
  void set_other_racks_running(bool is_running) {
    for (const uint32_t rack : {1, 2, 3}) set_rack_running(rack, is_running);
  }

  // Rack 0 misses the restart.
  void restart_majority() {
    for (const uint32_t server : {0, 4, 8}) {
      GetParam() ? server_nodes[server]->pause() : stop_server(server);
    }
    end_lost_entries();
    set_other_racks_running(true);
    start_majority();
  }

  void return_rack() {
    for (const uint32_t server : {0, 4, 8}) {
      GetParam() ? server_nodes[server]->resume() : start_server(server);
    }
    simulation.run_for(10s);
  }

  // By group, of the members that answer among every `step`th server.
  std::map<uint32_t, std::set<std::string>> list_digests(EpochNumber epoch, uint32_t step) {
    std::map<uint32_t, std::set<std::string>> digests;
    for (uint32_t server = 0; server < server_nodes.size(); server += step) {
      if (!server_nodes[server]->is_alive()) continue;
      for (uint32_t group = 0; group < definition.group_count; ++group) {
        const Response response =
            call_node(*server_nodes[server],
                      parse_text("verify <view <container: 1 epoch: {}> group: {}>", epoch, group));
        if (!response.is_ok()) continue;
        digests[group].insert(response->message.verify_response().view_digest().ShortDebugString());
      }
    }
    return digests;
  }
  auto list_rack_digests(EpochNumber epoch) { return list_digests(epoch, /*step=*/4); }
};

INSTANTIATE_TEST_SUITE_P(KeepsRunning, RejoinTest, testing::Bool());

TEST_P(RejoinTest, ServerServesAFreedEpochOnlyAfterItHasFetchedIt) {
  ASSERT_EQ(name_snapshot("spinup").to_string(), "ok");
  for (const EpochNumber epoch : {2, 3, 4}) ASSERT_EQ(commit_epoch(epoch).to_string(), "ok");
  simulation.run_for(2s);
  const auto named_digests = list_rack_digests(1);
  const auto newest_digests = list_rack_digests(4);
  ASSERT_FALSE(named_digests.empty());
  begin_lost_entries();
  set_other_racks_running(false);
  send_unconfirmed_request(parse_text("delete_named_snapshot <container: 1 name: 'spinup'>"));
  simulation.run_for(30s);
  restart_majority();

  set_other_racks_running(false);
  return_rack();
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(list_rack_digests(4), newest_digests);
    EXPECT_THAT(list_rack_digests(1), testing::IsEmpty());
    for (const bool is_running : {false, true}) set_rack_running(0, is_running);
    simulation.run_for(3s);
  }
  set_other_racks_running(true);
  simulation.run_for(20s);
  EXPECT_EQ(list_rack_digests(1), named_digests);
  EXPECT_EQ(check_snapshot({.epoch = 1}), "epoch 1");
}

TEST_F(MajorityRestartTest, GroupThatHasFreedAnEpochEverywhereKeepsTheOthers) {
  ASSERT_EQ(name_snapshot("spinup").to_string(), "ok");
  for (const EpochNumber epoch : {2, 3, 4}) ASSERT_EQ(commit_epoch(epoch).to_string(), "ok");
  const wire::GroupEntry group =
      call_leader(parse_text("get_cluster_map <>"))->message.cluster_map().groups(0);
  const auto select_servers = [&](bool are_members) {
    for (uint32_t server = 0; server < server_nodes.size(); ++server) {
      const bool is_member = std::ranges::count(group.members(), server, &wire::Member::server);
      is_member == are_members ? start_server(server) : stop_server(server);
    }
  };
  const wire::Message deletion = parse_text("delete_named_snapshot <container: 1 name: 'spinup'>");
  const auto describe_status = [this] {
    return call_leader(parse_text("get_cluster_status <>"))->message.cluster_status().DebugString();
  };
  begin_lost_entries();
  select_servers(/*are_members=*/true);
  send_unconfirmed_request(deletion);
  simulation.run_for(30s);
  end_lost_entries();
  select_servers(/*are_members=*/false);
  start_majority();
  start_nodes();
  simulation.run_for(20s);

  EXPECT_EQ(check_snapshot(), "epoch 4");
  EXPECT_EQ(commit_epoch(5).to_string(), "ok");
  EXPECT_THAT(check_snapshot({.epoch = 1}), HasSubstr("not complete through epoch 1"));
  EXPECT_THAT(describe_status(), HasSubstr("delete its snapshots and pins again"));
  // The failed read has left its pin.
  const Response pins = call_leader(parse_text("list_pins <container: 1>"));
  for (const wire::PinInfo& pin : pins->message.pin_list().pins()) {
    if (pin.pin() == 0) continue;
    ASSERT_TRUE(call_leader(parse_text("release_pin <container: 1 pin: {}>", pin.pin())).is_ok());
  }
  ASSERT_TRUE(call_leader(deletion).is_ok());
  simulation.run_for(5s);
  EXPECT_THAT(describe_status(), testing::Not(HasSubstr("problems")));
}

// The publication of epoch 3 releases epoch 1, and only the members of group 0 apply it.
TEST_F(MajorityRestartTest, KnownIssueRestartHoldsNoEpochThatALostPublicationHasFreed) {
  ASSERT_EQ(commit_epoch(2).to_string(), "ok");
  const wire::GroupEntry group =
      call_leader(parse_text("get_cluster_map <>"))->message.cluster_map().groups(0);
  std::vector<uint32_t> members, other_servers;
  for (uint32_t server = 0; server < server_nodes.size(); ++server) {
    const bool is_member = std::ranges::count(group.members(), server, &wire::Member::server);
    (is_member ? members : other_servers).push_back(server);
  }
  begin_lost_entries();
  const double commit_count = count_commits();
  const auto writer = make_client();
  TaskScope tasks;
  tasks.spawn(write_epoch(*writer, 3, 0, kChunkCount), [](const Status&) {});
  expected_contents[3] = std::string(kChunkCount * kChunkBytes, '\3');
  ASSERT_TRUE(simulation.run_until([&] { return count_commits() > commit_count; }));
  for (const uint32_t server : other_servers) {
    auto& options = server_nodes[server]->get_disk().get_options();
    options.min_latency = options.max_latency = 50ms;
  }
  simulation.run_for(20ms);
  old_log_ = copy_logs()[0];
  for (const uint32_t server : other_servers) {
    for (const auto* node : coordinator_nodes) {
      simulation.get_network().block_link(node->get_host(), server_nodes[server]->get_host());
    }
  }
  simulation.run_for(10s);
  end_lost_entries();
  stop_servers();
  simulation.get_network().unblock_all_links();
  for (const uint32_t server : other_servers) start_server(server);
  start_majority();
  for (const uint32_t server : members) start_server(server);
  simulation.run_for(20s);
  ASSERT_EQ(sum_metric("rejoins_after_lost_revisions_total"), 3);
  ASSERT_EQ(check_snapshot(), "epoch 3");
  const std::string result = check_snapshot({.epoch = 1});
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(result, HasSubstr("snapshot_released")), "not complete");
}

TEST_P(RejoinTest, ServerUndoesALostCommitAndKeepsTheEarlierOnes) {
  const auto first_digests = list_rack_digests(1);
  begin_lost_entries();
  {
    const double commit_count = count_commits();
    const auto writer = make_client();
    TaskScope tasks;
    tasks.spawn(write_epoch(*writer, 2, 0, kChunkCount),
                [](const Status& status) { ADD_FAILURE() << status.to_string(); });
    ASSERT_TRUE(simulation.run_until([&] { return count_commits() > commit_count; }));
    set_other_racks_running(false);
    simulation.run_for(3s);
  }
  restart_majority();
  // The reused number writes to no group, since those still have the lost commit's batches.
  const auto client = make_client();
  const auto container = simulation.run_task(client->open_container("ocean"));
  const auto writer = simulation.run_task(container->open_epoch(2, {.run_id = "run"}));
  ASSERT_EQ(simulation.run_task((*writer)->commit()).status().to_string(), "ok");
  simulation.run_for(2s);

  set_other_racks_running(false);
  return_rack();
  EXPECT_EQ(list_rack_digests(1), first_digests);
  EXPECT_EQ(list_rack_digests(2), first_digests);
  set_other_racks_running(true);
  simulation.run_for(2s);
  ASSERT_EQ(commit_epoch(3, /*first_chunk=*/0, /*chunk_count=*/4).to_string(), "ok");
  simulation.run_for(2s);
  for (const auto& [group, digests] : list_digests(3, /*step=*/1)) EXPECT_EQ(digests.size(), 1);
  EXPECT_EQ(check_snapshot(), "epoch 3");
}

TEST_P(RejoinTest, ServerFetchesAContainerWhoseDeletionWasLost) {
  const auto digests = list_rack_digests(1);
  begin_lost_entries();
  set_other_racks_running(false);
  send_unconfirmed_request(parse_text("delete_container <container: 1>"));
  simulation.run_for(3s);
  restart_majority();
  return_rack();
  EXPECT_EQ(sum_metric("rejoins_after_lost_revisions_total"), 3);
  EXPECT_EQ(list_rack_digests(1), digests);
  EXPECT_EQ(check_snapshot(), "epoch 1");
}

}  // namespace
}  // namespace epochstore::log_loss
