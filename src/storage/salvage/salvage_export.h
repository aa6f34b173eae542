#pragma once

#include "storage/api/transfer_store.h"
#include "storage/manifest/replica_reader.h"
#include "storage/write/pending_batches.h"

namespace epochstore::storage {

// See TransferStore::open_salvage_export().
std::unique_ptr<Export> make_salvage_export(Runtime& runtime, ReplicaReader source,
                                            const PendingBatches& pending,
                                            const SalvageRequest& request);

}  // namespace epochstore::storage
