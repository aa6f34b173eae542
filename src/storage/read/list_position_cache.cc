#include "storage/read/list_position_cache.h"

#include "storage/segment/segment.h"

namespace epochstore::storage {
namespace {

constexpr size_t kMinDistanceBytes = size_t{32} << 10;  // Between two positions of one list.
constexpr size_t kMaxPositionCount = 8192;

bool is_long_list(const Entry& entry) { return entry.region.size() > kMinDistanceBytes; }

std::string make_record_identity(std::string_view sort_key, const Entry& entry) {
  std::string identity;
  append_fixed(identity, entry.segment->info.id());
  append_fixed(identity, entry.order.epoch);
  append_fixed(identity, entry.order.rank);
  append_fixed(identity, entry.order.sequence);
  append_fixed(identity, entry.payload_offset);
  append_fixed(identity, entry.region.size());
  return identity.append(sort_key);
}

}  // namespace

ListPosition ListPositionCache::find_position(std::string_view sort_key, const Entry& entry,
                                              uint32_t chunk_offset) const {
  if (!is_long_list(entry)) return {};
  const std::pair key(make_record_identity(sort_key, entry), chunk_offset);
  const auto next = positions_.upper_bound(key);
  if (next == positions_.begin() || std::prev(next)->first.first != key.first) return {};
  return std::prev(next)->second;
}

void ListPositionCache::add_position(std::string_view sort_key, const Entry& entry,
                                     const ListPosition& position) {
  const ListPosition previous = find_position(sort_key, entry, position.chunk_offset);
  if (position.encoded_offset < previous.encoded_offset + kMinDistanceBytes) return;
  if (positions_.size() == kMaxPositionCount) positions_.clear();
  positions_[{make_record_identity(sort_key, entry), position.chunk_offset}] = position;
}

}  // namespace epochstore::storage
