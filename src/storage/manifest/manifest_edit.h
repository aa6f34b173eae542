#pragma once

#include "storage/format/storage.pb.h"

// A disk::Manifest is either a snapshot of the installed state or an edit of it. The entries of
// each repeated field apply in order, so MergeFrom() appends an edit to a snapshot or to another
// edit.
namespace epochstore::storage {

// `history` is a snapshot with edits appended. Returns the snapshot of the resulting state.
disk::Manifest apply_manifest_edits(disk::Manifest history);

}  // namespace epochstore::storage
