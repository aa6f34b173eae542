#pragma once

#include "storage/format/batch_table.h"
#include "storage/segment/segment_reader.h"

// Reads batches back from a finished segment. Damage fails with kCorruption.
namespace epochstore::storage {

// One group's batches in one durable segment.
struct BatchSource {
  std::shared_ptr<Segment> segment;
  std::shared_ptr<const BatchSection> section;  // Null: it is read from the batch table.
};

SegmentList list_segments(std::span<const BatchSource> sources);

// The segment has a batch table. `only_groups` is as for decode_batch_table().
Task<Result<BatchTable>> load_batch_table(StoreContext& context, const Segment& segment,
                                          std::span<const GroupId> only_groups = {});

// Returns the elements of `section.batches` at `batch_indexes`, as their clients encoded them.
Task<Result<std::vector<Batch>>> read_stored_batches(StoreContext& context, SegmentReader& reader,
                                                     const Segment& segment, GroupId group,
                                                     const BatchSection& section,
                                                     std::span<const size_t> batch_indexes);

}  // namespace epochstore::storage
