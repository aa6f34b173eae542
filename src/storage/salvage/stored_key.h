#pragma once

#include "storage/format/transfer_part.h"
#include "storage/manifest/replica_reader.h"
#include "storage/read/object_range_tombstones.h"

namespace epochstore::storage {

// Whether the `versions` of one key, up to `last_epoch`, include a coded record, and may be copied
// as they are stored. `object_versions` are those of the key's object.
bool can_keep_key_coded(const KeyVersions& versions, const ObjectRangeTombstones& object_versions,
                        EpochNumber last_epoch);

// Adds the `versions` of one key, up to `last_epoch`, to a salvage stream as the member in
// `target_slot` stores them. The key then stays coded, while its changes would be plain data of k
// times the size. `source` has no gap, and can_keep_key_coded() holds.
//
// Adds nothing and returns false unless every record is intact or has k fragments.
Task<bool> add_stored_key(ReplicaReader& source, const KeyVersions& versions,
                          EpochNumber last_epoch, uint32_t target_slot, TransferPartBuilder& part);

}  // namespace epochstore::storage
