// The checkpoint time that silent and partial network faults add, with many writer processes and
// production nodes. All durations are simulated.
#include <gtest/gtest.h>

#include <deque>

#include "client/client_core.h"
#include "coordinator/coordinator.h"
#include "protocol/rpc/leader_channel.h"
#include "server/server.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;
using Nodes = std::vector<SimulatedNode*>;

// The limit if the second cut link is used only after the first has been found silent.
constexpr double kTwoDetectionsSeconds = 1.5;

struct ClusterShape {
  uint32_t server_count = 12;
  uint32_t writer_count = 16;
  uint64_t chunks_per_writer = 64;
  uint64_t chunk_bytes = 4 << 10;
};

class PartitionTest : public testing::Test {
 protected:
  // Ends with the epoch that sets `healthy_seconds_`.
  void start_cluster(ClusterShape shape = {}) {
    shape_ = shape;
    coordinator_nodes_ = add_nodes("coordinator", 3);
    server_nodes_ = add_nodes("server", shape.server_count);
    writer_nodes_ = add_nodes("writer", shape.writer_count);
    cluster_.group_count = 10 * shape.server_count;
    for (const SimulatedNode* node : coordinator_nodes_) {
      cluster_.coordinator_addresses.push_back(node->get_name());
    }
    for (const SimulatedNode* node : server_nodes_) {
      cluster_.initial_servers.push_back({node->get_name(), node->get_name()});
    }
    for (uint32_t index = 0; SimulatedNode* const node : coordinator_nodes_) {
      coordinators_.push_back(*simulation_.run_task(coordinator::Coordinator::start(
          *node, node->get_disk(), {cluster_, index++, node->get_name()})));
    }
    for (uint32_t index = 0; SimulatedNode* const node : server_nodes_) {
      servers_.push_back(*simulation_.run_task(server::Server::start(
          *node, node->get_disk(), {cluster_, ServerId(index++), node->get_name()})));
    }
    simulation_.run_for(3s);
    for (SimulatedNode* const node : writer_nodes_) {
      ClientCore& core = cores_.emplace_back(*node, cluster_, CoreOptions{});
      containers_.push_back(*simulation_.run_task(
          containers_.empty() ? core.create_container("test") : core.open_container("test")));
    }
    measure_checkpoint_seconds();
    healthy_seconds_ = measure_checkpoint_seconds();
    simulation_.run_for(1s);
  }

  Nodes add_nodes(std::string_view role, uint32_t count) {
    Nodes nodes;
    for (uint32_t index = 0; index < count; ++index) {
      nodes.push_back(&simulation_.add_node(fmt::format("{}-{}:1", role, index)));
    }
    return nodes;
  }

  Task<Status> commit_rank(uint32_t rank) {
    const uint64_t byte_count = shape_.chunks_per_writer * shape_.chunk_bytes;
    const EpochOptions options{"run", rank, shape_.writer_count};
    const auto writer = co_await containers_[rank].open_epoch(epoch_, options);
    CO_RETURN_IF_ERROR(writer);
    const ArraySpec spec{.data_type = DataType::kUint8,
                         .shape = {shape_.writer_count * byte_count},
                         .chunk_shape = {shape_.chunk_bytes},
                         .compression = false};
    const auto array = co_await (*writer)->require_array("array", spec);
    CO_RETURN_IF_ERROR(array);
    const std::string bytes(byte_count, static_cast<char>(epoch_));
    const Selection selection = Hyperslab{{rank * byte_count}, {byte_count}};
    const MemoryView source{bytes.data(), bytes.size()};
    CO_RETURN_IF_ERROR(co_await (*writer)->write(**array, selection, source));
    co_return (co_await (*writer)->commit()).status();
  }

  double measure_checkpoint_seconds() {
    ++epoch_;
    const Duration start_time = simulation_.get_elapsed();
    std::vector<Task<Status>> ranks;
    ranks.reserve(shape_.writer_count);
    for (uint32_t rank = 0; rank < shape_.writer_count; ++rank) ranks.push_back(commit_rank(rank));
    for (const Status& status : simulation_.run_task(wait_for_all(std::move(ranks)))) {
      EXPECT_EQ(status.to_string(), "ok");
    }
    return std::chrono::duration<double>(simulation_.get_elapsed() - start_time).count();
  }

  // The checkpoints span the handshake, reconnection and keepalive timeouts.
  double measure_max_added_seconds() {
    double max_seconds = 0;
    for (int index = 0; index < 12; ++index) {
      max_seconds = std::max(max_seconds, measure_checkpoint_seconds());
      simulation_.run_for(index * 500ms);
    }
    return max_seconds - healthy_seconds_;
  }

  void block_links(const SimulatedNode& node, std::span<SimulatedNode* const> peers) {
    for (const SimulatedNode* peer : peers) {
      simulation_.get_network().block_link(node.get_host(), peer->get_host());
      simulation_.get_network().block_link(peer->get_host(), node.get_host());
    }
  }

  // Runs `action` when `node` receives its `count`th message of type `body`.
  void run_at_message(const SimulatedNode& node, wire::Message::BodyCase body, uint32_t count,
                      Callback<> action) {
    simulation_.get_network().set_frame_observer(
        [&node, body, remaining_count = int64_t{count}, action = std::move(action)](
            const auto& /*source*/, const auto& target, std::string_view header) mutable {
          wire::Message message;
          if (&target == &node.get_host() && message.ParseFromString(std::string(header)) &&
              message.body_case() == body && --remaining_count == 0) {
            action();
          }
        });
  }

  wire::ClusterMap fetch_map() {
    wire::Message request;
    request.mutable_get_cluster_map();
    LeaderChannel channel(*coordinator_nodes_[0], cluster_);
    Completion<Response> completion;
    channel.call(std::move(request), {}, completion.make_callback());
    return simulation_.run_task(std::move(completion))->message.cluster_map();
  }

  Nodes list_first_group_members() {
    Nodes nodes;
    const wire::ClusterMap map = fetch_map();
    for (const wire::Member& member : map.groups(0).members()) {
      nodes.push_back(server_nodes_[member.server()]);
    }
    return nodes;
  }

  SimulatedNode& find_first_leader() {
    return **std::ranges::max_element(coordinator_nodes_, {}, [](SimulatedNode* node) {
      return node->get_metrics().get_series("committed_epochs_total");
    });
  }

  double sum_metric(const std::string& name) { return simulation_.sum_metrics()[name]; }
  std::span<SimulatedNode* const> get_eighth_of_writers() const {
    return std::span(writer_nodes_).first(writer_nodes_.size() / 8);
  }

  simulation::Simulation simulation_{1};
  ClusterShape shape_;
  ClusterDefinition cluster_;
  Nodes coordinator_nodes_;
  Nodes server_nodes_;
  Nodes writer_nodes_;
  std::vector<std::unique_ptr<coordinator::Coordinator>> coordinators_;
  std::vector<std::unique_ptr<server::Server>> servers_;
  std::deque<ClientCore> cores_;
  std::vector<ContainerClient> containers_;
  EpochNumber epoch_ = 0;
  double healthy_seconds_ = 0;
};

TEST_F(PartitionTest, IsolatedServer) {
  start_cluster();
  simulation_.isolate_node(*server_nodes_[0]);
  EXPECT_LT(measure_max_added_seconds(), 1);
}

TEST_F(PartitionTest, ServerCutOffFromCoordinators) {
  start_cluster();
  block_links(*server_nodes_[0], coordinator_nodes_);
  EXPECT_LT(measure_max_added_seconds(), 1);
}

TEST_F(PartitionTest, ServerCutOffFromSomeWriters) {
  start_cluster();
  block_links(*server_nodes_[0], get_eighth_of_writers());
  EXPECT_LT(measure_max_added_seconds(), 1);
  EXPECT_EQ(sum_metric("degraded_commits_total"), 0);
}

TEST_F(PartitionTest, SilenceReportAloneSuspectsNoServer) {
  start_cluster();
  block_links(*server_nodes_[0], writer_nodes_);
  size_t suspicion_count = 0;
  simulation_.get_network().set_frame_observer(
      [&](const auto&, const auto&, std::string_view header) {
        wire::Message message;
        ASSERT_TRUE(message.ParseFromString(std::string(header)));
        suspicion_count += message.directive().suspected_servers_size();
      });
  measure_max_added_seconds();
  simulation_.get_network().set_frame_observer(nullptr);
  EXPECT_GT(sum_metric("silence_report_probes_total"), 0);
  EXPECT_EQ(suspicion_count, 0);
}

TEST_F(PartitionTest, ServerCutOffFromCoordinatorsAndSomeWriters) {
  start_cluster();
  block_links(*server_nodes_[0], coordinator_nodes_);
  block_links(*server_nodes_[0], get_eighth_of_writers());
  EXPECT_LT(measure_max_added_seconds(), 1);
}

TEST_F(PartitionTest, ServerCutOffFromPeersAndSomeWriters) {
  start_cluster();
  block_links(*server_nodes_[0], server_nodes_);
  block_links(*server_nodes_[0], get_eighth_of_writers());
  EXPECT_LT(measure_max_added_seconds(), kTwoDetectionsSeconds);
}

TEST_F(PartitionTest, ServerCutOffFromSomePeersAndSomeWriters) {
  start_cluster();
  const Nodes members = list_first_group_members();
  block_links(*members[0], members);
  block_links(*members[0], get_eighth_of_writers());
  EXPECT_LT(measure_max_added_seconds(), kTwoDetectionsSeconds);
}

TEST_F(PartitionTest, ServerCutOffFromOnePeerAndSomeWriters) {
  start_cluster();
  const Nodes members = list_first_group_members();
  block_links(*members[0], std::span(members).last(1));
  block_links(*members[0], get_eighth_of_writers());
  EXPECT_LT(measure_max_added_seconds(), 1);
  EXPECT_EQ(sum_metric("degraded_commits_total"), 0);
}

TEST_F(PartitionTest, ServerCutOffFromWritersThatAwaitCredit) {
  cluster_.settings.server_memory_bytes = 8 << 20;
  start_cluster(
      {.server_count = 4, .writer_count = 128, .chunks_per_writer = 4, .chunk_bytes = 16 << 10});
  run_at_message(*server_nodes_[0], wire::Message::kWriteCredit, 100,
                 [this] { block_links(*server_nodes_[0], std::span(writer_nodes_).first(96)); });
  EXPECT_LT(measure_max_added_seconds(), 1);
  EXPECT_GT(sum_metric("link_overdue_transfers_total"), 0);
}

TEST_F(PartitionTest, SilentRelay) {
  cluster_.settings.should_relay_writes = true;
  start_cluster();
  block_links(*server_nodes_[0], writer_nodes_);
  EXPECT_LT(measure_max_added_seconds(), 1);
}

TEST_F(PartitionTest, TwoMembersOfOneGroupAreDown) {
  start_cluster();
  const Nodes members = list_first_group_members();
  simulation_.isolate_node(*members[0]);
  block_links(*members[1], coordinator_nodes_);
  block_links(*members[1], get_eighth_of_writers());
  EXPECT_LT(measure_max_added_seconds(), 1);
}

TEST_F(PartitionTest, OneMemberIsDownAndAnotherCutOffFromSomeWriters) {
  start_cluster();
  const Nodes members = list_first_group_members();
  simulation_.isolate_node(*members[0]);
  block_links(*members[1], get_eighth_of_writers());
  EXPECT_LT(measure_max_added_seconds(), kTwoDetectionsSeconds);
}

TEST_F(PartitionTest, LeaderCutOffFromWriters) {
  start_cluster();
  block_links(find_first_leader(), writer_nodes_);
  EXPECT_LT(measure_max_added_seconds(), 1);
  EXPECT_EQ(sum_metric("raft_elections_total"), 1);
}

TEST_F(PartitionTest, LeaderCutOffFromSomeWriters) {
  start_cluster();
  block_links(find_first_leader(), std::span(writer_nodes_).first(writer_nodes_.size() / 2));
  EXPECT_LT(measure_max_added_seconds(), 1);
  EXPECT_EQ(sum_metric("raft_elections_total"), 1);
}

TEST_F(PartitionTest, IdleWritersCauseNoElection) {
  start_cluster();
  for (int index = 0; index < 10; ++index) {
    simulation_.run_for(10s);
    fetch_map();  // From a random coordinator, so followers relay some of the requests.
  }
  EXPECT_EQ(sum_metric("raft_elections_total"), 1);
}

// The whole map would occupy the leader's link for 3 s, as it does with 400 servers and 400 writers
// at 30 MB/s.
TEST_F(PartitionTest, LearnerIsAnnouncedOverASlowLeaderLink) {
  start_cluster(
      {.server_count = 48, .writer_count = 48, .chunks_per_writer = 32, .chunk_bytes = 64});
  const uint64_t broadcast_bytes =
      (shape_.server_count + shape_.writer_count) * fetch_map().ByteSizeLong();
  for (const SimulatedNode* node : coordinator_nodes_) {
    simulation_.get_network().limit_send_rate(node->get_host(), broadcast_bytes / 3);
  }
  healthy_seconds_ = measure_checkpoint_seconds();
  const Nodes members = list_first_group_members();
  simulation_.isolate_node(*members[0]);
  block_links(*members[1], coordinator_nodes_);
  EXPECT_LT(measure_max_added_seconds(), 1);
  EXPECT_GT(sum_metric("urgent_learners_total"), 0);
  EXPECT_EQ(sum_metric("raft_elections_total"), 1);
}

}  // namespace
}  // namespace epochstore::client
