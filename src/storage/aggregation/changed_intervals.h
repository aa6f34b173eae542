#pragma once

#include <vector>

#include "storage/segment/segment.h"

namespace epochstore::storage {

// An *interval* has the epochs after one preserved view, through the next. Whether a write or a
// put is live depends only on the records of its interval, so a commit or a release affects only
// the interval that it creates.
class ChangedIntervals {
 public:
  // Both lists ascend.
  ChangedIntervals(const std::vector<EpochNumber>& analyzed_views,
                   const std::vector<EpochNumber>& views);

  bool is_empty() const { return ranges_.empty(); }
  bool overlaps(const Segment& segment) const;
  bool contains(const Segment& segment) const;

 private:
  struct Range {
    EpochNumber first = 0;
    EpochNumber last = 0;  // Inclusive.
  };

  const Range* find_first_overlap(const Segment& segment) const;

  std::vector<Range> ranges_;  // Ascending; adjacent intervals are joined.
};

}  // namespace epochstore::storage
