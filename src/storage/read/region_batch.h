#pragma once

#include <span>
#include <vector>

#include "storage/read/compressed_records.h"

namespace epochstore::storage {

// The regions of one chunk that are read together. The view assembles the union of their runs with
// one lookup and one overlay, and the batch divides that data among the regions.
class RegionBatch {
 public:
  // The encoded regions outlive the batch.
  RegionBatch(std::span<const RegionRequest> requests, const RegionOptions& options);
  // One region, whose `runs` are not empty.
  explicit RegionBatch(RunList runs);

  // Gives each region the record of `versions` that supplies exactly that region, and returns their
  // count. Has no effect after expand_regions().
  size_t take_matching_records(std::span<const Entry> versions);
  // Computes the runs of the other regions, once. Fails if one does not have its `byte_count`.
  Status expand_regions();
  // The union of those runs. It is empty if all regions have a matching record.
  const RunList& get_runs() const { return members_.size() == 1 ? members_[0].runs : runs_; }

  // Erases writes that cannot overlap a region, where that costs less than expanding their runs.
  void erase_disjoint_writes(std::vector<Entry>& versions) const;
  // Receives each visible part of the union. Returns whether a region takes it as stored.
  bool try_take_part(const VisiblePart& part);
  // For index blocks that the parts point into, and that the caller does not keep.
  void keep_index_blocks(BufferList blocks) { index_blocks_ = std::move(blocks); }
  // For data that is assembled without try_take_part(). Drops the parts taken so far.
  void mark_all_written();
  uint64_t count_taken_bytes() const;

  // Returns one result per region. `data` is that of get_runs(), and is undefined in the taken
  // parts. It is empty if no other write is visible.
  Task<Result<std::vector<RegionData>>> read_results(SegmentReader& reader, BufferPool& pool,
                                                     Buffer data);

 private:
  struct Member {
    RegionRequest request;
    CompressedRecords records;
    RunList runs;
    bool has_matching_record = false;
    bool is_written = false;  // By a part that is not in `records`.
  };

  Buffer extract_data(const Member& member, BufferPool& pool, const Buffer& data) const;

  CellFilter cells_;
  std::vector<Member> members_;
  RunList runs_;
  BufferList index_blocks_;
  bool is_expanded_ = false;
};

}  // namespace epochstore::storage
