#pragma once

#include "storage/format/batch_indexing.h"
#include "storage/segment/segment.h"

// Reads a segment of batches at a restart, when it may be torn or damaged.
namespace epochstore::storage {

inline constexpr size_t kScanWindowBytes = size_t{4} << 20;

struct ScanResult {
  // Both cover only the verbatim batches.
  IndexBuilder index;
  BatchTable table;
  uint64_t end_offset = 0;  // Of the last valid batch or frame.
  std::optional<Trailer> trailer;
};

// Reads the segment up to its trailer, or to the first invalid batch or frame.
Task<Result<ScanResult>> scan_segment(StoreContext& context, std::shared_ptr<Segment> segment);

// Returns what decode_digest_copy() does, or nothing if `info` describes no copy.
Task<Result<std::optional<BatchTable>>> load_digest_copy(StoreContext& context,
                                                         const Segment& segment,
                                                         const disk::SegmentInfo& info);

// Searches for the trailer after the invalid element at `offset`. The result proves that the batch
// table or the digest copy is intact, but not that any batch is.
Task<Result<std::optional<Trailer>>> search_trailer(StoreContext& context, const Segment& segment,
                                                    uint64_t offset);

}  // namespace epochstore::storage
