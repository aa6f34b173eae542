#include "protocol/rpc/link_scheduler.h"

#include <gtest/gtest.h>

#include <deque>

#include "simulated_runtime/simulation.h"

namespace epochstore {
namespace {

using namespace std::chrono_literals;

// Senders that always have data, behind a first-in, first-out link.
class LinkSchedulerTest : public testing::Test {
 protected:
  struct Sender {
    TrafficClass traffic_class = TrafficClass::kClient;
    Duration delay{};  // Outside the link.
    double retransmitted_fraction = 0;
    LinkScheduler::Flow flow;
    double link_share = 0;  // In the last run_link().
  };

  Sender& add_sender(Sender initial_state) {
    Sender& sender = senders_.emplace_back(initial_state);
    for (size_t index = 0; index < LinkScheduler::kTransfersPerWindow; ++index) {
      tasks_.spawn(send_repeatedly(sender));
    }
    return sender;
  }

  // Measures for 60 s, after 20 s in which the window adapts.
  void run_link(uint64_t bytes_per_second) {
    bytes_per_second_ = bytes_per_second;
    simulation_.run_for(20s);
    for (Sender& sender : senders_) sender.link_share = 0;
    max_queue_delay_ = {};
    simulation_.run_for(kMeasuredDuration);
  }

  simulation::Simulation simulation_{1};
  simulation::SimulatedNode& node_ = simulation_.add_node("receiver");
  LinkScheduler scheduler_{
      node_, {.queue_delay = LinkScheduler::kNodeQueueDelay, .max_bytes = size_t{1} << 40}};
  Duration max_queue_delay_{};

 private:
  static constexpr Duration kMeasuredDuration = 60s;

  Task<> send_repeatedly(Sender& sender) {
    while (true) {
      const size_t byte_count = scheduler_.get_transfer_bytes();
      LinkScheduler::Permit permit =
          co_await scheduler_.acquire_permit(sender.flow, sender.traffic_class, byte_count);
      co_await node_.sleep_for(sender.delay);
      const Duration now = simulation_.get_elapsed();
      const Duration transfer_duration = Duration(1s) * byte_count / bytes_per_second_;
      max_queue_delay_ = std::max(max_queue_delay_, busy_until_ - now);
      busy_until_ = std::max(busy_until_, now) + transfer_duration;
      co_await node_.sleep_for(busy_until_ - now);
      sender.link_share += 1.0 * transfer_duration / kMeasuredDuration;
      permit.record_delivery(byte_count);
      scheduler_.record_retransmissions(
          static_cast<size_t>(sender.retransmitted_fraction * static_cast<double>(byte_count)));
    }
  }

  uint64_t bytes_per_second_ = 1;
  Duration busy_until_{};
  std::deque<Sender> senders_;
  TaskScope tasks_;
};

constexpr uint64_t kRate = 125'000'000;

class LinkRateTest : public LinkSchedulerTest,
                     public testing::WithParamInterface<std::tuple<uint64_t, Duration>> {};

TEST_P(LinkRateTest, FillsTheLinkWithABoundedQueueAsItsRateChanges) {
  const auto [rate, round_trip] = GetParam();
  const Sender& sender = add_sender({.delay = round_trip});
  for (const uint64_t bytes_per_second : {rate, rate / 4, rate}) {
    run_link(bytes_per_second);
    EXPECT_GT(sender.link_share, 0.98);
    EXPECT_LT(max_queue_delay_, 2 * (25ms + round_trip) + 20ms);
  }
}

INSTANTIATE_TEST_SUITE_P(RatesAndRoundTrips, LinkRateTest,
                         testing::Combine(testing::Values(12'500'000, kRate, 12'500'000'000),
                                          testing::Values(20us, 2ms, 80ms)));

TEST_F(LinkSchedulerTest, SlowSendersLeaveTheLinkToAFastOneThatStartsLater) {
  std::vector<const Sender*> senders;
  while (senders.size() < 8) senders.push_back(&add_sender({.delay = 2s}));
  run_link(kRate);
  senders.push_back(&add_sender({}));
  run_link(kRate);
  double total_share = 0;
  for (const Sender* sender : senders) total_share += sender->link_share;
  EXPECT_GT(total_share, 0.85);
  EXPECT_GT(senders.back()->link_share, 0.75);
}

TEST_F(LinkSchedulerTest, ClassesShareTheLinkByWeightWhateverTheirFlowCounts) {
  for (int index = 0; index < 20; ++index) add_sender({});
  const Sender& urgent = add_sender({.traffic_class = TrafficClass::kUrgent});
  const Sender& background = add_sender({.traffic_class = TrafficClass::kBackground});
  run_link(kRate);
  EXPECT_NEAR(urgent.link_share, 9.0 / 19, 0.02);
  EXPECT_NEAR(background.link_share, 1.0 / 19, 0.01);
}

TEST_F(LinkSchedulerTest, ClientLimitStopsOnlyClients) {
  scheduler_.set_transit_limit(TrafficClass::kClient, 0);
  const Sender& client = add_sender({});
  const Sender& background = add_sender({.traffic_class = TrafficClass::kBackground});
  run_link(kRate);
  EXPECT_EQ(client.link_share, 0);
  EXPECT_GT(background.link_share, 0.98);
}

TEST_F(LinkSchedulerTest, OnlyHeavyLossShrinksTheWindowAndOnlyWhileTheLinkIsFull) {
  Sender& sender = add_sender({.delay = 2ms, .retransmitted_fraction = 0.01});
  run_link(kRate);
  const size_t initial_bytes = scheduler_.get_window_bytes();
  EXPECT_GT(initial_bytes, kRate / 100);
  const double overflow_count = simulation_.sum_metrics()["link_overflows_total"];
  sender.retransmitted_fraction = 0.1;
  run_link(kRate);
  EXPECT_GT(simulation_.sum_metrics()["link_overflows_total"], overflow_count);
  EXPECT_LT(scheduler_.get_window_bytes(), initial_bytes / 3);
  EXPECT_GT(sender.link_share, 0.6);
  sender.retransmitted_fraction = 0;
  run_link(kRate);
  EXPECT_GT(scheduler_.get_window_bytes(), kRate / 100);
}

TEST(DeliveryWindowTest, BurstAtTheStartDoesNotHideLaterLoss) {
  DeliveryWindow window({.queue_delay = LinkScheduler::kNodeQueueDelay, .max_bytes = 16 << 20});
  Time now;
  const auto deliver = [&](Duration latency) {
    now += latency;
    window.record_delivery(now, {now - latency, latency, DeliveryWindow::kMinBytes});
  };
  for (int index = 0; index < 3; ++index) deliver(100us);
  for (int index = 0; index < 500; ++index) deliver(2ms);
  const size_t initial_bytes = window.get_bytes();
  window.record_retransmissions(now, initial_bytes);
  EXPECT_LT(window.get_bytes(), initial_bytes);
}

}  // namespace
}  // namespace epochstore
