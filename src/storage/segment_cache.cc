#include "storage/segment_cache.h"

namespace epochstore::storage {

const CacheValue* SegmentCache::find_value(const CacheKey& key) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) return nullptr;
  std::list<Item>& items = get_queue(key).items;
  items.splice(items.end(), items, position->second);
  return &position->second->value;
}

void SegmentCache::insert_value(const CacheKey& key, CacheValue value, size_t memory_bytes) {
  constexpr size_t kItemOverheadBytes = 256;
  if (positions_.contains(key)) return;
  Queue& queue = get_queue(key);
  memory_bytes += kItemOverheadBytes;
  positions_[key] = queue.items.insert(queue.items.end(), {key, std::move(value), memory_bytes});
  queue.memory_bytes += memory_bytes;
  while (directories_.memory_bytes + others_.memory_bytes > capacity_bytes_) {
    const Queue& victim =
        directories_.memory_bytes > capacity_bytes_ / 8 * 7 ? directories_ : others_;
    erase_item(positions_.find(victim.items.front().key));
  }
  memory_gauge_ = static_cast<double>(directories_.memory_bytes + others_.memory_bytes);
}

void SegmentCache::erase_segment(uint64_t segment_id) {
  auto position = positions_.lower_bound({segment_id});
  while (position != positions_.end() && position->first.segment_id == segment_id) {
    position = erase_item(position);
  }
  memory_gauge_ = static_cast<double>(directories_.memory_bytes + others_.memory_bytes);
}

SegmentCache::Positions::iterator SegmentCache::erase_item(Positions::iterator position) {
  Queue& queue = get_queue(position->first);
  queue.memory_bytes -= position->second->memory_bytes;
  queue.items.erase(position->second);
  return positions_.erase(position);
}

}  // namespace epochstore::storage
