#pragma once

#include <map>
#include <optional>

#include "epochstore/limits.h"
#include "protocol/data/epoch_ranges.h"
#include "protocol/data/write_set.h"

namespace epochstore::coordinator {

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

}  // namespace epochstore::coordinator
