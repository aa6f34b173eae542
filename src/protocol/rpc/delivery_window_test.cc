#include "protocol/rpc/delivery_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace epochstore {
namespace {

using namespace std::chrono_literals;

// A first-in, first-out link, on which the window's bytes are always in transit.
class DeliveryWindowTest : public testing::TestWithParam<std::tuple<uint64_t, Duration>> {
 protected:
  struct Measurement {
    double utilization = 0;
    Duration max_queue_delay{};
  };

  Measurement run_link(uint64_t bytes_per_second, Duration round_trip, Duration duration) {
    Measurement measurement;
    for (const Time end_time = now_ + duration; now_ < end_time; transfers_.pop_front()) {
      while (transit_bytes_ < window_.get_bytes()) {
        const size_t byte_count = window_.get_bytes() / 6;
        measurement.max_queue_delay = std::max(measurement.max_queue_delay, busy_until_ - now_);
        busy_until_ =
            std::max(busy_until_, now_) + Duration(Duration(1s) * byte_count / bytes_per_second);
        transfers_.push_back({byte_count, now_, busy_until_ + round_trip});
        transit_bytes_ += byte_count;
      }
      const Transfer& transfer = transfers_.front();
      now_ = transfer.end_time;
      transit_bytes_ -= transfer.byte_count;
      window_.record_delivery(now_, transfer.byte_count, now_ - transfer.start_time);
      measurement.utilization += static_cast<double>(transfer.byte_count) /
                                 static_cast<double>(bytes_per_second * (duration / 1s));
    }
    return measurement;
  }

  DeliveryWindow window_;
  Time now_;

 private:
  struct Transfer {
    size_t byte_count = 0;
    Time start_time;
    Time end_time;
  };

  std::deque<Transfer> transfers_;
  size_t transit_bytes_ = 0;
  Time busy_until_;
};

TEST_P(DeliveryWindowTest, FillsTheLinkWithABoundedQueueAsItsRateChanges) {
  const auto [rate, round_trip] = GetParam();
  for (const uint64_t bytes_per_second : {rate, rate / 4, rate}) {
    run_link(bytes_per_second, round_trip, 20s);
    const Measurement measurement = run_link(bytes_per_second, round_trip, 60s);
    EXPECT_GT(measurement.utilization, 0.98);
    EXPECT_LT(measurement.max_queue_delay, 2 * (DeliveryWindow::kTargetDelay + round_trip) + 20ms);
  }
}

INSTANTIATE_TEST_SUITE_P(RatesAndRoundTrips, DeliveryWindowTest,
                         testing::Combine(testing::Values(12'500'000, 125'000'000, 12'500'000'000),
                                          testing::Values(20us, 2ms, 80ms)));

TEST_F(DeliveryWindowTest, ConcurrentLossesCountOnceAndAreForgotten) {
  run_link(125'000'000, 100us, 5s);
  const size_t initial_bytes = window_.get_bytes();
  for (int index = 0; index < 10; ++index) window_.record_loss(now_, now_ - 10ms);
  EXPECT_LT(window_.get_bytes(), initial_bytes * 3 / 4);
  EXPECT_GT(window_.get_bytes(), initial_bytes / 2);
  run_link(125'000'000, 100us, 5s);
  EXPECT_GT(window_.get_bytes(), initial_bytes * 9 / 10);
}

}  // namespace
}  // namespace epochstore
