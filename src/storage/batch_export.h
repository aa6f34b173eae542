#pragma once

#include <optional>
#include <vector>

#include "common/task.h"
#include "protocol/data/batch.h"

namespace epochstore::storage {

// Consecutive batches of one rank and session.
struct BatchRange {
  BatchKey first_key;
  uint32_t last_sequence = 0;  // Inclusive, and not below that of `first_key`.

  BatchKey get_last_key() const { return {first_key.rank, first_key.session, last_sequence}; }
};

// The pages of a listing cover every key that is present throughout the listing.
struct BatchRangePage {
  std::vector<BatchRange> ranges;
  std::optional<uint64_t> next_cursor;  // Empty for the last page. The first cursor is 0.
};

// The source of a repair: one replica's pending batches of one epoch, in disk order. One call at a
// time, and none after an error.
class BatchExport {
 public:
  virtual ~BatchExport() = default;

  // Leaves out batches that the target has.
  virtual void exclude_range(const BatchRange& range) = 0;
  // Whether every batch that was pending at the start has been read or excluded.
  virtual bool is_finished() const = 0;
  // Returns the encodings of the next batches, of about `max_bytes`. The work of a call is bounded,
  // so the result can be empty before the end. Fails with kUnavailable if batches were discarded.
  virtual Task<Result<BufferList>> read_part(size_t max_bytes) = 0;
};

}  // namespace epochstore::storage
