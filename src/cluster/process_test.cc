#include "cluster/process.h"

#include <gtest/gtest.h>

#include <csignal>

#include "cluster/ports.h"
#include "common/temporary_directory.h"

namespace epochstore::cluster {
namespace {

class ProcessTest : public ::testing::Test {
 protected:
  static bool wait_for_exit(const ProcessHandle& process) {
    return process.wait_for_exit(std::chrono::steady_clock::now() + std::chrono::minutes(1));
  }

  TemporaryDirectory directory_;
  SpawnRequest request_{
      {"/bin/sleep", "600"}, directory_.get_path() / "lock", directory_.get_path() / "log"};
};

TEST_F(ProcessTest, LockNamesTheLiveProcessAndExcludesASecond) {
  ProcessSpawner spawner(true);
  ASSERT_EQ(spawner.spawn_process(request_).to_string(), "ok");
  const auto pid = find_lock_holder({request_.lock_file});
  ASSERT_TRUE(pid.has_value());
  EXPECT_EQ(spawner.spawn_process(request_).code(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(find_lock_holder({request_.lock_file}), pid);

  const auto process = ProcessHandle::open_lock_holder({request_.lock_file});
  ASSERT_TRUE(process->send_signal(SIGKILL).is_ok());
  ASSERT_TRUE(wait_for_exit(*process));
  spawner.reap_exited_children();
  EXPECT_EQ(ProcessHandle::open_lock_holder({request_.lock_file}).status().code(),
            ErrorCode::kNotFound);
  EXPECT_TRUE(spawner.spawn_process(request_).is_ok());
}

TEST_F(ProcessTest, ChildOutlivesTheCallingThreadButNotTheSpawner) {
  auto spawner = std::make_unique<ProcessSpawner>(true);
  std::thread([&] { EXPECT_TRUE(spawner->spawn_process(request_).is_ok()); }).join();
  const auto process = ProcessHandle::open_lock_holder({request_.lock_file});
  EXPECT_FALSE(
      process->wait_for_exit(std::chrono::steady_clock::now() + std::chrono::milliseconds(50)));
  spawner.reset();
  EXPECT_TRUE(wait_for_exit(*process));
}

TEST_F(ProcessTest, DetachedChildOutlivesTheSpawnerAndReceivesSignals) {
  ASSERT_TRUE(ProcessSpawner(false).spawn_process(request_).is_ok());
  const auto process = ProcessHandle::open_lock_holder({request_.lock_file});
  ASSERT_TRUE(process.is_ok());
  ASSERT_TRUE(process->send_signal(SIGTERM).is_ok());
  EXPECT_TRUE(wait_for_exit(*process));
}

TEST_F(ProcessTest, ReportsAMissingExecutable) {
  request_.arguments = {"/nonexistent/epochstore"};
  EXPECT_EQ(ProcessSpawner(true).spawn_process(request_).message(),
            "execute /nonexistent/epochstore: No such file or directory");
}

TEST(PortAllocatorTest, LiveAllocatorsNeverShareAPort) {
  std::vector<PortAllocator> allocators;
  std::set<uint16_t> ports;
  for (int index = 0; index < 4; ++index) {
    const auto allocated = allocators.emplace_back("/nonexistent").allocate_ports(1000);
    ASSERT_TRUE(allocated.is_ok());
    ports.insert(allocated->begin(), allocated->end());
  }
  EXPECT_EQ(ports.size(), 4000);
}

TEST(PortAllocatorTest, StoppedClusterKeepsItsPortsWhileItsConfigExists) {
  const TemporaryDirectory directory;
  const std::filesystem::path config_path = directory.get_path() / "cluster.toml";
  ASSERT_TRUE(replace_file(config_path, "", 0600).is_ok());
  std::set<uint16_t> ports;
  for (int index = 0; index < 4; ++index) {
    const auto allocated = PortAllocator(config_path).allocate_ports(1000);
    ASSERT_TRUE(allocated.is_ok());
    ports.insert(allocated->begin(), allocated->end());
  }
  EXPECT_EQ(ports.size(), 4000);
}

}  // namespace
}  // namespace epochstore::cluster
