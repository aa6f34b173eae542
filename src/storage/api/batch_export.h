#pragma once

#include <bitset>
#include <optional>
#include <span>
#include <vector>

#include "common/task.h"
#include "protocol/coding/erasure_code.h"
#include "protocol/data/batch.h"
#include "protocol/rpc/link_scheduler.h"

namespace epochstore::storage {

using SlotSet = std::bitset<kMaxFragmentCount>;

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

// One group's batches of one epoch, or one of `share_count` disjoint shares of them. Shares depend
// only on the batch keys, so that several sources can each send one.
struct BatchSelection {
  EpochNumber epoch = 0;
  GroupId group;
  uint32_t share_index = 0;
  uint32_t share_count = 1;
  // The target's, in a coded group. Without it, the batches have the source's own fragments.
  std::optional<uint32_t> slot;

  bool is_in_share(const BatchKey& key) const {
    return (uint64_t{key.rank} + key.sequence) % share_count == share_index;
  }
};

struct BatchTotals {
  uint64_t batch_count = 0;
  uint64_t estimated_bytes = 0;
};

// Too few fragments of a selected batch were found. It is lost if `silent_slots` is empty.
struct FragmentShortage {
  EpochNumber epoch = 0;
  GroupId group;
  SlotSet silent_slots;  // Those in which a member did not answer.
};

// The source of a batch stream: batches of one container, pending or installed, by ascending epoch
// and in disk order. One call at a time, and none after an error.
class BatchExport {
 public:
  virtual ~BatchExport() = default;

  // Precedes the first read_part(). Calls for the same epoch and group add up their ranges.
  virtual void select_batches(const BatchSelection& selection,
                              std::span<const BatchRange> excluded_ranges) = 0;
  // Of its later fetches of fragments.
  virtual void set_traffic_class(TrafficClass traffic_class) = 0;
  virtual bool is_finished() const = 0;
  virtual uint64_t count_released_bytes() const = 0;  // See Export.
  // Returns the encodings of the next batches, of about `max_bytes`. The work of a call is bounded,
  // so the result can be empty before the end. The first call makes the selected batches durable,
  // and keeps their segments alive until they are read.
  virtual Task<Result<BufferList>> read_part(size_t max_bytes) = 0;
  // Returns the shortages since the last call. Each has ended its selection, but no other.
  virtual std::vector<FragmentShortage> take_shortages() = 0;
};

}  // namespace epochstore::storage
