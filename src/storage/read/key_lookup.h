#pragma once

#include <span>

#include "storage/read/object_range_tombstones.h"

namespace epochstore::storage {

// Appends to each of `keys` the versions of its sort key in `epochs`, which lie below those that it
// has. The keys ascend strictly, so that neighbours share a search. The entries point into
// `blocks`. A key that has more than `max_count` becomes incomplete.
Task<Status> find_versions(SegmentReader& reader, const SegmentList& segments, EpochRange epochs,
                           std::span<KeyVersions* const> keys, BufferList& blocks,
                           size_t max_count = SIZE_MAX);

// Like find_versions(), but it may omit versions that cannot change a key's visible update in the
// view of `view_epoch`, so that neither time nor memory grows with the versions that the update
// hides. The entries point into the keys' own `blocks`.
Task<Status> find_visible_versions(SegmentReader& reader, SegmentList segments, EpochRange epochs,
                                   std::vector<KeyVersions*> keys,
                                   const ObjectRangeTombstones& object_versions,
                                   EpochNumber view_epoch);

}  // namespace epochstore::storage
