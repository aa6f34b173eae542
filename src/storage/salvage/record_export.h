#pragma once

#include "storage/manifest/replica_reader.h"
#include "storage/write/pending_batches.h"

// A record stream has a replica's readable records as they are stored, by ascending sort key and
// descending order key. Only a key with more versions than fit into memory deviates from the
// latter. Its kGap and kState records come first.
namespace epochstore::storage {

// A record with epoch 0 is a control record, whose rank is one of these.
enum class ControlTag : uint8_t {
  // A Gap, from the record's sort key through the one in its payload. Its region has
  // `min_source_epoch`, `epochs` and `may_have_range_tombstones`, as varints.
  kGap = 0,
  // The payload is the replica's disk::Manifest::Replica, without segments. The sequence is the
  // highest epoch in a segment that may have unmarked merges.
  kState = 1,
  // The sequence is the `min_source_epoch` of the following records' segment, or kMaxEpoch if that
  // is a segment of batches.
  kSourceEpoch = 2,
  // The next record has one fragment per piece, and zeros in those that are unreadable.
  kDamaged = 3,
};

// See SalvageRequest::is_record_stream.
std::unique_ptr<Export> make_record_export(Runtime& runtime, ReplicaReader source,
                                           const PendingBatches& pending,
                                           const SalvageRequest& request);

}  // namespace epochstore::storage
