#pragma once

#include "protocol/data/batch.h"
#include "storage/coding/fragment_loader.h"

namespace epochstore::storage {

// About the size of the result of convert_batch().
size_t estimate_converted_bytes(const Batch& batch, uint32_t slot);
// Returns the encoding of `batch` for `slot`. It was read from `segment`. Fails like
// RecordLoad::load_fragment(), and then sets `silent_slots` to those of a record that failed.
Task<Result<Buffer>> convert_batch(PeerAccess peers, const Segment& segment, const Batch& batch,
                                   uint32_t slot, SlotSet& silent_slots);

}  // namespace epochstore::storage
