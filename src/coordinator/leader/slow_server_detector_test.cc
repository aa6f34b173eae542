#include "coordinator/leader/slow_server_detector.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class SlowServerDetectorTest : public testing::Test {
 protected:
  struct Rate {
    uint64_t batches_per_second = 0;
    uint64_t backlog_percent = 0;
    uint64_t fetched_batches_per_second = 0;
  };

  SlowServerDetectorTest() { start_sessions(/*servers_per_host=*/1); }

  void start_sessions(uint32_t servers_per_host) {
    for (uint32_t server = 0; server < loads_.size(); ++server) {
      detector_.start_session(ServerId(server), std::to_string(server / servers_per_host));
    }
  }

  // `first` applies to server 0. The reports are `report_step` times 100 ms apart.
  void report_loads(Duration duration, Rate first, Rate others, int report_step = 1) {
    for (; duration > 0s; duration -= 100ms) {
      for (uint32_t server = 0; wire::InboundLoad & load : loads_) {
        const Rate rate = server == 0 ? first : others;
        load.set_time_us(load.time_us() + 100'000);
        load.set_backlog_time_us(load.backlog_time_us() + 1000 * rate.backlog_percent);
        load.set_batch_count(load.batch_count() + rate.batches_per_second / 10);
        load.set_byte_count(load.byte_count() +
                            (rate.batches_per_second + rate.fetched_batches_per_second) / 10 *
                                50'000);
        fetched_bytes_[server] += rate.fetched_batches_per_second / 10 * 50'000;
        if (duration / 100ms % report_step == 0) {
          detector_.record_load(ServerId(server), load, fetched_bytes_[server]);
        }
        ++server;
      }
    }
  }

  SlowServerDetector detector_{4s};
  std::array<wire::InboundLoad, 5> loads_;
  std::array<uint64_t, 5> fetched_bytes_{};
};

TEST_F(SlowServerDetectorTest, VerdictFollowsTheRateAfterTheTimeout) {
  report_loads(3s, {250, 100}, {1000, 100});
  EXPECT_THAT(detector_.get_slow_servers(), IsEmpty());
  // Full write buffers now hold the others to the same rate.
  report_loads(2s, {250, 100}, {250, 0});
  EXPECT_THAT(detector_.get_slow_servers(), ElementsAre(ServerId(0)));
  EXPECT_NEAR(detector_.estimate_transfer_time(500) / 1.0s, 0.5, 0.01);
  report_loads(1s, {0, 0}, {0, 0});
  report_loads(4s, {900, 100}, {1000, 100});
  EXPECT_THAT(detector_.get_slow_servers(), IsEmpty());
}

TEST_F(SlowServerDetectorTest, LongerSamplesDoNotDelayTheVerdict) {
  report_loads(6400ms, {250, 100}, {1000, 100}, /*report_step=*/8);
  EXPECT_THAT(detector_.get_slow_servers(), ElementsAre(ServerId(0)));
}

TEST_F(SlowServerDetectorTest, UnevenLoadAndSharedSlowdownAreHealthy) {
  for (const auto& [first, others] : std::vector<std::pair<Rate, Rate>>{
           {{100, 0}, {1000, 100}}, {{1000, 100}, {100, 0}}, {{200, 100}, {200, 100}}}) {
    report_loads(10s, first, others);
    EXPECT_THAT(detector_.get_slow_servers(), IsEmpty());
  }
}

TEST_F(SlowServerDetectorTest, SlowWriterThatFinishesAloneMakesNoServerSlow) {
  report_loads(10s, {1000, 100}, {1000, 100});
  report_loads(10s, {20, 100}, {20, 80});
  EXPECT_THAT(detector_.get_slow_servers(), IsEmpty());
  EXPECT_NEAR(detector_.estimate_transfer_time(500) / 1.0s, 0.5, 0.01);
}

TEST_F(SlowServerDetectorTest, SlowFetchKeepsAVerdictButCausesNone) {
  report_loads(10s, {0, 100, 250}, {0, 100, 1000});
  EXPECT_THAT(detector_.get_slow_servers(), IsEmpty());
  report_loads(5s, {250, 100}, {1000, 100});
  report_loads(10s, {0, 100, 250}, {1000, 100});
  EXPECT_THAT(detector_.get_slow_servers(), ElementsAre(ServerId(0)));
}

TEST_F(SlowServerDetectorTest, ALateServerIsSlowWhileItIsASecondBehind) {
  report_loads(4500ms, {800, 100}, {1000, 100});
  EXPECT_THAT(detector_.get_slow_servers(), IsEmpty());
  report_loads(1500ms, {800, 100}, {1000, 100});
  EXPECT_THAT(detector_.get_slow_servers(), ElementsAre(ServerId(0)));
  report_loads(10s, {1000, 100}, {1000, 100});
  EXPECT_THAT(detector_.get_slow_servers(), ElementsAre(ServerId(0)));
  // Its delay falls below 5% of the backlog's duration.
  report_loads(15s, {1000, 100}, {1000, 100});
  EXPECT_THAT(detector_.get_slow_servers(), IsEmpty());
}

TEST_F(SlowServerDetectorTest, ACatchUpBesideWritesKeepsAVerdictButCausesNone) {
  report_loads(10s, {500, 100, 500}, {1000, 100});
  EXPECT_THAT(detector_.get_slow_servers(), IsEmpty());
  report_loads(5s, {250, 100}, {1000, 100});
  report_loads(1s, {0, 0}, {0, 0});
  report_loads(10s, {500, 100, 500}, {1000, 100});
  EXPECT_THAT(detector_.get_slow_servers(), ElementsAre(ServerId(0)));
}

TEST_F(SlowServerDetectorTest, AVerdictHasADelayAndLastsBelowNinetyPercent) {
  report_loads(5s, {250, 100}, {1000, 100});
  EXPECT_NEAR(detector_.estimate_delay(ServerId(0)) / 1.0s, 13, 2);
  report_loads(10s, {800, 100}, {1000, 100});
  EXPECT_TRUE(detector_.is_slow(ServerId(0)));
}

TEST_F(SlowServerDetectorTest, AStragglerNeedsADelayAndASaturatedMedian) {
  report_loads(10s, {750, 100}, {1000, 0});
  report_loads(1s, {0, 0}, {1000, 100});
  report_loads(5s, {880, 100}, {1000, 100});
  report_loads(2s, {880, 100}, {0, 0});
  EXPECT_THAT(detector_.get_slow_servers(), IsEmpty());
}

TEST_F(SlowServerDetectorTest, AShortStallOrAnEndedBacklogIsNoEvidence) {
  report_loads(3s, {0, 100}, {1000, 100});
  report_loads(7s, {1000, 100}, {1000, 100});
  report_loads(3s, {1000, 100}, {0, 0});
  report_loads(1s, {0, 0}, {1000, 100});
  report_loads(3s, {750, 100}, {1000, 100});
  report_loads(1s, {0, 0}, {1000, 100});
  report_loads(3s, {750, 100}, {0, 0});
  EXPECT_THAT(detector_.get_slow_servers(), IsEmpty());
}

TEST_F(SlowServerDetectorTest, AServerIsNotSlowWhileItsHostHasTheUsualRate) {
  start_sessions(/*servers_per_host=*/2);
  std::array<uint64_t, 5> rates{200, 1800, 1000, 1000, 1000};
  const auto report_rates = [&] {
    for (int report = 0; report < 12; ++report) {
      for (uint32_t server = 0; wire::InboundLoad & load : loads_) {
        load.set_time_us(load.time_us() + 500'000);
        load.set_backlog_time_us(load.time_us());
        load.set_batch_count(load.batch_count() + rates[server]);
        load.set_byte_count(load.batch_count() * 50'000);
        detector_.record_load(ServerId(server++), load, 0);
      }
    }
  };
  report_rates();
  EXPECT_THAT(detector_.get_slow_servers(), IsEmpty());
  rates[1] = 1000;
  report_rates();
  EXPECT_THAT(detector_.get_slow_servers(), ElementsAre(ServerId(0)));
}

TEST(SlowServerCountTest, ManyLateServersRaiseTheDelayForAVerdict) {
  SlowServerDetector detector(4s);
  std::vector<wire::InboundLoad> loads(200);
  for (uint32_t server = 0; server < loads.size(); ++server) {
    detector.start_session(ServerId(server), std::to_string(server));
  }
  // After 10 s, 40 servers are 2 s behind, and the one after them 6 s.
  for (int report = 0; report <= 20; ++report) {
    for (uint32_t server = 0; wire::InboundLoad & load : loads) {
      const uint64_t late_rate = server < 40 ? 80 : 40;
      load.set_time_us(load.time_us() + 500'000);
      load.set_backlog_time_us(load.time_us());
      load.set_batch_count(load.batch_count() + (server <= 40 ? late_rate : 100));
      load.set_byte_count(load.batch_count() * 50'000);
      detector.record_load(ServerId(server++), load, 0);
    }
  }
  EXPECT_THAT(detector.get_slow_servers(),
              testing::SizeIs(testing::AllOf(testing::Ge(6), testing::Le(9))));
  EXPECT_TRUE(detector.is_slow(ServerId(40)));
}

TEST(SlowServerCountTest, AnEarlierHigherRatePreventsNoVerdict) {
  constexpr uint32_t kSlowServerCount = 8;
  SlowServerDetector detector(4s);
  std::vector<wire::InboundLoad> loads(80);
  for (uint32_t server = 0; server < loads.size(); ++server) {
    detector.start_session(ServerId(server), std::to_string(server));
  }
  for (uint32_t report = 0; report <= 80; ++report) {
    for (uint32_t server = 0; wire::InboundLoad & load : loads) {
      // One server after the other becomes slow, so that they get no common verdict.
      const bool is_slow = server < kSlowServerCount && report >= 20 + 4 * server;
      const uint64_t later_rate = is_slow ? 6 : 30;
      load.set_time_us(load.time_us() + 500'000);
      load.set_backlog_time_us(report == 10 ? load.backlog_time_us()
                                            : load.backlog_time_us() + 500'000);
      load.set_batch_count(load.batch_count() + (report < 10 ? 100 : later_rate));
      load.set_byte_count(load.batch_count() * 50'000);
      detector.record_load(ServerId(server++), load, 0);
    }
  }
  EXPECT_THAT(detector.get_slow_servers(), testing::SizeIs(kSlowServerCount));
}

TEST_F(SlowServerDetectorTest, PeakRateDecaysAfterTheLinksHaveBecomeSlower) {
  report_loads(10s, {1000, 100}, {1000, 100});
  report_loads(10min, {200, 100}, {200, 100});
  EXPECT_NEAR(detector_.estimate_transfer_time(200) / 1.0s, 1, 0.01);
}

TEST_F(SlowServerDetectorTest, LightLoadGivesNoEstimate) {
  report_loads(10s, {10, 0}, {10, 0});
  EXPECT_EQ(detector_.estimate_transfer_time(500), 0s);
}

TEST_F(SlowServerDetectorTest, RestartEndsTheVerdict) {
  report_loads(5s, {0, 100}, {1000, 100});
  ASSERT_TRUE(detector_.is_slow(ServerId(0)));
  detector_.end_session(ServerId(0));
  loads_[0].Clear();
  detector_.start_session(ServerId(0), "0");
  report_loads(1s, {1000, 100}, {1000, 100});
  EXPECT_FALSE(detector_.is_slow(ServerId(0)));
}

}  // namespace
}  // namespace epochstore::coordinator
