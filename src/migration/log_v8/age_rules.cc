#include "migration/log_v8/age_rules.h"

#include <optional>

namespace epochstore::migration::log_v8 {
namespace {

uint64_t count_earlier_intervals(const wire::AgeRule& rule) {
  return (rule.duration_ms() + rule.interval_ms() - 1) / rule.interval_ms();
}

}  // namespace

uint64_t count_max_aged_epochs(const wire::AgeRules& rules) {
  uint64_t epoch_count = 0;
  for (const wire::AgeRule& rule : rules.rules()) epoch_count += count_earlier_intervals(rule) + 1;
  return epoch_count;
}

uint64_t count_max_retained_epochs(const wire::ContainerSettings& settings) {
  return settings.retain_count() + count_max_aged_epochs(settings.retain_by_age());
}

std::set<EpochNumber> select_aged_epochs(const wire::AgeRules& rules,
                                         const std::map<EpochNumber, uint64_t>& uptimes_ms) {
  std::set<EpochNumber> epochs;
  if (uptimes_ms.empty()) return epochs;
  for (const wire::AgeRule& rule : rules.rules()) {
    const uint64_t current_interval = uptimes_ms.rbegin()->second / rule.interval_ms();
    std::optional<uint64_t> previous_interval;
    for (const auto& [epoch, uptime_ms] : uptimes_ms) {
      const uint64_t interval = uptime_ms / rule.interval_ms();
      if (interval != previous_interval &&
          interval + count_earlier_intervals(rule) >= current_interval) {
        epochs.insert(epoch);
      }
      previous_interval = interval;
    }
  }
  return epochs;
}

}  // namespace epochstore::migration::log_v8
