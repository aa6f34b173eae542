#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "storage/format/batch_table.h"

// A digest copy repeats each group's slot and digest from the batch table. No scan can recompute
// the digest of packed batches, and without it a salvage cannot assign their records to a commit.
// It is the body of a padding frame directly before the trailer, so earlier releases skip it.
//
// body: per group its id (4), its slot + 1 or 0 (4), the digest's sum (16) and batch count (4)
//       | their checksum, seeded with the segment's id (8)
namespace epochstore::storage {

std::string encode_digest_copy(const BatchTable& table, uint64_t segment_id);
// The sections have only a slot and a digest. Returns nothing if `body` is damaged.
std::optional<BatchTable> decode_digest_copy(std::string_view body, uint64_t segment_id);

}  // namespace epochstore::storage
