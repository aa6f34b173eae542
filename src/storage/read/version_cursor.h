#pragma once

#include <algorithm>
#include <set>

#include "storage/format/hole_map.h"
#include "storage/read/entry_merger.h"
#include "storage/segment/segment_reader.h"

namespace epochstore::storage {

// The versions of one sort key, highest order key first.
struct KeyVersions {
  std::string sort_key;
  std::vector<Entry> entries;
  BufferList blocks;           // What `entries` point into.
  bool is_incomplete = false;  // The reader's limit has left out versions, of any order key.
  // If not empty, find_versions() returns only these, even if they are superseded. They ascend.
  std::span<const OrderKey> selected_orders;

  std::string_view get_key() const { return std::string_view(sort_key).substr(kObjectPrefixBytes); }
  std::string_view get_object_prefix() const {
    return std::string_view(sort_key).substr(0, kObjectPrefixBytes);
  }
};

using BlockSet = std::set<std::pair<uint64_t /*segment id*/, int /*block index*/>>;

struct KeyRange {
  std::string prefix;
  std::string start_key;  // Inclusive; not below `prefix`.
  AccessPattern pattern = AccessPattern::kLookup;
  const BlockSet* skipped_blocks = nullptr;  // Unreadable ones; only with kLookup.
};

// Inclusive.
struct EpochRange {
  EpochNumber first = 0;
  EpochNumber last = ~EpochNumber{0};

  bool contains(EpochNumber epoch) const { return epoch >= first && epoch <= last; }
  bool overlaps(const Segment& segment) const {
    return segment.info.min_epoch() <= last && segment.get_max_epoch() >= first;
  }
};

// Returns those of a key's `versions` that are in `epochs`.
inline std::span<const Entry> select_epochs(std::span<const Entry> versions, EpochRange epochs) {
  const auto is_later = [&](const Entry& entry) { return entry.order.epoch > epochs.last; };
  const auto is_not_earlier = [&](const Entry& entry) { return entry.order.epoch >= epochs.first; };
  const auto begin = std::partition_point(versions.begin(), versions.end(), is_later);
  return {begin, std::partition_point(begin, versions.end(), is_not_earlier)};
}

// Every reader of installed entries applies this filter.
inline bool is_selected(std::string_view sort_key, const Entry& entry, const Segment& segment,
                        EpochRange epochs) {
  for (const disk::SegmentInfo::EpochLimit& limit : segment.info.epoch_limits()) {
    if (entry.order.epoch > limit.last_epoch() &&
        sort_key.starts_with(make_group_prefix(GroupId(limit.group())))) {
      return false;
    }
  }
  return epochs.contains(entry.order.epoch) &&
         (segment.info.holes().empty() || !is_payload_in_hole(segment.info, entry));
}

// Whether `entry` is hidden in every view by `newer`, a version of the same key: one rank has
// repeated a put or a write in one epoch, and any range tombstone that removes `newer` removes
// both. Readers skip such entries, so that a key's memory does not grow with the repetitions. A
// tombstone does not count, since aggregation must see what it hides.
inline bool is_superseded_by(const Entry& entry, const Entry& newer) {
  return entry.order.rank == newer.order.rank && entry.order.epoch == newer.order.epoch &&
         entry.order.sequence < newer.order.sequence && entry.kind == newer.kind &&
         (entry.kind == RecordKind::kPut || entry.kind == RecordKind::kWrite) &&
         entry.region == newer.region;
}

inline KeyRange make_group_scan(GroupId group, AccessPattern pattern) {
  return {make_group_prefix(group), make_group_prefix(group), pattern};
}

// Merges the indexes of several segments in sort key order, holding few blocks of each. If the
// memory budget has no room for a block of each, it holds *parts* of blocks and no directories, and
// loads a block once for each part.
class VersionCursor {
 public:
  // Skips versions outside `epochs`. The caller keeps `segments` alive.
  VersionCursor(SegmentReader& reader, const SegmentList& segments, KeyRange range,
                EpochRange epochs = {});

  // The memory that a cursor takes even if the budget has no room for it.
  static size_t estimate_min_bytes(size_t segment_count);

  // Replaces `versions` with the next key's. Returns false after the last key. If the key has
  // more than `max_count`, the next calls return the rest, and the last of them can have none.
  Task<Result<bool>> read_next(KeyVersions& versions, size_t max_count = SIZE_MAX);

 private:
  struct Source {
    const Segment* segment = nullptr;
    std::shared_ptr<const IndexDirectory> directory;
    int next_block_index = 0;
    bool has_next_block = true;
    uint32_t next_restart_index = 0;  // Nonzero while the block has further parts in the range.
    IndexDirectory::Block block_location;  // Without its key and filter.
    Buffer block;
    BufferList prefetched_blocks;  // In reverse order.
    BlockDecoder decoder;
  };

  // Returns whether the segment can have a key in the range.
  bool select_first_block(Source& source) const;
  Task<Status> read_ahead(Source& source);
  Task<Status> read_all_ahead();
  Task<Status> load_directory(Source& source);
  Task<Status> load_next_block(Source& source);
  Task<Status> load_next_part(Source& source);
  Task<Status> open_source(Source& source);
  // Opens the sources from `next_index` on, which concurrent calls share.
  Task<Status> open_remaining_sources(size_t& next_index, size_t end_index);
  Task<Status> open_sources();
  // Moves to the next entry in the range. Returns false if there is none.
  Task<Result<bool>> advance_source(Source& source);
  bool is_in_range(std::string_view key) const { return key.starts_with(range_.prefix); }

  SegmentReader& reader_;
  const KeyRange range_;
  const EpochRange epochs_;
  std::vector<Source> sources_;
  std::optional<size_t> part_bytes_;  // Empty if it holds whole blocks.
  SegmentCache::Reservation reservation_ = reader_.make_reservation();
  bool is_open_ = false;
  bool is_within_key_ = false;
  std::vector<Source*> merged_sources_;  // Those with entries in the range, by decoder index.
  EntryMerger merger_;
};

// Orders the versions of one key as KeyVersions requires.
void sort_versions(std::span<Entry> entries);

}  // namespace epochstore::storage
