#pragma once

#include <functional>

#include "storage/write/batch_range_set.h"
#include "storage/write/batch_reader.h"

namespace epochstore::storage {

// One group's batches in one durable segment.
struct BatchSource {
  std::shared_ptr<Segment> segment;
  std::shared_ptr<const BatchSection> section;  // Null: it is read from the batch table.
};

// Visits each segment once, so a repair reads in proportion to the epoch. It holds the batch table
// of one segment at a time.
class PendingExport final : public BatchExport {
 public:
  struct Handlers {
    // Returns the source with the lowest segment id above the argument.
    std::function<std::optional<BatchSource>(uint64_t)> find_next_source;
    // The source has no section if the damage is in its batch table.
    std::function<void(const BatchSource&)> on_damage;
  };

  PendingExport(StoreContext& context, SegmentReader& reader, GroupId group, BatchRangeSet keys,
                Handlers handlers)
      : context_(context),
        reader_(reader),
        group_(group),
        remaining_keys_(std::move(keys)),
        handlers_(std::move(handlers)) {}

  void exclude_range(const BatchRange& range) override { remaining_keys_.erase_range(range); }
  bool is_finished() const override { return remaining_keys_.is_empty(); }
  Task<Result<BufferList>> read_part(size_t max_bytes) override;

 private:
  Task<Status> open_next_source();
  // Takes remaining batches of `source_` until `memory_bytes` reaches `max_bytes`.
  std::vector<size_t> take_batch_indexes(size_t max_bytes, size_t& memory_bytes);

  StoreContext& context_;
  SegmentReader& reader_;
  const GroupId group_;
  BatchRangeSet remaining_keys_;
  const Handlers handlers_;
  BatchSource source_;
  size_t next_batch_index_ = 0;  // In `source_.section`.
};

}  // namespace epochstore::storage
