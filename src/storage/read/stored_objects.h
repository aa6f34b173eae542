#pragma once

#include "storage/api/read_store.h"
#include "storage/read/windowed_cursor.h"

namespace epochstore::storage {

// Answers a `query` with `lists_stored_objects` at `epoch`. The caller keeps `segments` alive.
Task<Result<KeyPage>> list_stored_objects(SegmentReader& reader, WorkSlicer slicer,
                                          const SegmentList& segments, GroupId group,
                                          EpochNumber epoch, ListQuery query);
// The same for `lists_stored_chunks`.
Task<Result<KeyPage>> list_stored_chunks(SegmentReader& reader, WorkSlicer slicer,
                                         const SegmentList& segments, GroupId group,
                                         EpochNumber epoch, ListQuery query);

}  // namespace epochstore::storage
