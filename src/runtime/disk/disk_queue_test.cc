#include "runtime/disk/disk_queue.h"

#include <gtest/gtest.h>

#include "simulated_runtime/simulation.h"

namespace epochstore {
namespace {

using namespace std::chrono_literals;

// The simulated disk has a fixed latency, so a class's rate tells its requests in flight.
class DiskQueueTest : public testing::Test {
 protected:
  static constexpr size_t kRequestBytes = size_t{16} << 10;
  static constexpr size_t kMaxDepth = 76;  // Four times the sum of the weights.

  Task<> read_continuously(IoClass io_class) {
    while (true) {
      std::ignore = co_await queue_.read_file(io_class, "file", 0, kRequestBytes);
      ++request_counts_[io_class];
    }
  }

  std::map<IoClass, double> measure_depths(const std::vector<IoClass>& classes, Duration latency) {
    constexpr int kRoundCount = 200;
    auto& options = node_.get_disk().get_options();
    options.min_latency = options.max_latency = latency;
    TaskScope tasks;
    for (size_t index = 0; index < 2 * kMaxDepth; ++index) {
      for (const IoClass io_class : classes) tasks.spawn(read_continuously(io_class));
    }
    simulation_.run_for(500ms);
    request_counts_.clear();
    simulation_.run_for(kRoundCount * latency);
    for (auto& [io_class, count] : request_counts_) count /= kRoundCount;
    return request_counts_;
  }

  simulation::Simulation simulation_{1};
  simulation::SimulatedNode& node_ = simulation_.add_node("server");
  DiskQueue queue_{node_, node_.get_disk(), kMaxDepth* kRequestBytes};
  std::map<IoClass, double> request_counts_;
};

TEST_F(DiskQueueTest, ActiveClassesShareTheDepthByWeight) {
  using enum IoClass;
  auto depths = measure_depths({kRead, kWrite, kRepair, kBackground}, 2ms);
  EXPECT_NEAR(depths[kRead], 32, 2);
  EXPECT_NEAR(depths[kWrite], 32, 2);
  EXPECT_NEAR(depths[kRepair], 8, 1);
  EXPECT_NEAR(depths[kBackground], 4, 1);
  // The requests that were cancelled above hold no part of the depth.
  EXPECT_NEAR(measure_depths({kBackground}, 2ms)[kBackground], kMaxDepth, 4);
}

TEST_F(DiskQueueTest, DepthFollowsTheLatencyOfTheDevice) {
  EXPECT_NEAR(measure_depths({IoClass::kWrite}, 20ms)[IoClass::kWrite], kMaxDepth / 4.0, 1);
  EXPECT_NEAR(measure_depths({IoClass::kWrite}, 2ms)[IoClass::kWrite], kMaxDepth, 4);
}

}  // namespace
}  // namespace epochstore
