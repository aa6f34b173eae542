#pragma once

#include "storage/manifest/replica_reader.h"
#include "storage/read/segment_locator.h"

namespace epochstore::storage {

std::shared_ptr<View> make_view(Runtime& runtime, ReplicaReader source, SegmentLocator& locator,
                                EpochNumber epoch);

}  // namespace epochstore::storage
