#pragma once

#include <algorithm>
#include <map>

#include "storage/api/batch_export.h"

namespace epochstore::storage {

// Disjoint ranges of batch keys. Operations cost in proportion to the ranges that they touch,
// whatever their length.
class BatchRangeSet {
 public:
  bool contains_key(const BatchKey& key) const {
    const auto entry = first_sequences_.lower_bound(key);
    return entry != first_sequences_.end() && entry->first.rank == key.rank &&
           entry->first.session == key.session && entry->second <= key.sequence;
  }

  // Merges `range` with the ranges that it overlaps.
  void insert_range(const BatchRange& range) {
    BatchKey last_key = range.get_last_key();
    uint32_t first_sequence = range.first_key.sequence;
    auto entry = first_sequences_.lower_bound(range.first_key);
    for (; entry != first_sequences_.end() && entry->first.rank == last_key.rank &&
           entry->first.session == last_key.session && entry->second <= last_key.sequence;
         entry = first_sequences_.erase(entry)) {
      first_sequence = std::min(first_sequence, entry->second);
      last_key.sequence = std::max(last_key.sequence, entry->first.sequence);
    }
    first_sequences_.emplace_hint(entry, last_key, first_sequence);
  }

 private:
  // By the last key of each range.
  std::map<BatchKey, uint32_t> first_sequences_;
};

}  // namespace epochstore::storage
