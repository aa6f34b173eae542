#pragma once

#include "storage/api/read_store.h"
#include "storage/coding/fragment_loader.h"
#include "storage/read/chunk_overlay.h"
#include "storage/read/windowed_cursor.h"

namespace epochstore::storage {

void add_to_summary(std::string_view identity, std::string_view data, ViewSummary& summary);

// Reads what is visible of the chunk at `epoch`. The result depends on the visible bytes alone, and
// not on the records that hold them. `versions` are the last result of `cursor`, and are replaced
// by the chunk's later windows.
Task<Status> add_chunk_to_summary(SegmentReader& reader, const PeerAccess& peers,
                                  WorkSlicer& slicer, Semaphore& large_summaries,
                                  WindowedCursor& cursor, KeyVersions& versions,
                                  const ObjectRangeTombstones& object_versions, EpochNumber epoch,
                                  ViewSummary& summary);

}  // namespace epochstore::storage
