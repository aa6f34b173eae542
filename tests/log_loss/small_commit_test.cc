// Commits that involve only some of the servers, so that the others learn of them later.
#include <gtest/gtest.h>

#include <set>

#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"
#include "protocol/seal_report.h"

namespace epochstore::log_loss {
namespace {

constexpr uint32_t kServerCount = 48;
constexpr size_t kWitnessCount = 12;

class SmallCommitTest : public testing::Test, public TestCluster {
 protected:
  SmallCommitTest()
      : TestCluster(kServerCount, /*seed=*/1, /*group_count=*/256, /*domain_count=*/4) {
    EXPECT_EQ(create_container("ocean").to_string(), "ok");
    EXPECT_EQ(commit_epoch(1).to_string(), "ok");
    container_ = *simulation.run_task(client_->open_container("ocean"));
    simulation.run_for(3s);
    simulation.get_network().set_frame_observer(
        [this](const auto& /*source*/, const auto& target, std::string_view header) {
          wire::Message message;
          ASSERT_TRUE(message.ParseFromArray(header.data(), static_cast<int>(header.size())));
          for (const wire::ContainerDirective& container : message.directive().containers()) {
            if (!container.seals().empty()) sealed_servers_.insert(target.index);
            directives_[target.index] = container;
          }
        });
  }
  void TearDown() override { simulation.get_network().set_frame_observer({}); }

  size_t count_informed_servers(EpochNumber epoch) const {
    return std::ranges::count_if(directives_, [epoch](const auto& entry) {
      return entry.second.highest_committed_epoch() >= epoch;
    });
  }

  Status commit_one_chunk(EpochNumber epoch) {
    return commit_epoch(epoch, /*first_chunk=*/epoch, /*chunk_count=*/1);
  }

  void pause_coordinators() {
    for (simulation::SimulatedNode* node : coordinator_nodes) node->pause();
  }

  std::unique_ptr<client::RankWriter> open_epoch(EpochNumber epoch) {
    return *simulation.run_task(
        container_->open_epoch(epoch, {.run_id = "run", .independent = true}));
  }

  static Task<Status> put_key(client::RankWriter& writer, std::string name, std::string key) {
    const auto table = co_await writer.require_key_value(name);
    CO_RETURN_IF_ERROR(table);
    co_return co_await writer.put(**table, key, "value");
  }

  // The names reach the catalog groups of most servers.
  void expect_new_objects(client::RankWriter& writer) {
    for (int index = 0; index < 40; ++index) {
      const std::string name = fmt::format("table{}", index);
      ASSERT_EQ(simulation.run_task(put_key(writer, name, "key")).to_string(), "ok");
    }
    EXPECT_EQ(simulation.run_task(writer.list_objects()).status().to_string(), "ok");
  }

  const std::unique_ptr<client::ClientCore> client_ = make_client();
  std::optional<client::ContainerClient> container_;
  // Both are by the index of the simulated host.
  std::set<size_t> sealed_servers_;
  std::map<size_t, wire::ContainerDirective> directives_;  // The last of each server.
};

TEST_F(SmallCommitTest, OnlyWitnessesAndMembersSealAndOthersLearnWithTheirHeartbeat) {
  ASSERT_EQ(commit_one_chunk(2).to_string(), "ok");
  EXPECT_GT(sealed_servers_.size(), kWitnessCount);
  EXPECT_LE(sealed_servers_.size(), kWitnessCount + 2 * 3);  // The chunk and its declaration.
  EXPECT_LT(count_informed_servers(2), kServerCount * 3 / 4);
  simulation.run_for(1200ms);
  EXPECT_EQ(count_informed_servers(2), kServerCount);
}

TEST_F(SmallCommitTest, PinInformsEveryServer) {
  ASSERT_EQ(commit_one_chunk(2).to_string(), "ok");
  wire::Message request;
  request.mutable_acquire_pin()->set_container(1);
  request.mutable_acquire_pin()->set_pin(7);
  ASSERT_EQ(call_leader(request).status().to_string(), "ok");
  EXPECT_EQ(count_informed_servers(2), kServerCount);
}

TEST_F(SmallCommitTest, PipelinedCommitsWaitForNoPostponedDirective) {
  constexpr size_t kEpochCount = 20;
  std::vector<std::unique_ptr<client::RankWriter>> writers;
  for (EpochNumber epoch = 2; writers.size() <= kEpochCount; ++epoch) {
    client::RankWriter& writer = *writers.emplace_back(open_epoch(epoch));
    ASSERT_TRUE(simulation.run_task(put_key(writer, "table", std::to_string(epoch))).is_ok());
    if (epoch == 2) ASSERT_TRUE(simulation.run_task(writer.commit()).is_ok());
  }
  TaskScope commits;
  size_t commit_count = 0;
  for (size_t index = kEpochCount; index > 0; --index) {
    if (index == 1) simulation.run_for(1s);
    commits.spawn(writers[index]->commit(),
                  [&](const auto& result) { commit_count += result.is_ok(); });
  }
  EXPECT_TRUE(
      simulation.run_until([&] { return commit_count == kEpochCount; }, kEpochCount * 30ms));
}

TEST_F(SmallCommitTest, OpenEpochNeedsNoCoordinatorAfterACommit) {
  ASSERT_EQ(commit_one_chunk(2).to_string(), "ok");
  const auto writer = open_epoch(3);
  pause_coordinators();
  expect_new_objects(*writer);
}

TEST_F(SmallCommitTest, OpenEpochNeedsNoCoordinatorAfterACommitThatAddsAnObject) {
  auto writer = open_epoch(2);
  ASSERT_TRUE(simulation.run_task(put_key(*writer, "table", "key")).is_ok());
  ASSERT_TRUE(simulation.run_task(writer->commit()).is_ok());
  writer = open_epoch(3);
  pause_coordinators();
  expect_new_objects(*writer);
}

TEST_F(SmallCommitTest, OpenEpochNeedsNoCoordinatorAfterLearningOfALaterCommit) {
  const auto own_writer = open_epoch(2);
  const auto writer = open_epoch(4);
  ASSERT_TRUE(simulation.run_task(own_writer->commit()).is_ok());
  EXPECT_EQ(simulation.run_task(writer->list_objects())->size(), 1);
  ASSERT_EQ(commit_one_chunk(3).to_string(), "ok");
  ASSERT_EQ(*simulation.run_task(container_->get_committed_epoch()), 3);
  EXPECT_LT(count_informed_servers(2), kServerCount * 3 / 4);
  pause_coordinators();
  expect_new_objects(*writer);
}

TEST_F(SmallCommitTest, TakeoverInformsEveryServerOfThePublicationOfItsSnapshot) {
  const double commit_count = count_commits();
  const auto client = make_client();
  TaskScope tasks;
  tasks.spawn(write_epoch(*client, 2, /*first_chunk=*/2, /*chunk_count=*/1),
              [](const Status& /*status*/) {});
  ASSERT_TRUE(simulation.run_until([&] { return count_commits() > commit_count; }));
  const auto takeover = simulation.run_task(
      container_->take_over({.run_id = "relaunch", .force = true, .expected_generation = 0}));
  ASSERT_EQ(takeover->snapshot->get_epoch(), 2);
  simulation.run_for(20ms);
  EXPECT_EQ(count_informed_servers(2), kServerCount);
  for (const auto& [server, directive] : directives_) {
    EXPECT_THAT(directive.unpublished_epochs(), testing::IsEmpty()) << server;
  }
}

// Without a pin.
TEST_F(SmallCommitTest, ServerAsksForTheCommitThatAReadNeeds) {
  for (EpochNumber epoch = 2; epoch < 10; ++epoch) {
    ASSERT_EQ(commit_one_chunk(epoch).to_string(), "ok");
    const auto server = std::ranges::find_if(server_nodes, [&](const auto* node) {
      return directives_[node->get_host().index].highest_committed_epoch() < epoch;
    });
    ASSERT_NE(server, server_nodes.end());
    wire::Message request;
    request.mutable_read()->mutable_view()->set_container(1);
    request.mutable_read()->mutable_view()->set_epoch(epoch);
    const Time start_time = (*server)->get_time();
    EXPECT_EQ(call_node(**server, request).status().to_string(), "ok");
    EXPECT_LT((*server)->get_time() - start_time, 50ms);
  }
}

// Epoch 2 overwrites all of epoch 1, and epoch 3 releases it.
TEST_F(SmallCommitTest, ReleaseReachesTheServersOnWhichItFreesSpace) {
  ASSERT_EQ(commit_epoch(2).to_string(), "ok");
  const std::set<size_t> servers = sealed_servers_;
  ASSERT_EQ(commit_one_chunk(3).to_string(), "ok");
  simulation.run_for(20ms);
  for (const size_t server : servers) {
    EXPECT_THAT(directives_[server].retained_epochs(), testing::ElementsAre(2, 3)) << server;
  }
}

TEST_F(SmallCommitTest, RebuildKeepsCommitsThatMostServersHaveNotRecorded) {
  for (EpochNumber epoch = 2; epoch <= 4; ++epoch) ASSERT_TRUE(commit_one_chunk(epoch).is_ok());
  ASSERT_LT(count_informed_servers(4), kServerCount);
  replace_logs({});
  stop_servers();
  start_nodes();
  const Result<coordinator::RebuiltLog> log = rebuild_log();
  ASSERT_EQ(log.status().to_string(), "ok");
  EXPECT_THAT(log->undecided, testing::IsEmpty());
  ASSERT_EQ(install_log(*log).to_string(), "ok");
  EXPECT_EQ(check_snapshot(), "epoch 4");
  EXPECT_EQ(commit_one_chunk(5).to_string(), "ok");
  EXPECT_EQ(check_snapshot(), "epoch 5");
}

// The members of the chunk's group end with their disks as of the seal report. Each later epoch
// starts a range of its own, so that no record lists the commit any more.
TEST_F(SmallCommitTest, RebuildKeepsACommitThatOnlyTheDigestTotalStillShows) {
  std::map<GroupId, std::vector<std::pair<simulation::SimulatedNode*, simulation::DiskImage>>>
      images;
  simulation.get_network().set_frame_observer(
      [&](const simulation::Host& source, const auto& /*target*/, std::string_view header) {
        wire::Message message;
        ASSERT_TRUE(message.ParseFromArray(header.data(), static_cast<int>(header.size())));
        for (const wire::SealReport& seal : message.server_report().seals()) {
          visit_seal_entries(seal, [&](const SealEntry& entry) {
            if (entry.digest.batch_count == 0) return;
            if (seal.epoch() != 10) {
              images.erase(entry.group);  // That of the catalog.
              return;
            }
            for (simulation::SimulatedNode* node : server_nodes) {
              if (node->get_host().index != source.index) continue;
              images[entry.group].emplace_back(node, node->get_disk().capture_image());
            }
          });
        }
      });
  ASSERT_EQ(commit_one_chunk(10).to_string(), "ok");
  for (EpochNumber epoch = 12; epoch <= 60; epoch += 2) {
    ASSERT_EQ(commit_epoch(epoch, /*first_chunk=*/0, /*chunk_count=*/1).to_string(), "ok");
  }
  simulation.get_network().set_frame_observer({});
  ASSERT_EQ(images.size(), 1);
  simulation.run_for(3s);
  replace_logs({});
  stop_servers();
  for (const auto& [node, image] : images.begin()->second) node->get_disk().restore_image(image);
  start_nodes();
  const Result<coordinator::RebuiltLog> log = rebuild_log();
  ASSERT_EQ(log.status().to_string(), "ok");
  ASSERT_THAT(log->undecided, testing::IsEmpty());
  ASSERT_EQ(install_log(*log).to_string(), "ok");
  EXPECT_EQ(check_snapshot(), "epoch 60");
}

// The members of a group crash at the commit of epoch 100, with the batches of 30 aborted epochs.
TEST_F(SmallCommitTest, RebuildFindsAnUninstalledCommitAmongManyAbortedEpochs) {
  const double commit_count = count_commits();
  const auto client = make_client();
  TaskScope tasks;
  tasks.spawn(write_epoch(*client, 100, /*first_chunk=*/10, /*chunk_count=*/1),
              [](const Status& /*status*/) {});
  ASSERT_TRUE(simulation.run_until([&] { return count_commits() > commit_count; }));
  std::vector<simulation::DiskImage> images;
  for (auto* node : server_nodes) images.push_back(node->get_disk().capture_image());
  stop_servers();
  for (uint32_t server = 0; server < kServerCount; ++server) {
    server_nodes[server]->get_disk().restore_image(images[server]);
  }
  const Images logs = replace_logs({});
  start_nodes();
  std::map<uint32_t, std::vector<uint32_t>> holders;  // By group.
  for (const auto inventories = *fetch_inventories(); const auto& inventory : inventories) {
    for (const wire::Inventory::Replica& replica : inventory.replicas()) {
      if (!replica.pending_epochs().empty()) holders[replica.group()].push_back(inventory.server());
    }
  }
  ASSERT_FALSE(holders.empty());
  const auto& [group, members] = *holders.begin();
  ASSERT_EQ(members.size(), 3);
  for (const uint32_t server : members) stop_server(server);
  replace_logs(logs);
  start_coordinators();
  const auto container = *simulation.run_task(client->open_container("ocean"));
  for (EpochNumber epoch = 110; epoch <= 300; epoch += 10) {
    const auto writer =
        *simulation.run_task(container.open_epoch(epoch, {.run_id = "run", .independent = true}));
    ASSERT_EQ(simulation.run_task(writer->commit()).status().to_string(), "ok");
  }
  simulation.run_for(3s);  // A record that lags would still list the commit.
  replace_logs({});
  start_nodes();

  std::vector<wire::Inventory> inventories = *fetch_inventories();
  for (EpochNumber epoch = 10; epoch < 40; ++epoch) {
    inventories[members[0]].add_seals()->MergeFrom(
        coordinator::parse_text<wire::Inventory::Seal>("container: 1 epoch: {}", epoch));
    for (wire::Inventory::Replica& replica : *inventories[members[0]].mutable_replicas()) {
      if (replica.group() != group) continue;
      *replica.add_pending_epochs() = coordinator::parse_text<wire::GroupHistory::Commit>(
          "epoch: {0} digest <batch_count: 1 low: {0}>", epoch);
    }
  }
  EXPECT_THAT(rebuild_from(inventories)->undecided, testing::IsEmpty());
}

}  // namespace
}  // namespace epochstore::log_loss
