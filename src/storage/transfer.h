#pragma once

#include "storage/api/transfer_store.h"
#include "storage/coding/entry_converter.h"
#include "storage/manifest/replica_reader.h"
#include "storage/write/pending_batches.h"

namespace epochstore::storage {

// Without a `conversion`, the export has the replica's own fragments, and needs no other member.
struct SlotConversion {
  uint32_t target_slot = 0;
  ViewFinder find_view;
};
std::unique_ptr<Export> make_export(Runtime& runtime, ReplicaReader source, EpochNumber after_epoch,
                                    AccessPattern pattern,
                                    EpochNumber omittable_after_epoch = kMaxEpoch,
                                    std::optional<SlotConversion> conversion = std::nullopt);

// `schedule_aggregation` runs when the replica changes.
std::unique_ptr<Import> make_import(StoreContext& context, ReplicaTable& table,
                                    PendingBatches& pending, ReplicaId id, TransferRange range,
                                    CommitDigests own_commits, Callback<> schedule_aggregation);

}  // namespace epochstore::storage
