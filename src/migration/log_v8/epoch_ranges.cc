#include "migration/log_v8/epoch_ranges.h"

#include <iterator>

namespace epochstore::migration::log_v8 {

void EpochRanges::add_range(EpochNumber first, EpochNumber last) {
  if (first > last) return;
  remove_range(first, last);
  auto range = ranges_.emplace(first, last).first;
  if (const auto next = std::next(range); next != ranges_.end() && next->first - 1 == last) {
    range->second = next->second;
    ranges_.erase(next);
  }
  if (range != ranges_.begin() && std::prev(range)->second + 1 == first) {
    std::prev(range)->second = range->second;
    ranges_.erase(range);
  }
}

void EpochRanges::remove_range(EpochNumber first, EpochNumber last) {
  if (first > last) return;
  auto range = ranges_.upper_bound(first);
  if (range != ranges_.begin() && std::prev(range)->second >= first) --range;
  while (range != ranges_.end() && range->first <= last) {
    const auto [range_first, range_last] = *range;
    range = ranges_.erase(range);
    if (range_first < first) ranges_.emplace(range_first, first - 1);
    if (range_last > last) ranges_.emplace(last + 1, range_last);
  }
}

void EpochRanges::merge_lowest_ranges(size_t max_count) {
  while (ranges_.size() > max_count) {
    ranges_.begin()->second = ranges_.extract(std::next(ranges_.begin())).mapped();
  }
}

bool EpochRanges::contains_epoch(EpochNumber epoch) const {
  const auto next = ranges_.upper_bound(epoch);
  return next != ranges_.begin() && std::prev(next)->second >= epoch;
}

void EpochRanges::encode_ranges(
    google::protobuf::RepeatedPtrField<wire::EpochRange>& encoded) const {
  for (const auto& [first, last] : ranges_) {
    wire::EpochRange& range = *encoded.Add();
    range.set_first(first);
    range.set_last(last);
  }
}

}  // namespace epochstore::migration::log_v8
