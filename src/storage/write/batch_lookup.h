#pragma once

#include "storage/write/pending_batches.h"

namespace epochstore::storage {

// Makes the replica's pending batches of `epoch` durable, and loads their locations.
Task<Result<std::unique_ptr<BatchLookup>>> make_batch_lookup(StoreContext& context,
                                                             SegmentReader& reader,
                                                             PendingBatches& pending,
                                                             ReplicaId replica, EpochNumber epoch);

}  // namespace epochstore::storage
