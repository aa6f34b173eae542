#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "storage/read/object_range_tombstones.h"

// Which versions a view shows. Reads and aggregation share these rules, and ChunkOverlay.
namespace epochstore::storage {

inline bool is_chunk_update(const Entry& entry) { return updates_chunk(entry.kind); }
inline bool is_key_update(const Entry& entry) { return updates_key(entry.kind); }
inline bool is_object_range_tombstone(const Entry& entry) { return erases_object(entry.kind); }

// Whether `range_tombstone` removes all of `entry`, a version of `key`.
bool is_removed_by(const Entry& entry, const Entry& range_tombstone, std::string_view key);

// Whether the kLostKeys record `loss` applies at `epoch`. A deletion of its object ends it.
bool is_loss_visible(const Entry& loss, const ObjectRangeTombstones& object_versions,
                     EpochNumber epoch);
// Returns the kLostKeys record that makes a key without a visible update lost rather than absent,
// or null.
const Entry* find_key_loss(const KeyVersions& versions,
                           const ObjectRangeTombstones& object_versions, EpochNumber epoch);

// Returns the kPut, kDeleteKey or kLostValue that is visible at `epoch`, or null.
const Entry* find_visible_update(const KeyVersions& versions,
                                 const ObjectRangeTombstones& object_versions, EpochNumber epoch);

// Calls visit(update, erasure) for the key updates in `versions` of at most `epoch`, newest first,
// until it returns false. `erasure` is a record of at most `epoch` that removes `update`, or null.
// `older_update` is visited last, unless it is null.
void visit_key_updates(std::string_view key, std::span<const Entry> versions,
                       const Entry* older_update, const ObjectRangeTombstones& object_versions,
                       EpochNumber epoch,
                       absl::FunctionRef<bool(const Entry&, const Entry*)> visit);

// Keeps `object_versions` current while a scan passes `versions` in sort key order.
void track_object(const KeyVersions& versions, ObjectRangeTombstones& object_versions);

}  // namespace epochstore::storage
