#include "storage/aggregation/changed_intervals.h"

#include <algorithm>

namespace epochstore::storage {

ChangedIntervals::ChangedIntervals(const std::vector<EpochNumber>& analyzed_views,
                                   const std::vector<EpochNumber>& views) {
  EpochNumber first_epoch = 0;
  for (const EpochNumber view : views) {
    const auto analyzed = std::ranges::lower_bound(analyzed_views, view);
    const bool is_unchanged =
        analyzed != analyzed_views.end() && *analyzed == view &&
        (analyzed == analyzed_views.begin() ? 0 : analyzed[-1] + 1) == first_epoch;
    if (!is_unchanged) {
      if (ranges_.empty() || ranges_.back().last + 1 != first_epoch)
        ranges_.push_back({first_epoch});
      ranges_.back().last = view;
    }
    first_epoch = view + 1;
  }
}

const ChangedIntervals::Range* ChangedIntervals::find_first_overlap(const Segment& segment) const {
  const auto range = std::ranges::lower_bound(ranges_, segment.info.min_epoch(), {}, &Range::last);
  return range != ranges_.end() && range->first <= segment.get_max_epoch() ? &*range : nullptr;
}

bool ChangedIntervals::overlaps(const Segment& segment) const {
  return find_first_overlap(segment) != nullptr;
}

bool ChangedIntervals::contains(const Segment& segment) const {
  const Range* const range = find_first_overlap(segment);
  return range != nullptr && range->first <= segment.info.min_epoch() &&
         segment.get_max_epoch() <= range->last;
}

}  // namespace epochstore::storage
