#pragma once

#include <span>

#include "storage/read/version_cursor.h"

namespace epochstore::storage {

// Appends to each of `keys` the versions of its sort key in `epochs`, which lie below those that it
// has. The keys ascend strictly, so that neighbours share a search. The entries point into
// `blocks`. A key that has more than `max_count` becomes incomplete.
Task<Status> find_versions(SegmentReader& reader, const SegmentList& segments, EpochRange epochs,
                           std::span<KeyVersions* const> keys, BufferList& blocks,
                           size_t max_count = SIZE_MAX);

}  // namespace epochstore::storage
