#pragma once

#include <span>

#include "common/buffer_pool.h"
#include "storage/format/batch_key_set.h"
#include "storage/format/batch_table.h"
#include "storage/format/index_builder.h"

// Builds the index and the batch table of a segment of batches.
namespace epochstore::storage {

// Adds a verbatim batch that is at `offset` in the segment.
void index_batch(const NumberedBatch& batch, uint64_t offset, IndexBuilder& index,
                 BatchTable& table);

// Adds `batches`, which belong to one group, as packed. Returns the payloads that are not inline,
// to be stored at `offset`. Those of one chunk are adjacent. The result has the block offset of
// `offset`, so that it can be written without a copy.
Buffer pack_batches(std::span<const NumberedBatch> batches, uint64_t offset, IndexBuilder& index,
                    BatchTable& table, BufferPool& pool);

struct Trailer {
  disk::SegmentInfo info;
  BatchTable table;
};

// Returns the index, the table and `info`, which it completes, to be stored at `offset`. Only this
// call makes the table's `entry_positions` valid.
std::string encode_trailer(uint64_t offset, IndexEncoder& index, BatchTable& table,
                           disk::SegmentInfo& info);
// Fails unless the trailer has the id, container and epoch of `expected`.
std::optional<Trailer> decode_trailer(std::string_view encoded, const disk::SegmentInfo& expected);

}  // namespace epochstore::storage
