// What the control plane sends and computes with many containers or retained epochs.
#include <gtest/gtest.h>

#include "coordinator/test_messages.h"
#include "log_loss/test_cluster.h"
#include "simulated_runtime/step_watchdog.h"

namespace epochstore::log_loss {
namespace {

using coordinator::parse_text;
using simulation::StepWatchdog;

constexpr uint32_t kServerCount = 16;  // Four are no witnesses.

class LargeStateTest : public testing::Test, public TestCluster {
 protected:
  LargeStateTest() : TestCluster(kServerCount, /*seed=*/1, /*group_count=*/16, /*domain_count=*/4) {
    EXPECT_EQ(create_container("ocean").to_string(), "ok");
  }
  void TearDown() override { simulation.get_network().set_frame_observer({}); }

  void start_counting_bytes() {
    control_bytes_ = 0;
    simulation.get_network().set_frame_observer(
        [this](const auto& /*source*/, const auto& /*target*/, std::string_view header) {
          wire::Message message;
          ASSERT_TRUE(message.ParseFromArray(header.data(), static_cast<int>(header.size())));
          if (message.has_directive()) control_bytes_ += header.size();
        });
  }

  void commit_epochs(EpochNumber first_epoch, EpochNumber last_epoch) {
    for (EpochNumber epoch = first_epoch; epoch <= last_epoch; ++epoch) {
      ASSERT_EQ(commit_epoch(epoch, epoch % kChunkCount, /*chunk_count=*/1).to_string(), "ok");
    }
  }

  void send_request(const wire::Message& request) {
    ASSERT_EQ(call_leader(request).status().to_string(), "ok");
  }

  void create_containers(int count) {
    LeaderChannel channel(simulation.add_node("creator"), definition);
    int created_count = 0;
    for (int index = 0; index < count; ++index) {
      channel.call(parse_text("create_container <name: 'job{}'>", index), {},
                   [&](const Response& response) { created_count += response.is_ok(); });
    }
    ASSERT_TRUE(simulation.run_until([&] { return created_count == count; }, 60s));
  }

  void stop_leader() {
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) {
      const Response status =
          call_node(*coordinator_nodes[index], parse_text("get_node_status <>"));
      if (status->message.node_status().is_leader()) return stop_coordinator(index);
    }
    FAIL() << "there is no leader";
  }

  // Every server's record must have the leader's retained set, and a witness's all commit times.
  void expect_current_records() {
    simulation.run_for(3s);
    const wire::ContainerInfo info =
        call_leader(parse_text("get_container <container: 1 include_commit_times: true>"))
            ->message.container_info();
    size_t complete_count = 0;
    for (const auto inventories = *fetch_inventories(); const auto& inventory : inventories) {
      const wire::ContainerDirective& record = inventory.containers(0);
      EXPECT_THAT(record.retained_epochs(), testing::ElementsAreArray(info.retained_epochs()));
      std::vector<uint64_t> times;
      for (const wire::CommitTime& time : record.commit_times()) times.push_back(time.unix_ms());
      const bool is_complete = std::ranges::equal(times, info.retained_commit_unix_ms());
      complete_count += is_complete;
      if (!is_complete) EXPECT_THAT(times, testing::ElementsAre(info.commit_unix_ms()));
    }
    EXPECT_EQ(complete_count, 12);
  }

  size_t control_bytes_ = 0;  // Of directives.
};

TEST_F(LargeStateTest, DirectivesOfACommitDoNotGrowWithTheRetainedEpochs) {
  send_request(parse_text("update_container <container: 1 settings <retain_count: 300>>"));
  commit_epochs(1, 20);
  start_counting_bytes();
  commit_epochs(21, 40);
  const size_t initial_bytes = control_bytes_;
  commit_epochs(41, 300);
  start_counting_bytes();
  commit_epochs(301, 320);
  EXPECT_LT(control_bytes_, 2 * initial_bytes);
  expect_current_records();
}

TEST_F(LargeStateTest, ServersFollowEveryChangeOfALargeRetainedSet) {
  send_request(parse_text("update_container <container: 1 settings <retain_count: 10>>"));
  commit_epochs(1, 3);
  send_request(coordinator::make_acquire(7));
  commit_epochs(4, 30);
  expect_current_records();
  send_request(coordinator::make_release(7));
  expect_current_records();
  stop_leader();
  expect_current_records();
  commit_epochs(31, 33);
  for (const uint32_t count : {7, 2}) {
    send_request(parse_text("update_container <container: 1 settings <retain_count: {}>>", count));
    expect_current_records();
  }
}

TEST_F(LargeStateTest, NewLeaderSendsOnlyTheContainersThatHaveChanged) {
  constexpr size_t kContainerCount = 1000;
  const StepWatchdog watchdog(simulation);
  create_containers(kContainerCount);
  commit_epochs(1, 2);
  simulation.run_for(3s);
  server_nodes.back()->pause();
  send_request(parse_text("delete_container <container: 2>"));
  commit_epochs(3, 3);
  start_counting_bytes();
  stop_leader();
  commit_epochs(4, 4);
  server_nodes.back()->resume();
  expect_current_records();
  EXPECT_LT(control_bytes_, 10 * kContainerCount * kServerCount);
  for (const auto inventories = *fetch_inventories(); const auto& inventory : inventories) {
    EXPECT_EQ(inventory.containers_size(), kContainerCount);
  }
  EXPECT_EQ(check_snapshot(), "epoch 4");
  EXPECT_LT(watchdog.get_longest_step_ms(), StepWatchdog::kMaxStepMs);
}

}  // namespace
}  // namespace epochstore::log_loss
