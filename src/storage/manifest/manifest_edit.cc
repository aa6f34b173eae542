#include "storage/manifest/manifest_edit.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <vector>

namespace epochstore::storage {
namespace {

using SegmentIdSet = boost::unordered_flat_set<uint64_t>;

struct ReplicaHistory {
  disk::Manifest::Replica* last_entry = nullptr;
  std::vector<uint64_t> added_segments;
  SegmentIdSet removed_segments;
};

// Returns the segments that the replicas use.
SegmentIdSet apply_replica_edits(disk::Manifest& history, disk::Manifest& snapshot) {
  std::map<std::pair<uint64_t, uint32_t>, ReplicaHistory> replicas;
  for (disk::Manifest::Replica& entry : *history.mutable_replicas()) {
    ReplicaHistory& replica = replicas[{entry.container(), entry.group()}];
    if (entry.is_cleared()) replica = {};
    replica.last_entry = &entry;
    replica.added_segments.insert(replica.added_segments.end(), entry.segments().begin(),
                                  entry.segments().end());
    replica.removed_segments.insert(entry.removed_segments().begin(),
                                    entry.removed_segments().end());
  }
  SegmentIdSet used_segments;
  for (const auto& [id, replica] : replicas) {
    if (replica.last_entry->is_dropped()) continue;
    disk::Manifest::Replica& entry = *snapshot.add_replicas() = std::move(*replica.last_entry);
    entry.clear_is_cleared();
    entry.clear_segments();
    entry.clear_removed_segments();
    for (const uint64_t segment_id : replica.added_segments) {
      if (replica.removed_segments.contains(segment_id)) continue;
      entry.add_segments(segment_id);
      used_segments.insert(segment_id);
    }
  }
  return used_segments;
}

}  // namespace

disk::Manifest apply_manifest_edits(disk::Manifest history) {
  disk::Manifest snapshot;
  snapshot.set_next_segment_id(history.next_segment_id());
  *snapshot.mutable_released_segments() = history.released_segments();
  const SegmentIdSet used_segments = apply_replica_edits(history, snapshot);

  std::map<uint64_t, disk::Manifest::Segment*> segments;
  for (auto& segment : *history.mutable_segments()) segments[segment.info().id()] = &segment;
  const SegmentIdSet decided_segments(history.decided_segments().begin(),
                                      history.decided_segments().end());
  for (const auto& [id, segment] : segments) {
    if (decided_segments.contains(id)) segment->clear_has_pending_batches();
    if (segment->has_pending_batches() || used_segments.contains(id)) {
      *snapshot.add_segments() = std::move(*segment);
    }
  }

  std::map<std::string, disk::Manifest::Metadata*> metadata;
  for (auto& entry : *history.mutable_metadata()) metadata[entry.key()] = &entry;
  for (const auto& [key, entry] : metadata) {
    if (!entry->value().empty()) *snapshot.add_metadata() = std::move(*entry);
  }
  return snapshot;
}

}  // namespace epochstore::storage
