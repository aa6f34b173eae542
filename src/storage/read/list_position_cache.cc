#include "storage/read/list_position_cache.h"

namespace epochstore::storage {
namespace {

constexpr size_t kMinDistanceBytes = size_t{32} << 10;  // Between two positions of one list.

}  // namespace

ListPosition ListPositionCache::find_position(std::string_view sort_key, const Entry& entry,
                                              uint32_t chunk_offset) const {
  if (entry.region.size() <= kMinDistanceBytes) return {};
  return positions_.find_position(sort_key, entry, chunk_offset);
}

void ListPositionCache::add_position(std::string_view sort_key, const Entry& entry,
                                     const ListPosition& position) {
  const ListPosition previous = find_position(sort_key, entry, position.chunk_offset);
  if (position.encoded_offset < previous.encoded_offset + kMinDistanceBytes) return;
  positions_.add_position(sort_key, entry, position);
}

}  // namespace epochstore::storage
