#pragma once

#include <absl/functional/function_ref.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>
#include <span>

#include "storage/read/object_range_tombstones.h"
#include "storage/read/unclaimed_bytes.h"

// Which versions a view shows. Reads and aggregation share these rules.
namespace epochstore::storage {

inline bool is_chunk_update(const Entry& entry) { return updates_chunk(entry.kind); }
inline bool is_key_update(const Entry& entry) { return updates_key(entry.kind); }
inline bool is_object_range_tombstone(const Entry& entry) { return erases_object(entry.kind); }

// Regions were validated when they were written, and are checksummed since.
RunList get_runs(const Entry& entry);

// Whether `range_tombstone` removes any part of `entry`, a version of `key`.
bool is_affected_by(const Entry& entry, const Entry& range_tombstone, std::string_view key);

// Whether the kLostKeys record `loss` applies at `epoch`. A deletion of its object ends it.
bool is_loss_visible(const Entry& loss, const ObjectRangeTombstones& object_versions,
                     EpochNumber epoch);
// Returns the kLostKeys record that makes a key without a visible update lost rather than absent,
// or null.
const Entry* find_key_loss(const KeyVersions& versions,
                           const ObjectRangeTombstones& object_versions, EpochNumber epoch);

// Returns the kPut, kDeleteKey or kLostValue that is visible at `epoch`, or null.
const Entry* find_visible_update(const KeyVersions& versions,
                                 const ObjectRangeTombstones& object_versions, EpochNumber epoch);

struct VisiblePart {
  const Entry* entry = nullptr;  // A kWrite, kPunch or kLostRegion.
  RunList entry_runs;            // Its whole region, unless `is_clipped`.
  RunList runs;                  // The part that is visible.
  // Whether `entry_runs` omits runs outside the overlaid range, and the bytes omitted before them.
  bool is_clipped = false;
  uint32_t payload_offset = 0;

  bool is_whole() const { return !is_clipped && runs == entry_runs; }
};

// Finds the disjoint parts of `runs` that each version of a chunk supplies at `epoch`.
class ChunkOverlay {
 public:
  // The part is valid during the call only.
  using PartVisitor = absl::FunctionRef<void(const VisiblePart&)>;

  // `runs` is not empty.
  ChunkOverlay(const ObjectRangeTombstones& object_versions, EpochNumber epoch, const RunList& runs)
      : object_versions_(object_versions),
        epoch_(epoch),
        range_{runs.front().offset, runs.back().get_end() - runs.front().offset},
        unclaimed_(runs) {}

  // `versions` are older than those added before, and outlive the overlay.
  void add_versions(std::string_view key, std::span<const Entry> versions, PartVisitor visit);
  void add_versions(const KeyVersions& versions, PartVisitor visit) {
    add_versions(versions.get_key(), versions.entries, visit);
  }
  // Whether no older version can be visible.
  bool is_complete() const { return unclaimed_.is_empty(); }
  // After all versions: whether a kLostKeys record covers a byte that none of them supplies.
  bool claim_lost_bytes(std::string_view key);

 private:
  // Sets `part_` to the entry and its runs. Returns false if its region is malformed.
  bool decode_entry(const Entry& entry);
  // Returns what is left of `part_.entry_runs`, or nothing if no kTruncate or kPunchBox applies.
  std::optional<RunList> apply_truncations(std::string_view key) const;

  const ObjectRangeTombstones& object_versions_;
  const EpochNumber epoch_;
  const Run range_;
  UnclaimedBytes unclaimed_;
  // A checkpoint repeats the regions of the one before, which then need no expansion.
  boost::unordered_flat_set<std::string_view, std::hash<std::string_view>> claimed_regions_;
  VisiblePart part_;  // Reused, so that a version costs no allocation.
};

// Returns the parts of a ChunkOverlay, newest first.
std::vector<VisiblePart> find_visible_parts(const KeyVersions& versions,
                                            const ObjectRangeTombstones& object_versions,
                                            EpochNumber epoch, const RunList& runs);
// A run that contains every version of the chunk.
RunList get_enclosing_runs(std::span<const Entry> versions);

// The runs that the kWrite `parts` supply.
RunList unite_written_runs(std::span<const VisiblePart> parts);
// The layout with which to compress the `runs` that are assembled from `parts`. Servers know
// neither an array's element type nor whether its compression is off, so it is that of a compressed
// part.
std::optional<ElementLayout> find_layout(std::span<const VisiblePart> parts, const RunList& runs);
// Keeps `object_versions` current while a scan passes `versions` in sort key order.
void track_object(const KeyVersions& versions, ObjectRangeTombstones& object_versions);

}  // namespace epochstore::storage
