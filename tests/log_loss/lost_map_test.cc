// Changes of the cluster map that a majority restart loses.
#include <fmt/ranges.h>

#include "log_loss/majority_restart_fixture.h"

namespace epochstore::log_loss {
namespace {

using coordinator::is_ok;

// The parameters are the container's data_count, and whether the servers with the lost revisions
// keep running.
class LostMapTest : public MajorityRestartTest,
                    public testing::WithParamInterface<std::tuple<uint32_t, bool>> {
 protected:
  LostMapTest() : MajorityRestartTest(/*server_count=*/24) {}

  // The container gets one group.
  void SetUp() override {
    ASSERT_THAT(call_leader(parse_text("delete_container <container: 1>")), is_ok());
    const Response container = call_leader(parse_text(
        "create_container <name: 'ocean' data_count: {} group_count: 1>", std::get<0>(GetParam())));
    ASSERT_THAT(container, is_ok());
    container_id_ = container->message.container_info().id();
    group_ = static_cast<int>(container->message.container_info().layout().first_group());
    ASSERT_THAT(commit_epoch(1), is_ok());
    simulation.run_for(2s);
    members_ = list_members();
  }

  // Nine witnesses outside the group, a restart quorum, miss the lost entries.
  void begin_lost_changes() {
    const std::set<uint32_t> members = list_members();
    const wire::ClusterMap map = get_map();
    for (const uint32_t server : map.witnesses().servers()) {
      if (!members.contains(server) && absent_witnesses_.size() < 9)
        absent_witnesses_.insert(server);
    }
    ASSERT_EQ(absent_witnesses_.size(), 9);
    begin_lost_entries();
    for (const uint32_t server : absent_witnesses_) stop_server(server);
    simulation.run_for(3s);
  }

  wire::ClusterMap get_map() {
    return call_leader(parse_text("get_cluster_map <>"))->message.cluster_map();
  }

  std::set<uint32_t> list_members() {
    std::set<uint32_t> servers;
    const wire::ClusterMap map = get_map();
    for (const wire::Member& member : map.groups(group_).members()) servers.insert(member.server());
    return servers;
  }

  void drain_members() {
    ASSERT_THAT(
        call_leader(parse_text("set_server_state <servers: [{}] state: DRAINING>",
                               fmt::format("{}", fmt::join(members_, ",")))),
        coordinator::has_code(absent_witnesses_.empty() ? ErrorCode::kOk : ErrorCode::kTimeout));
    simulation.run_for(20s);
    ASSERT_NE(list_members(), members_);
  }

  void add_server() {
    send_unconfirmed_request(parse_text("add_server <address: 'added:1' failure_domain: 'rack4'>"));
    server::ServerOptions options{
        .cluster = definition, .id = ServerId(server_nodes.size()), .listen_address = "added:1"};
    options.cluster.initial_servers.push_back({"added:1", "rack4"});
    added_server_ =
        *simulation.run_task(server::Server::start(added_node_, added_node_.get_disk(), options));
    simulation.run_for(3s);
  }

  void restart_majority() {
    const bool keeps_running = std::get<1>(GetParam());
    end_lost_entries();
    for (uint32_t server = 0; server < server_nodes.size(); ++server) {
      if (absent_witnesses_.contains(server)) {
        start_server(server);
      } else {
        keeps_running ? server_nodes[server]->pause() : stop_server(server);
      }
    }
    start_majority();
    for (simulation::SimulatedNode* node : server_nodes) node->resume();
    start_nodes();
    simulation.run_for(20s);
    for (const auto* node : server_nodes) ASSERT_THAT(node->get_stop_error(), is_ok());
    ASSERT_GT(sum_metric("rejoins_after_lost_revisions_total"), 0);
  }

  Status write_next_epoch(client::ClientCore& client) {
    const EpochNumber epoch = next_epoch_++;
    expected_contents[epoch] = std::string(kChunkCount * kChunkBytes, static_cast<char>(epoch));
    return simulation.run_task(write_epoch(client, epoch, 0, kChunkCount));
  }

  simulation::SimulatedNode& added_node_ = simulation.add_node("added:1");
  std::unique_ptr<server::Server> added_server_;
  EpochNumber next_epoch_ = 200'000;  // Above the numbers that the restart skips.
  uint64_t container_id_ = 0;
  int group_ = 0;
  std::set<uint32_t> members_;
  std::set<uint32_t> absent_witnesses_;
};

INSTANTIATE_TEST_SUITE_P(DataCountAndKeepsRunning, LostMapTest,
                         testing::Combine(testing::Values(1, 2), testing::Bool()));

TEST_P(LostMapTest, DrainOfAllMembersLosesNoCopy) {
  begin_lost_changes();
  drain_members();
  restart_majority();
  for (const uint32_t server : members_ | std::views::take(2)) stop_server(server);
  EXPECT_EQ(check_snapshot(), "epoch 1");
}

TEST_P(LostMapTest, DrainEndsOnceTheWitnessesHaveRecordedTheNewMembers) {
  begin_lost_changes();
  drain_members();
  EXPECT_THAT(list_members(), testing::IsSupersetOf(members_));
  start_nodes();
  simulation.run_for(20s);
  EXPECT_THAT(list_members(), testing::Each(testing::Not(testing::AnyOfArray(members_))));
  EXPECT_EQ(check_snapshot(), "epoch 1");
}

// An open epoch delays the removals until the new members are recorded.
TEST_P(LostMapTest, LostRemovalsKeepAllCopies) {
  const auto client = make_client();
  const auto container = simulation.run_task(client->open_container("ocean"));
  const auto writer = simulation.run_task(container->open_epoch(2, {.run_id = "run"}));
  drain_members();
  begin_lost_changes();
  ASSERT_THAT(list_members(), testing::IsSupersetOf(members_));
  send_unconfirmed_request(parse_text("abort_epoch <container: {} epoch: 2>", container_id_));
  simulation.run_for(20s);
  ASSERT_THAT(list_members(), testing::Not(testing::IsSupersetOf(members_)));
  restart_majority();
  for (const uint32_t server : list_members() | std::views::take(2)) stop_server(server);
  EXPECT_EQ(check_snapshot(), "epoch 1");
}

TEST_P(LostMapTest, ServerWhoseAdditionIsLostRejoins) {
  begin_lost_changes();
  add_server();
  drain_members();
  added_node_.pause();
  restart_majority();
  ASSERT_EQ(get_map().servers_size(), server_nodes.size());
  added_node_.resume();
  simulation.run_for(20s);
  const Response status = call_leader(parse_text("get_cluster_status <>"));
  const wire::ClusterStatus::Server& server = *status->message.cluster_status().servers().rbegin();
  EXPECT_EQ(server.entry().address(), "added:1");
  EXPECT_TRUE(server.is_up());
  EXPECT_EQ(check_snapshot(), "epoch 1");
}

TEST_P(LostMapTest, RunningClientOutlivesALostServer) {
  begin_lost_changes();
  add_server();
  drain_members();
  ASSERT_THAT(list_members(), testing::Contains(server_nodes.size()));
  client::ClientCore client(simulation.add_node("running"), definition,
                            {.unreachable_timeout = 1h});
  Status outcome;
  TaskScope tasks;
  tasks.spawn(write_epoch(client, 2, 0, kChunkCount),
              [&](const Status& status) { outcome = status; });
  simulation.run_for(10s);
  added_node_.crash(simulation::CrashKind::kProcess);
  restart_majority();
  EXPECT_THAT(outcome, coordinator::has_code(ErrorCode::kEpochAborted));
  EXPECT_THAT(write_next_epoch(client), is_ok());
  EXPECT_EQ(check_snapshot(), "epoch 200000");
}

// One client is paused until another layout has the groups of the lost one.
TEST_P(LostMapTest, RunningClientsOutliveALostLayout) {
  begin_lost_changes();
  ASSERT_FALSE(call_leader(parse_text("add_layout <data_count: 1 group_count: 50>")).is_ok());
  ASSERT_FALSE(create_container("lost").is_ok());
  simulation::SimulatedNode& paused_node = simulation.add_node("paused");
  client::ClientCore paused_client(paused_node, definition, {});
  client::ClientCore client(simulation.add_node("running"), definition, {});
  std::vector<Status> results;
  TaskScope tasks;
  for (EpochNumber epoch = 1; client::ClientCore * writer : {&client, &paused_client}) {
    tasks.spawn(write_epoch(*writer, epoch++, 0, kChunkCount, "lost"),
                [&](const Status& status) { results.push_back(status); });
  }
  simulation.run_for(1s);
  ASSERT_THAT(results, testing::IsEmpty());
  paused_node.pause();
  restart_majority();
  ASSERT_THAT(call_leader(parse_text("add_layout <data_count: 2 group_count: 40>")), is_ok());
  paused_node.resume();
  simulation.run_for(5s);

  EXPECT_THAT(results, testing::AllOf(testing::SizeIs(2),
                                      testing::Each(coordinator::has_code(ErrorCode::kNotFound))));
  EXPECT_THAT(write_next_epoch(client), is_ok());
  EXPECT_THAT(write_next_epoch(paused_client), is_ok());
  EXPECT_EQ(check_snapshot(), "epoch 200001");
}

}  // namespace
}  // namespace epochstore::log_loss
