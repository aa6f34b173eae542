#include "server/read/peak_send_rate.h"

#include <gtest/gtest.h>

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

TEST(PeakSendRateTest, IsTheHighestOfTheRecentPeriods) {
  PeakSendRate rate(500ms);
  const Time start_time = Time() + 1h;
  rate.add_bytes(start_time, 100);
  rate.add_bytes(start_time + 400ms, 200);
  EXPECT_EQ(rate.get_bytes_per_second(start_time + 400ms), 0);
  rate.add_bytes(start_time + 2s, 50);
  EXPECT_EQ(rate.get_bytes_per_second(start_time + 2s), 600);
  EXPECT_EQ(rate.get_bytes_per_second(start_time + 4s), 100);
  EXPECT_EQ(rate.get_bytes_per_second(start_time + 6s), 0);
}

}  // namespace
}  // namespace epochstore::server
