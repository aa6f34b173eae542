#include "client/host/agent_limits.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace epochstore::client {
namespace {

RC_GTEST_PROP(AgentLimitsTest, ThreadsAndProcessesFitTheLimits, ()) {
  const AgentLimits limits{*rc::gen::inRange<uint64_t>(uint64_t{1} << 30, uint64_t{1} << 40),
                           *rc::gen::inRange<uint64_t>(64, 30'000),
                           *rc::gen::inRange<uint32_t>(1, 512)};
  const auto server_count = *rc::gen::inRange<size_t>(3, 2000);
  const uint32_t thread_count =
      limits.limit_thread_count(*rc::gen::inRange<uint32_t>(1, 257), server_count);
  const uint64_t socket_count = limits.get_max_socket_count(thread_count);
  RC_ASSERT(thread_count == 1U || socket_count >= 2 * server_count);
  RC_ASSERT(thread_count * socket_count + 2 * limits.get_max_process_count() <
            limits.descriptor_count);
  RC_ASSERT((limits.get_max_batch_pool_bytes() + limits.get_response_pool_bytes()) *
                limits.expected_process_count <=
            limits.address_space_bytes / 2);
}

TEST(AgentLimitsTest, WithoutLimitsEveryRequestedThreadRuns) {
  EXPECT_EQ(AgentLimits().limit_thread_count(256, 10'000), 256);
}

}  // namespace
}  // namespace epochstore::client
