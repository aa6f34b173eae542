#include "protocol/timeouts.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace epochstore {
namespace {

// The constructor aborts the process if the order is violated.
RC_GTEST_PROP(TimeoutsTest, OrderHoldsForAllValidSettings, (uint64_t seed)) {
  const auto generate_duration = [](int64_t min_ms) {
    const auto range_ms = *rc::gen::element<int64_t>(3, 20'000, 1'000'000'000'000);
    return std::chrono::milliseconds(*rc::gen::inRange(min_ms, min_ms + range_ms));
  };
  Settings settings;
  settings.heartbeat_interval = generate_duration(1);
  settings.suspect_timeout = settings.heartbeat_interval + generate_duration(1);
  settings.lag_timeout = generate_duration(1);
  settings.election_timeout = generate_duration(10);
  settings.timeout_seed = seed;
  const Timeouts timeouts(settings);
  RC_ASSERT(timeouts.leader_tick_interval > Duration::zero());
  RC_ASSERT(timeouts.overdue_report < settings.suspect_timeout);
}

TEST(TimeoutsTest, SeedsCoverTheRangeOfAValue) {
  Settings settings;
  std::set<Duration> values;
  for (settings.timeout_seed = 1; settings.timeout_seed <= 200; ++settings.timeout_seed)
    values.insert(Timeouts(settings).idle_report_interval);
  EXPECT_EQ(*values.begin(), 3 * settings.heartbeat_interval);
  EXPECT_EQ(*values.rbegin(), 20 * settings.heartbeat_interval);
}

}  // namespace
}  // namespace epochstore
