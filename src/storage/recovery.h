#pragma once

#include "storage/manifest/replica_table.h"
#include "storage/segment/index_copier.h"
#include "storage/write/pending_batches.h"

namespace epochstore::storage {

// Fills `table` from the manifest and `pending` from the segments that may hold batches which are
// not installed. Only those segments are read. Any other file that the manifest does not name is
// released.
Task<Status> recover_store(StoreContext& context, ReplicaTable& table, SegmentReader& reader,
                           PendingBatches& pending, IndexCopier& index_copier);

}  // namespace epochstore::storage
