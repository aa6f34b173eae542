#include "benchmarks/checkpoint/checkpoint_profile.h"

#include <gtest/gtest.h>

namespace epochstore::bench {
namespace {

TEST(CheckpointProfileTest, ListsTheServerThatWentIdleLastFirst) {
  // From time 2 on, server 0 receives 1000 bytes per second and server 1 half as much, until each
  // has 3000. Both also receive one byte per second throughout.
  std::vector<UsageSample> timeline;
  for (int time = 0; time < 12; ++time) {
    UsageSample& sample = timeline.emplace_back(UsageSample{.time = 1.0 * time});
    sample.by_server[0].received_bytes = time + std::clamp(1000 * (time - 2), 0, 3000);
    sample.by_server[1].received_bytes = time + std::clamp(500 * (time - 2), 0, 3000);
  }
  const Json links = describe_checkpoint_links({.start_time = 2, .end_time = 9.5}, timeline);
  ASSERT_EQ(links["servers"].size(), 2);
  EXPECT_EQ(links["servers"][0]["server"], 1);
  EXPECT_EQ(links["servers"][0]["idle_seconds"], 6);
  EXPECT_EQ(links["servers"][0]["received_bytes"], 3007);
  EXPECT_EQ(links["servers"][1]["idle_seconds"], 3);
  EXPECT_EQ(links["server_idle_seconds"]["max"], 6);
}

}  // namespace
}  // namespace epochstore::bench
