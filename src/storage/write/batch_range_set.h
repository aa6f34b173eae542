#pragma once

#include <map>

#include "storage/batch_export.h"

namespace epochstore::storage {

// Disjoint ranges of batch keys. Operations cost in proportion to the ranges that they touch,
// whatever their length.
class BatchRangeSet {
 public:
  bool is_empty() const { return first_sequences_.empty(); }
  void insert_range(const BatchRange& range) {
    erase_range(range);
    first_sequences_[range.get_last_key()] = range.first_key.sequence;
  }

  // Returns whether the set had a key of `range`.
  bool erase_range(const BatchRange& range) {
    const auto& [rank, session, first_sequence] = range.first_key;
    bool has_erased = false;
    for (auto entry = first_sequences_.lower_bound(range.first_key);
         entry != first_sequences_.end() && entry->first.rank == rank &&
         entry->first.session == session && entry->second <= range.last_sequence;
         entry = first_sequences_.erase(entry)) {
      has_erased = true;
      if (entry->second < first_sequence) {
        first_sequences_.emplace_hint(entry, BatchKey{rank, session, first_sequence - 1},
                                      entry->second);
      }
      if (entry->first.sequence > range.last_sequence) {
        entry->second = range.last_sequence + 1;
        break;
      }
    }
    return has_erased;
  }

 private:
  // By the last key of each range, so that erasing keys in ascending order moves no node.
  std::map<BatchKey, uint32_t> first_sequences_;
};

}  // namespace epochstore::storage
