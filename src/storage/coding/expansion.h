#pragma once

#include "storage/coding/remote_part.h"
#include "storage/read/chunk_overlay.h"

// A member cannot trim a fragment. Instead it *expands* a record that is mostly overwritten: it
// stores the live bytes as an ordinary record, and drops its fragment. That needs no coordination,
// because any k members either include an expanded one or have k fragments.
namespace epochstore::storage {

// Estimates the payload of an ordinary record with `decoded_bytes` of the data of a coded `entry`.
uint64_t estimate_expanded_bytes(const Entry& entry, uint64_t decoded_bytes);

// Returns an ordinary entry that replaces the coded `entry`, with the data of `parts`. They are
// visible at `scope.epoch` and not empty; for a value, they are all of it. The result has an inline
// payload of any size and no checksums, and points into what the call adds to `buffers`.
Task<Result<Entry>> expand_entry(SegmentReader& reader, CodedScope scope, Entry entry,
                                 std::span<const VisiblePart> parts, AccessPattern pattern,
                                 BufferList& buffers);

}  // namespace epochstore::storage
