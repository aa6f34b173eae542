#pragma once

#include <optional>
#include <span>

#include "storage/version_cursor.h"

// Which versions a view shows. Reads and aggregation share these rules.
namespace epochstore::storage {

inline bool is_chunk_update(const Entry& entry) {
  return entry.kind == RecordKind::kWrite || entry.kind == RecordKind::kPunch;
}
inline bool is_key_update(const Entry& entry) {
  return entry.kind == RecordKind::kPut || entry.kind == RecordKind::kDeleteKey;
}
inline bool is_object_eraser(const Entry& entry) { return erases_object(entry.kind); }

// Regions were validated when they were written, and are checksummed since.
RunList get_runs(const Entry& entry);

// Whether `eraser` removes any part of `entry`, a version of `key`.
bool is_affected_by(const Entry& entry, const Entry& eraser, std::string_view key);

// In the functions below, `object_versions` are the versions of the object's empty key, which
// include its erasing records.

// Returns the kPut or kDeleteKey that is visible at `epoch`, or null.
const Entry* find_visible_update(const KeyVersions& versions, const KeyVersions& object_versions,
                                 EpochNumber epoch);

struct VisiblePart {
  const Entry* entry = nullptr;  // A kWrite or a kPunch.
  RunList entry_runs;            // Its whole region.
  RunList runs;                  // The part that is visible.
};

// Returns the disjoint parts of `runs` that each version supplies at `epoch`, newest first.
std::vector<VisiblePart> find_visible_parts(const KeyVersions& versions,
                                            const KeyVersions& object_versions, EpochNumber epoch,
                                            const RunList& runs);
// A run that contains every version of the chunk.
RunList get_enclosing_runs(const KeyVersions& versions);

// The runs that the kWrite `parts` supply.
RunList unite_written_runs(std::span<const VisiblePart> parts);
// Keeps `object_versions` current while a scan passes `versions` in sort key order.
void track_object(const KeyVersions& versions, KeyVersions& object_versions);

// Reads the visible bytes of the kWrite `parts` into `output`, which holds the data of
// `output_runs`.
Task<Status> read_parts(SegmentReader& reader, std::span<const VisiblePart> parts,
                        const RunList& output_runs, char* output, AccessPattern pattern);

}  // namespace epochstore::storage
