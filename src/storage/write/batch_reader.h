#pragma once

#include "storage/format/batch_table.h"
#include "storage/segment/segment_reader.h"

// Reads batches back from a finished segment. Damage fails with kCorruption.
namespace epochstore::storage {

// The segment has a batch table. Skips all sections but that of `only_group`, if it is given.
Task<Result<BatchTable>> load_batch_table(StoreContext& context, const Segment& segment,
                                          std::optional<GroupId> only_group = {});

// Returns the elements of `section.batches` at `batch_indexes`, as their clients encoded them.
Task<Result<std::vector<Batch>>> read_stored_batches(StoreContext& context, SegmentReader& reader,
                                                     const Segment& segment, GroupId group,
                                                     const BatchSection& section,
                                                     std::span<const size_t> batch_indexes);

}  // namespace epochstore::storage
