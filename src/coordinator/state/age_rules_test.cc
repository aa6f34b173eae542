#include "coordinator/state/age_rules.h"

#include <gtest/gtest.h>

#include <random>

#include "coordinator/state/retention.h"
#include "coordinator/state/validation.h"
#include "coordinator/test_messages.h"

namespace epochstore::coordinator {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kMinuteMs = 60'000;
constexpr uint64_t kHourMs = 60 * kMinuteMs;
constexpr uint64_t kDayMs = 24 * kHourMs;

wire::ContainerSettings make_settings(uint32_t retain_count,
                                      const std::vector<std::pair<uint64_t, uint64_t>>& rules) {
  wire::ContainerSettings settings;
  settings.set_retain_count(retain_count);
  for (const auto& [interval_ms, duration_ms] : rules) {
    wire::AgeRule& rule = *settings.mutable_retain_by_age()->add_rules();
    rule.set_interval_ms(interval_ms);
    rule.set_duration_ms(duration_ms);
  }
  return settings;
}

class AgeRulesTest : public testing::Test {
 protected:
  void commit_epoch(uint64_t uptime_ms, uint64_t unix_ms = 1) {
    wire::CommitTime time;
    time.set_epoch(uptimes_ms_.size() + 1);
    time.set_uptime_ms(uptimes_ms_[time.epoch()] = uptime_ms);
    time.set_unix_ms(unix_ms);
    retention_.add_committed_epoch(time.epoch(), time, settings_);
  }

  wire::ContainerSettings settings_;
  Retention retention_;
  std::map<EpochNumber, uint64_t> uptimes_ms_;
};

TEST_F(AgeRulesTest, LastFourHourlyForADayAndDailyForAMonth) {
  settings_ = make_settings(4, {{kHourMs, kDayMs}, {kDayMs, 30 * kDayMs}});
  EXPECT_EQ(count_max_retained_epochs(settings_), 4 + 25 + 31);
  const uint64_t end_ms = 40 * kDayMs + 50 * kMinuteMs;
  for (uint64_t time_ms = 0; time_ms <= end_ms; time_ms += 10 * kMinuteMs) commit_epoch(time_ms);

  std::vector<uint64_t> expected;
  for (uint64_t day = 10; day < 39; ++day) expected.push_back(day * kDayMs);
  for (uint64_t hour = 0; hour <= 24; ++hour) expected.push_back(39 * kDayMs + hour * kHourMs);
  for (const uint64_t minute : {20, 30, 40, 50})
    expected.push_back(40 * kDayMs + minute * kMinuteMs);
  std::vector<uint64_t> retained;
  for (const EpochNumber epoch : retention_.list_retained_epochs()) {
    retained.push_back(uptimes_ms_.at(epoch));
  }
  EXPECT_EQ(retained, expected);
}

TEST_F(AgeRulesTest, NewRulesStartWithTheNewestEpochsAndBringNoneBack) {
  settings_ = make_settings(3, {});
  for (const uint64_t time_ms : {0, 10, 20, 21, 30}) commit_epoch(time_ms);
  retention_.apply_settings(make_settings(1, {{10, 100}}));
  EXPECT_THAT(retention_.list_retained_epochs(), ElementsAre(3, 5));
  retention_.apply_settings(make_settings(4, {}));
  EXPECT_THAT(retention_.list_retained_epochs(), ElementsAre(5));
}

TEST_F(AgeRulesTest, NamedEpochOutlivesItsRule) {
  settings_ = make_settings(1, {{10, 10}});
  commit_epoch(0, /*unix_ms=*/77);
  retention_.add_named_snapshot(parse_text<wire::PinInfo>("name: 'spin-up' epoch: 1"));
  commit_epoch(50);
  EXPECT_EQ(retention_.get_commit_unix_ms(1), 77);
  retention_.delete_named_snapshot("spin-up");
  EXPECT_THAT(retention_.list_retained_epochs(), ElementsAre(2));
  EXPECT_EQ(retention_.save_state().commit_times_size(), 1);
}

TEST_F(AgeRulesTest, EpochWithoutACommitTimeIsRetainedOnlyByCount) {
  settings_ = make_settings(1, {{10, 100}});
  uptimes_ms_[1] = 0;
  retention_.add_committed_epoch(1, {}, make_settings(1, {}));
  stored::Retention saved = retention_.save_state();
  saved.clear_commit_times();  // As after an upgrade from 0.3.0.
  retention_ = Retention(saved);
  retention_.apply_settings(settings_);
  commit_epoch(5);
  EXPECT_THAT(retention_.list_retained_epochs(), ElementsAre(2));
}

// The model looks at every epoch that ever committed. The wall clock jumps at random.
TEST_F(AgeRulesTest, EqualsAModelOfTheWholeHistory) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<std::pair<uint64_t, uint64_t>> rules(random() % 4);
    for (auto& [interval_ms, duration_ms] : rules) {
      interval_ms = 1 + random() % 50;
      duration_ms = interval_ms + random() % 200;
    }
    settings_ = make_settings(1 + random() % 3, rules);
    retention_ = {};
    uptimes_ms_.clear();
    for (uint64_t now_ms = 0; uptimes_ms_.size() < 80;) {
      now_ms += random() % (random() % 10 == 0 ? 300 : 15);
      commit_epoch(now_ms, random());
      if (random() % 4 == 0) retention_ = Retention(retention_.save_state());
      if (random() % 4 == 0) retention_.apply_settings(settings_);

      std::vector<EpochNumber> expected;
      for (const auto& [epoch, time_ms] : uptimes_ms_) {
        bool is_retained = epoch + settings_.retain_count() > uptimes_ms_.size();
        for (const auto& [interval_ms, duration_ms] : rules) {
          const uint64_t start_ms = time_ms - time_ms % interval_ms;
          const bool is_first = epoch == 1 || uptimes_ms_.at(epoch - 1) < start_ms;
          is_retained |=
              is_first && start_ms + interval_ms + duration_ms > now_ms - now_ms % interval_ms;
        }
        if (is_retained) expected.push_back(epoch);
      }
      ASSERT_EQ(retention_.list_retained_epochs(), expected) << "seed " << seed;
      ASSERT_LE(expected.size(), count_max_retained_epochs(settings_)) << "seed " << seed;
    }
  }
}

TEST_F(AgeRulesTest, InvalidRulesAreRefused) {
  const auto validate_rules = [](const std::vector<std::pair<uint64_t, uint64_t>>& rules) {
    return validate_settings(make_settings(1, rules), /*data_count=*/1).to_string();
  };
  EXPECT_THAT(validate_rules({{0, 10}}), HasSubstr("interval is 0 ms"));
  EXPECT_THAT(validate_rules({{kDayMs, kHourMs}}), HasSubstr("duration 3600000 ms"));
  EXPECT_THAT(validate_rules({{1, UINT64_MAX}}), HasSubstr("limit_exceeded"));
  EXPECT_THAT(validate_rules({{1, 4096}}), HasSubstr("is 4097, and the limit is 4096"));
  EXPECT_EQ(validate_rules({{1, 4095}}), "ok");
  EXPECT_THAT(validate_rules({9, {1, 1}}), HasSubstr("is 9, and the limit is 8"));
}

}  // namespace
}  // namespace epochstore::coordinator
