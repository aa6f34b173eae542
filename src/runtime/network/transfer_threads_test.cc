#include "runtime/network/transfer_threads.h"

#include <gtest/gtest.h>

namespace epochstore {
namespace {

using namespace std::chrono_literals;

TEST(TransferThreadsTest, AreNeededOnlyAtAHighRate) {
  const std::unique_ptr<EventLoop> loop = *EventLoop::create();
  TransferThreads threads(*loop, {.max_thread_count = 1, .min_bytes_per_second = 1'000'000});
  Time time = std::chrono::steady_clock::now() + 1h;
  for (int index = 0; index < 1000; ++index) threads.record_bytes(time += 1ms, 900);
  EXPECT_FALSE(threads.are_needed());
  for (int index = 0; index < 40; ++index) threads.record_bytes(time += 1ms, 1100);
  EXPECT_TRUE(threads.are_needed());
  threads.stop();
  EXPECT_FALSE(threads.are_needed());
}

}  // namespace
}  // namespace epochstore
