#include "storage/segment/segment_cache.h"

#include <algorithm>

namespace epochstore::storage {

const CacheValue* SegmentCache::find_value(const CacheKey& key) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) return nullptr;
  std::list<Item>& items = get_queue(key.kind).items;
  items.splice(items.end(), items, position->second);
  return &position->second->value;
}

void SegmentCache::insert_value(const CacheKey& key, CacheValue value, size_t memory_bytes) {
  constexpr size_t kItemOverheadBytes = 256;
  if (positions_.contains(key)) return;
  Queue& queue = get_queue(key.kind);
  memory_bytes += kItemOverheadBytes;
  positions_[key] = queue.items.insert(queue.items.end(), {key, std::move(value), memory_bytes});
  items_by_segment_[key.segment_id].push_back(queue.items.back());
  queue.memory_bytes += memory_bytes;
  evict_excess();
}

void SegmentCache::Reservation::set_size(uint64_t byte_count) {
  if (byte_count == byte_count_) return;
  cache_.reserved_bytes_ += byte_count - std::exchange(byte_count_, byte_count);
  cache_.update_capacity();
}

void SegmentCache::set_ceded_bytes(uint64_t byte_count) {
  ceded_bytes_ = byte_count;
  update_capacity();
}

void SegmentCache::update_capacity() {
  capacity_bytes_ =
      max_capacity_bytes_ - std::min(reserved_bytes_ + ceded_bytes_, max_capacity_bytes_ / 8 * 7);
  evict_excess();
}

void SegmentCache::evict_excess() {
  while (extents_.memory_bytes > capacity_bytes_ / 3) erase_item(extents_.items.begin());
  while (get_memory_bytes() > capacity_bytes_) erase_item(choose_eviction_queue().items.begin());
  memory_gauge_ = static_cast<double>(get_memory_bytes());
}

void SegmentCache::count_used_bytes(const CacheKey& key, uint64_t byte_count) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) return;
  position->second->used_bytes += byte_count;
  if (position->second->used_bytes == key.size) erase_item(position->second);
}

void SegmentCache::erase_segment(uint64_t segment_id) {
  while (items_by_segment_.contains(segment_id)) {
    erase_item(positions_.at(items_by_segment_.at(segment_id).front().key));
  }
}

SegmentCache::Queue& SegmentCache::get_queue(CacheKind kind) {
  if (kind == CacheKind::kDirectory) return directories_;
  if (kind == CacheKind::kIndexBlock) return index_blocks_;
  return kind == CacheKind::kPayloadPage ? pages_ : extents_;
}

SegmentCache::Queue& SegmentCache::choose_eviction_queue() {
  if (directories_.memory_bytes > capacity_bytes_ / 8 * 7) return directories_;
  return *std::ranges::max({&extents_, &pages_, &index_blocks_}, {}, &Queue::memory_bytes);
}

uint64_t SegmentCache::get_memory_bytes() const {
  return directories_.memory_bytes + index_blocks_.memory_bytes + pages_.memory_bytes +
         extents_.memory_bytes;
}

void SegmentCache::erase_item(std::list<Item>::iterator item) {
  Queue& queue = get_queue(item->key.kind);
  queue.memory_bytes -= item->memory_bytes;
  positions_.erase(item->key);
  const auto segment_items = items_by_segment_.find(item->key.segment_id);
  queue.items.erase(item);
  if (segment_items->second.empty()) items_by_segment_.erase(segment_items);
  memory_gauge_ = static_cast<double>(get_memory_bytes());
}

}  // namespace epochstore::storage
