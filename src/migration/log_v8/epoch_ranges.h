#pragma once

#include <map>

#include "epochstore/types.h"
#include "migration/log_v8/wire.pb.h"

namespace epochstore::migration::log_v8 {

// A set of epoch numbers, stored as disjoint ranges. All bounds are inclusive.
class EpochRanges {
 public:
  // Both do nothing if `first` is above `last`.
  void add_range(EpochNumber first, EpochNumber last);
  void remove_range(EpochNumber first, EpochNumber last);
  // Adds the epochs between the lowest ranges until at most `max_count` (at least 1) remain.
  void merge_lowest_ranges(size_t max_count);

  bool contains_epoch(EpochNumber epoch) const;
  void encode_ranges(google::protobuf::RepeatedPtrField<wire::EpochRange>& encoded) const;

 private:
  std::map<EpochNumber, EpochNumber> ranges_;  // From first to last epoch.
};

}  // namespace epochstore::migration::log_v8
