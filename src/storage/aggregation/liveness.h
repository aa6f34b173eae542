#pragma once

#include <map>
#include <set>

#include "storage/aggregation/chunk_liveness.h"
#include "storage/read/visibility.h"
#include "storage/read/windowed_cursor.h"

namespace epochstore::storage {

// A view hides `fraction` of the data that the previous view shows of a key.
struct Overwrite {
  int view_index = 0;
  double fraction = 1;
};

struct LiveKey {
  std::string sort_key;
  // The entries are valid until the scan's next result.
  std::vector<LiveVersion> versions;
  std::vector<const Entry*> dead_tombstones;  // Those that hide nothing.
  std::vector<Overwrite> overwrites;          // By ascending view.
  // The live chunk updates may be merged: no erasing record could treat them differently.
  bool can_merge = false;
};

// Whether a compaction merges `version` with the other such versions of its key and view. Larger
// records gain little from a merge, in index size or in disk reads.
inline bool is_mergeable(const LiveKey& key, const LiveVersion& version) {
  constexpr uint64_t kMaxMergedRecordBytes = uint64_t{64} << 10;
  return key.can_merge && version.entry->kind == RecordKind::kWrite && version.view_index >= 0 &&
         !version.has_hidden_bytes && !version.entry->is_coded() &&
         version.decoded_bytes <= kMaxMergedRecordBytes;
}

// Remembers, by hash, lists of regions that do not overlap. Each checkpoint repeats a chunk's list,
// so an analysis rarely has to expand it.
class DisjointRegionCache {
 public:
  explicit DisjointRegionCache(size_t slot_count) : slot_count_(std::max<size_t>(slot_count, 1)) {}

  // Whether the first `write_count` of `versions`, which are the writes of one epoch, are disjoint.
  Task<bool> are_disjoint(const KeyVersions& versions, size_t write_count, WorkSlicer& slicer);

 private:
  const size_t slot_count_;
  std::vector<uint64_t> hashes_;  // Direct-mapped; allocated at the first use.
};

// Scans one replica and decides which versions the preserved views need.
//
// A version that is hidden in the first view at or after its epoch is hidden in every later one. A
// tombstone is kept while it is the newest record of that view above data that physically exists
// and that no tombstone of an earlier view hides. So the result stays right if only some of the
// dead records are removed.
class LivenessScan {
 public:
  // `views` ascend; versions above the last are left alone. Unless `views` is empty,
  // `segments` are all of the replica's. A hash collision in `region_cache` keeps hidden bytes,
  // so a scan that merges records must not pass one.
  LivenessScan(SegmentReader& reader, WorkSlicer& slicer, const SegmentList& segments,
               GroupId group, std::vector<EpochNumber> views,
               DisjointRegionCache* region_cache = nullptr);

  // Lets the results trim coded writes, which only expand_entry() can do. It precedes read_next().
  void allow_expansion() { may_expand_ = true; }
  // Replaces `key` with the next result, which may have no versions. An object's erasing records
  // follow its other keys, and a chunk with many versions has several results. Returns false at the
  // end.
  Task<Result<bool>> read_next(LiveKey& key);

  bool has_live_tombstones() const { return has_live_tombstones_; }
  uint64_t get_entry_count() const { return entry_count_; }
  // Per segment id, the highest epoch of a tombstone that is dead because it hides nothing.
  const std::map<uint64_t, EpochNumber>& get_tombstone_epochs() const { return tombstone_epochs_; }
  // Per view, the payload bytes visible in it and in no later one.
  const std::vector<uint64_t>& get_held_bytes() const { return held_bytes_; }

 private:
  int get_view_index(EpochNumber epoch) const;
  size_t count_entries_per_replacement() const;
  void evaluate_replacements(size_t entry_count, LiveKey& key);
  Task<> evaluate_history(LiveKey& key);
  const Entry* evaluate_value(int view_index, std::span<const Entry> new_entries,
                              const Entry* previous_value, LiveKey& key);
  bool claim_version(LiveVersion& version);
  void keep_range_tombstone(const Entry& range_tombstone);
  void keep_or_drop_tombstone(LiveVersion version, bool is_needed, LiveKey& key);
  bool is_live_loss(const Entry& range_tombstone) const;
  void finish_object(LiveKey& key);

  WorkSlicer& slicer_;
  WindowedCursor cursor_;
  const std::vector<EpochNumber> views_;
  DisjointRegionCache* const region_cache_;
  bool may_expand_ = false;
  KeyVersions versions_;
  bool has_unevaluated_key_ = false;
  // The versions that lie in several windows of the current chunk, and are already in a result.
  std::set<std::tuple<OrderKey, const Segment*, uint64_t /*payload offset*/, std::string>>
      kept_wide_versions_;
  ObjectRangeTombstones object_versions_;
  ObjectRangeTombstones finished_object_versions_;  // What the last result can point into.
  // The object has a kLostKeys record, so each tombstone may turn lost data into absent data.
  bool has_lost_keys_ = false;
  std::vector<bool> is_range_tombstone_needed_;  // Parallel to the entries of `object_versions_`.
  bool has_live_tombstones_ = false;
  uint64_t entry_count_ = 0;
  std::map<uint64_t, EpochNumber> tombstone_epochs_;
  std::vector<uint64_t> held_bytes_;
};

}  // namespace epochstore::storage
