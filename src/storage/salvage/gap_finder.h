#pragma once

#include "storage/manifest/replica_reader.h"
#include "storage/read/version_cursor.h"
#include "storage/salvage/salvage_stream.h"
#include "storage/write/pending_batches.h"

namespace epochstore::storage {

// Records of these keys and epochs may exist without this copy being able to read them.
struct Gap {
  SortKeyRange keys;
  EpochRange epochs;
  // Below `epochs` if the records can have merged bytes of earlier epochs.
  EpochNumber min_source_epoch = 0;
  bool may_have_range_tombstones = true;
};

// Finds the commits that a replica lacks, and the unreadable parts of its indexes.
class GapFinder {
 public:
  // `source` outlives the finder.
  GapFinder(ReplicaReader& source, const PendingBatches& pending, const SalvageRequest& request);

  bool is_finished() const {
    return missing_commits_.empty() && checked_segment_count_ == segments_.size();
  }
  // Reads at most one index block.
  Task<std::optional<Gap>> run_step();

  const SortKeyRange& get_all_keys() const { return all_keys_; }
  // Once is_finished(): the committed segments with a readable directory, and their damaged blocks.
  const SegmentList& get_segments() const { return segments_; }
  const BlockSet& get_skipped_blocks() const { return skipped_blocks_; }

 private:
  ReplicaReader& source_;
  const SortKeyRange all_keys_;
  std::vector<EpochRange> missing_commits_;  // Those not yet returned, the lowest one last.
  SegmentList segments_;                     // The checked ones come first.
  size_t checked_segment_count_ = 0;
  int checked_block_count_ = 0;  // Of the next segment.
  BlockSet skipped_blocks_;
};

}  // namespace epochstore::storage
