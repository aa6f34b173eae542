#include "simulated_runtime/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

Buffer make_block(char value) {
  Buffer block = Buffer::allocate_aligned(kDiskBlockBytes);
  std::fill_n(block.data(), block.size(), value);
  return block;
}

// Leaves "file" with a synced block of 'a' and an unsynced block of 'b', and an unsynced entry.
Task<Status> write_partly_synced_files(Disk& disk) {
  CO_RETURN_IF_ERROR(co_await disk.create_file("file"));
  CO_RETURN_IF_ERROR(co_await disk.sync_directory());
  CO_RETURN_IF_ERROR(co_await disk.write_file("file", 0, {make_block('a')}));
  CO_RETURN_IF_ERROR(co_await disk.sync_file("file"));
  CO_RETURN_IF_ERROR(co_await disk.write_file("file", kDiskBlockBytes, {make_block('b')}));
  co_return co_await disk.create_file("unsynced");
}

DiskImage capture_image_after_crash(uint64_t seed, CrashKind kind) {
  Simulation simulation(seed);
  SimulatedNode& node = simulation.add_node("node");
  EXPECT_TRUE(simulation.run_task(write_partly_synced_files(node.get_disk())).is_ok());
  node.crash(kind);
  return node.get_disk().capture_image();
}

TEST(SimulatedDiskTest, PowerLossKeepsSyncedDataAndDropsOrTearsTheRest) {
  std::set<size_t> surviving_byte_counts;
  std::set<size_t> file_counts;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const DiskImage image = capture_image_after_crash(seed, CrashKind::kPowerLoss);
    EXPECT_EQ(std::ranges::count(image.at("file"), 'a'), kDiskBlockBytes);
    surviving_byte_counts.insert(std::ranges::count(image.at("file"), 'b'));
    file_counts.insert(image.size());
  }
  EXPECT_EQ(*surviving_byte_counts.begin(), 0);
  EXPECT_EQ(*surviving_byte_counts.rbegin(), kDiskBlockBytes);
  EXPECT_GT(surviving_byte_counts.size(), 2);
  EXPECT_THAT(file_counts, ElementsAre(1, 2));
}

TEST(SimulatedDiskTest, ProcessCrashKeepsCompletedOperations) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const DiskImage image = capture_image_after_crash(seed, CrashKind::kProcess);
    EXPECT_EQ(std::ranges::count(image.at("file"), 'b'), kDiskBlockBytes);
    EXPECT_EQ(image.size(), 2);
  }
}

TEST(SimulatedDiskTest, SyncDoesNotCoverAConcurrentWrite) {
  size_t loss_count = 0;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Simulation simulation(seed);
    SimulatedNode& node = simulation.add_node("node");
    SimulatedDisk& disk = node.get_disk();
    disk.restore_image({{"file", ""}});
    auto write = disk.write_file("file", 0, {make_block('a')});
    ASSERT_TRUE(simulation.run_task(disk.sync_file("file")).is_ok());
    ASSERT_TRUE(simulation.run_task(std::move(write)).is_ok());
    node.crash(CrashKind::kPowerLoss);
    loss_count += disk.capture_image().at("file") != make_block('a').view();
  }
  EXPECT_GT(loss_count, 0);
}

TEST(SimulatedDiskTest, RefusesWritesBeyondCapacity) {
  Simulation simulation(1);
  SimulatedDisk& disk = simulation.add_node("node").get_disk();
  disk.get_options().capacity_bytes = kDiskBlockBytes;
  EXPECT_EQ(simulation.run_task(write_partly_synced_files(disk)).code(), ErrorCode::kNoSpace);
  EXPECT_EQ(disk.get_used_bytes(), kDiskBlockBytes);
}

TEST(SimulatedNodeTest, PauseDefersTimersAndCrashDropsThem) {
  Simulation simulation(1);
  SimulatedNode& node = simulation.add_node("node");
  std::vector<int> fired;
  const auto first = node.start_timer(1s, [&] { fired.push_back(1); });
  const auto second = node.start_timer(5s, [&] { fired.push_back(2); });
  node.start_timer(1s, [&] { fired.push_back(3); }).reset();
  node.pause();
  simulation.run_for(2s);
  EXPECT_THAT(fired, IsEmpty());
  node.resume();
  simulation.run_for(1s);
  node.crash(CrashKind::kProcess);
  node.restart();
  simulation.run_for(10s);
  EXPECT_THAT(fired, ElementsAre(1));
}

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    listener_ = *server_.get_network().listen("server:1", [this](auto connection) {
      accepted_ = std::move(connection);
      accepted_->set_handlers(make_handlers(server_events_));
    });
    connection_ = client_.get_network().connect("server:1");
    connection_->set_handlers(make_handlers(client_events_));
  }

  static ConnectionHandlers make_handlers(std::vector<std::string>& events) {
    return {[&events](std::string_view header, const Buffer&) { events.emplace_back(header); },
            [&events](const Status&) { events.emplace_back("closed"); }};
  }

  Simulation simulation_{1};
  SimulatedNode& server_ = simulation_.add_node("server");
  SimulatedNode& client_ = simulation_.add_node("client", {.access = Access::kReadOnly});
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Connection> accepted_;
  std::unique_ptr<Connection> connection_;
  std::vector<std::string> server_events_;
  std::vector<std::string> client_events_;
};

TEST_F(SimulatedNetworkTest, StallsKeepFramesInOrder) {
  simulation_.get_network().get_options().stall_probability = 0.5;
  for (const char* header : {"a", "b", "c", "d"}) connection_->send_frame(header, {});
  simulation_.run_for(10s);
  EXPECT_THAT(server_events_, ElementsAre("a", "b", "c", "d"));
  EXPECT_EQ(accepted_->get_principal().access, Access::kReadOnly);
  EXPECT_EQ(connection_->get_queued_bytes(), 0);
}

TEST_F(SimulatedNetworkTest, BlockedLinkDelaysOneDirection) {
  simulation_.run_for(1s);
  simulation_.get_network().block_link(client_.get_host(), server_.get_host());
  connection_->send_frame("request", {});
  accepted_->send_frame("response", {});
  simulation_.run_for(1s);
  EXPECT_THAT(server_events_, IsEmpty());
  EXPECT_THAT(client_events_, ElementsAre("response"));
  simulation_.get_network().unblock_all_links();
  simulation_.run_for(1s);
  EXPECT_THAT(server_events_, ElementsAre("request"));
}

TEST_F(SimulatedNetworkTest, ProcessCrashClosesConnections) {
  simulation_.run_for(1s);
  server_.crash(CrashKind::kProcess);
  simulation_.run_for(1s);
  EXPECT_THAT(client_events_, ElementsAre("closed"));
  EXPECT_THAT(server_events_, IsEmpty());
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilTheHostReturns) {
  simulation_.run_for(1s);
  server_.crash(CrashKind::kPowerLoss);
  connection_->send_frame("request", {});
  simulation_.run_for(1s);
  EXPECT_THAT(client_events_, IsEmpty());
  server_.restart();
  connection_->send_frame("request", {});
  simulation_.run_for(1s);
  EXPECT_THAT(client_events_, ElementsAre("closed"));
}

}  // namespace
}  // namespace epochstore::simulation
