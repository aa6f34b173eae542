#pragma once

#include "storage/api/transfer_store.h"
#include "storage/manifest/replica_reader.h"
#include "storage/write/pending_batches.h"

namespace epochstore::storage {

std::unique_ptr<Export> make_export(Runtime& runtime, ReplicaReader source, EpochNumber after_epoch,
                                    AccessPattern pattern,
                                    EpochNumber omittable_after_epoch = kMaxEpoch);

// `schedule_aggregation` runs when the replica changes.
std::unique_ptr<Import> make_import(StoreContext& context, ReplicaTable& table,
                                    PendingBatches& pending, ReplicaId id, TransferRange range,
                                    CommitDigests own_commits, Callback<> schedule_aggregation);

}  // namespace epochstore::storage
