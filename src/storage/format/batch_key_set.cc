#include "storage/format/batch_key_set.h"

#include <algorithm>

namespace epochstore::storage {
namespace {

constexpr uint32_t kMaxSequence = UINT32_MAX;

uint64_t get_position(uint32_t session_index, uint32_t sequence) {
  return uint64_t{session_index} << 32 | sequence;
}

}  // namespace

bool BatchKeySet::contains_key(const BatchKey& key) const {
  const std::optional<uint32_t> index = sessions_.find_index({key.rank, key.session});
  if (!index || *index >= prefix_counts_.size()) return false;
  if (key.sequence < prefix_counts_[*index]) return true;
  const Position position = get_position(*index, key.sequence);
  const auto next = ranges_.upper_bound(position);
  return next != ranges_.begin() && std::prev(next)->second >= position;
}

uint32_t BatchKeySet::insert_key(const BatchKey& key) {
  const uint32_t index = sessions_.intern_value({key.rank, key.session});
  if (index >= prefix_counts_.size()) {
    // Otherwise most first batches of a session would resize the vector.
    prefix_counts_.resize(round_up(index + 1, 16));
  }
  ++key_count_;
  const Position position = get_position(index, key.sequence);
  Position last = position;
  if (key.sequence != kMaxSequence && !ranges_.empty()) {
    if (const auto following = ranges_.extract(position + 1)) last = following.mapped();
  }
  const auto last_sequence = static_cast<uint32_t>(last);
  if (key.sequence == prefix_counts_[index] && last_sequence != kMaxSequence) {
    prefix_counts_[index] = last_sequence + 1;
    return index;
  }
  const auto next = ranges_.upper_bound(position);
  if (key.sequence != 0 && next != ranges_.begin() && std::prev(next)->second + 1 == position) {
    std::prev(next)->second = last;
  } else {
    ranges_.emplace_hint(next, position, last);
  }
  return index;
}

void BatchKeySet::erase_key(const BatchKey& key) {
  if (!contains_key(key)) return;
  --key_count_;
  const uint32_t index = sessions_.intern_value({key.rank, key.session});
  const Position position = get_position(index, key.sequence);
  Position last = 0;
  if (key.sequence < prefix_counts_[index]) {
    last = get_position(index, prefix_counts_[index] - 1);
    prefix_counts_[index] = key.sequence;
  } else {
    const auto range = std::prev(ranges_.upper_bound(position));
    last = range->second;
    range->second = position - 1;
    if (range->first == position) ranges_.erase(range);
  }
  if (position < last) ranges_.emplace(position + 1, last);
}

// The cursor is a Position. A prefix is listed again if it has absorbed the cursor's range.
BatchRangePage BatchKeySet::list_ranges(uint64_t cursor, size_t max_count) const {
  BatchRangePage page;
  const auto add_range = [&](Position first, Position last) {
    if (last < cursor) return;
    if (page.ranges.size() >= max_count) {
      page.next_cursor = first;
      return;
    }
    const RankSessionId& sender = sessions_.get_values()[first >> 32];
    page.ranges.push_back(
        {{sender.rank, sender.session, static_cast<uint32_t>(first)}, static_cast<uint32_t>(last)});
  };
  auto range = ranges_.upper_bound(cursor);
  if (range != ranges_.begin()) --range;
  for (auto index = static_cast<uint32_t>(cursor >> 32);
       index < prefix_counts_.size() && !page.next_cursor; ++index) {
    if (prefix_counts_[index] != 0) {
      add_range(get_position(index, 0), get_position(index, prefix_counts_[index] - 1));
    }
    for (; range != ranges_.end() && range->first >> 32 <= index && !page.next_cursor; ++range) {
      add_range(range->first, range->second);
    }
  }
  return page;
}

}  // namespace epochstore::storage
