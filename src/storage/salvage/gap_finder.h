#pragma once

#include "storage/api/transfer_store.h"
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
};

// Finds the commits that a replica lacks, and the parts of its indexes that are unreadable in both
// the segment and its index copy.
class GapFinder {
 public:
  // `source` outlives the finder.
  GapFinder(ReplicaReader& source, const PendingBatches& pending, const SalvageRequest& request);

  bool is_finished() const {
    return missing_commits_.empty() && checked_segment_count_ == segments_.size();
  }
  // Reads at most one index block, and its copy.
  Task<std::optional<Gap>> run_step();

  // Once is_finished(): the committed segments and the index copies that replace parts of them.
  // Without the skipped blocks, they have each readable entry once.
  const SegmentList& get_segments() const { return segments_; }
  const BlockSet& get_skipped_blocks() const { return skipped_blocks_; }

 private:
  // Returns null if the copy's header is unreadable, or if `segment` is a copy.
  Task<std::shared_ptr<Segment>> open_index_copy(const Segment& segment);
  // Selects that block of the current segment's index copy, and returns true, if it is readable.
  Task<bool> use_copied_block(int block_index);

  ReplicaReader& source_;
  const SortKeyRange all_keys_;
  std::vector<EpochRange> missing_commits_;  // Those not yet returned, the lowest one last.
  SegmentList segments_;                     // The checked ones come first.
  size_t checked_segment_count_ = 0;
  int checked_block_count_ = 0;          // Of the next segment.
  std::shared_ptr<Segment> index_copy_;  // Of the next segment, once one of its blocks is used.
  SegmentList replaced_segments_;        // They keep the files of their index copies.
  BlockSet skipped_blocks_;
};

}  // namespace epochstore::storage
