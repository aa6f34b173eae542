#include "server/disk_monitor.h"

#include <gmock/gmock.h>

#include "simulated_runtime/simulation.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;
using simulation::DiskFailure;
using ::testing::HasSubstr;

class DiskMonitorTest : public ::testing::Test {
 protected:
  // Returns the failure at the end.
  std::string run_ticks(Duration duration) {
    for (; duration > Duration::zero(); duration -= settings_.heartbeat_interval) {
      monitor_.handle_tick();
      simulation_.run_for(settings_.heartbeat_interval);
    }
    return monitor_.get_failure();
  }

  const Settings settings_{};
  simulation::Simulation simulation_{1};
  simulation::SimulatedNode& node_ = simulation_.add_node("server");
  simulation::DiskOptions& disk_ = node_.get_disk().get_options();
  DiskMonitor monitor_{node_, node_.get_disk(), settings_};
};

TEST_F(DiskMonitorTest, ShortErrorFullDiskAndSlowDiskAreNoFailures) {
  disk_.failure = DiskFailure::kDead;
  std::ignore = monitor_.create_file("file");
  EXPECT_EQ(run_ticks(400ms), "");
  disk_ = {.capacity_bytes = 0};
  EXPECT_EQ(run_ticks(2min), "");
  disk_ = {.min_latency = 20s, .max_latency = 25s};
  EXPECT_EQ(run_ticks(3min), "");
  EXPECT_EQ(node_.get_metrics().get_series("disk_failures_total"), 0);
}

TEST_F(DiskMonitorTest, FindsTheFailureOfAnIdleDiskAndItsEnd) {
  disk_.failure = DiskFailure::kReadOnly;
  EXPECT_THAT(run_ticks(62s), HasSubstr("injected failure"));
  disk_.failure = DiskFailure::kNone;
  EXPECT_NE(run_ticks(4s), "");
  EXPECT_EQ(run_ticks(2s), "");
  EXPECT_TRUE(node_.get_disk().capture_image().empty());
}

TEST_F(DiskMonitorTest, FailedReadsCountOnlyIfTheProbeFailsToo) {
  node_.get_disk().restore_image({{"file", "contents"}});
  disk_.read_failure_probability = 1;
  std::ignore = monitor_.read_file("file", 0, 1);
  simulation_.run_for(1s);
  disk_.read_failure_probability = 0;
  EXPECT_EQ(run_ticks(2s), "");
  disk_.read_failure_probability = 1;
  std::ignore = monitor_.read_file("file", 0, 1);
  EXPECT_THAT(run_ticks(2s), HasSubstr("read"));
}

TEST_F(DiskMonitorTest, HungOperationIsAFailureButAPausedProcessIsNot) {
  disk_.failure = DiskFailure::kHung;
  std::ignore = monitor_.sync_directory();
  simulation_.run_for(10min);
  EXPECT_EQ(run_ticks(29s), "");
  EXPECT_THAT(run_ticks(2s), HasSubstr("has not completed in 30000 ms"));
  disk_.failure = DiskFailure::kNone;
  EXPECT_EQ(run_ticks(1s), "");
}

}  // namespace
}  // namespace epochstore::server
