#pragma once

#include "protocol/data/region_slice.h"
#include "storage/segment/record_position_cache.h"

namespace epochstore::storage {

// Remembers positions in the long run lists of stored records. A read through a mask is divided
// into hundreds of slices, and each would otherwise decode such a list from its start.
class ListPositionCache {
 public:
  // `entry` is a version of `sort_key`. Returns a position that is not above `chunk_offset`.
  ListPosition find_position(std::string_view sort_key, const Entry& entry,
                             uint32_t chunk_offset) const;
  void add_position(std::string_view sort_key, const Entry& entry, const ListPosition& position);

 private:
  RecordPositionCache<ListPosition> positions_;
};

}  // namespace epochstore::storage
