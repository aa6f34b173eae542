#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "epochstore/types.h"

namespace epochstore {

inline constexpr size_t kMaxAgeRuleCount = 8;
// For all rules together. Each retains up to duration / interval, rounded up, plus one.
inline constexpr uint64_t kMaxAgedEpochCount = 4096;

// Which committed epochs stay readable without a pin or a name. "The last 4, one per hour for a
// day, and one per day for a month" is {4, {{1h, 24h}, {24h, 720h}}}.
struct RetentionPolicy {
  uint32_t retain_count = 2;  // Of the newest epochs.
  // Ages count the time in which the cluster ran, up to the container's newest commit.
  std::vector<AgeRule> retain_by_age;

  bool operator==(const RetentionPolicy&) const = default;
};

}  // namespace epochstore
