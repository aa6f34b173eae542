#pragma once

#include "storage/api/read_store.h"
#include "storage/manifest/replica_reader.h"
#include "storage/read/list_position_cache.h"
#include "storage/read/segment_locator.h"

namespace epochstore::storage {

// What the views of one store share.
struct ViewContext {
  Runtime& runtime;
  SegmentLocator& locator;
  Semaphore slice_queue{runtime, 1};      // For the WorkSlicer of each read.
  Semaphore windowed_reads{runtime, 1};   // Each takes SegmentReader::get_max_version_count().
  Semaphore large_summaries{runtime, 1};  // Each holds a value or chunk above kScanReadBytes.
  ListPositionCache list_positions;
};

std::shared_ptr<View> make_view(ViewContext& context, ReplicaReader source, EpochNumber epoch);

}  // namespace epochstore::storage
