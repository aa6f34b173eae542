#pragma once

#include <functional>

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

struct BatchSource {
  std::shared_ptr<Segment> segment;
  std::shared_ptr<const BatchSection> section;  // Null: it is read from the batch table.
};

// Returns the encodings of a prefix of `keys` that has about `max_bytes` and ends before the first
// key that no source has. Passes a damaged source to `on_damage`, without a section if the damage
// is in its table.
Task<Result<BufferList>> read_batches_by_key(StoreContext& context, SegmentReader& reader,
                                             GroupId group, std::vector<BatchSource> sources,
                                             std::span<const BatchKey> keys, size_t max_bytes,
                                             std::function<void(const BatchSource&)> on_damage);

}  // namespace epochstore::storage
