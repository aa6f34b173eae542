#pragma once

#include <map>
#include <optional>

#include "migration/log_v8/definitions.h"
#include "migration/log_v8/epoch_ranges.h"
#include "migration/log_v8/write_set.h"

namespace epochstore::migration::log_v8 {

// What the finished ranks of an epoch have not read; see wire::RankBase. Beyond its limits it
// covers more, which can abort an epoch but hides no conflict.
struct RankBases {
  static constexpr size_t kMaxRangeCount = 4 * kMaxOpenEpochCount;

  void add_base(const wire::RankBase& base);
  wire::RankBase encode_base() const;

  EpochRanges unread_epochs;
  std::map<WriteSet::Item, EpochNumber> item_epochs;  // Empty if `all_items_epoch` is set.
  std::optional<EpochNumber> all_items_epoch;
};

}  // namespace epochstore::migration::log_v8
