// Link rates, bounded queues and processor costs. All durations are simulated.
#include <gtest/gtest.h>

#include "simulated_runtime/simulation.h"

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;

class ResourceLimitsTest : public testing::Test {
 protected:
  // Returns the time until one frame from each of `sender_count` nodes has been handled.
  Duration measure_incast(uint32_t sender_count, size_t frame_bytes) {
    uint32_t frame_count = 0;
    std::vector<std::unique_ptr<Connection>> connections;
    const auto listener = receiver_.get_network().listen("receiver", [&](auto connection) {
      connection->set_handlers({.on_frame = [&](std::string_view header, const Buffer&) {
        EXPECT_EQ(header.size(), frame_bytes);
        ++frame_count;
      }});
      connections.push_back(std::move(connection));
    });
    connections.reserve(size_t{2} * sender_count);
    for (uint32_t index = 0; index < sender_count; ++index) {
      connections.push_back(simulation_.add_node("sender").get_network().connect("receiver"));
    }
    simulation_.run_for(1s);
    for (uint32_t index = 0; index < sender_count; ++index) {
      connections[index]->send_frame(std::string(frame_bytes, 'x'), {});
    }
    EXPECT_TRUE(simulation_.run_until([&] { return frame_count == sender_count; }));
    return simulation_.get_elapsed() - 1s;
  }

  Simulation simulation_{1};
  SimulatedNode& receiver_ = simulation_.add_node("receiver");
};

TEST_F(ResourceLimitsTest, SendersShareTheRateOfALink) {
  receiver_.attach_link(std::make_shared<SimulatedLink>(LinkOptions{10'000'000, 20'000'000}));
  const Duration duration = measure_incast(10, 1'000'000);
  EXPECT_GT(duration, 1s);
  EXPECT_LT(duration, 1020ms);
}

TEST_F(ResourceLimitsTest, QueueOverflowCostsARetransmissionTimeout) {
  receiver_.attach_link(std::make_shared<SimulatedLink>(LinkOptions{10'000'000, 60'000}));
  const Duration duration = measure_incast(100, 1000);  // 11 ms at the link's rate.
  EXPECT_GT(duration, 200ms);
  EXPECT_LT(duration, 240ms);
}

TEST_F(ResourceLimitsTest, FramesWaitForTheProcessor) {
  receiver_.limit_processor({.per_frame = 1ms});
  const Duration duration = measure_incast(100, 1);
  EXPECT_GT(duration, 99ms);
  EXPECT_LT(duration, 102ms);
}

}  // namespace
}  // namespace epochstore::simulation
