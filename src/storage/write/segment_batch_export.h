#pragma once

#include "storage/api/batch_export.h"
#include "storage/coding/fragment_loader.h"
#include "storage/write/installed_batches.h"
#include "storage/write/pending_batches.h"

namespace epochstore::storage {

// Returns an export that visits each segment once for all selected groups, and keeps the batch
// table of one segment at a time in memory.
std::unique_ptr<BatchExport> make_batch_export(StoreContext& context, SegmentReader& reader,
                                               PendingBatches& pending, InstalledBatches& installed,
                                               ContainerId container, PeerAccess peers);

}  // namespace epochstore::storage
