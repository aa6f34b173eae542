#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>

#include "runtime/work_slicer.h"
#include "storage/read/byte_set.h"
#include "storage/read/list_position_cache.h"
#include "storage/read/object_range_tombstones.h"

namespace epochstore::storage {

// The WorkSlicer cost of handling one run, or one word of a bitmap.
inline constexpr uint64_t kRunWorkCost = 16;

// The bytes that one record decides in a view. A record with many runs has several parts.
struct VisiblePart {
  const Entry* entry = nullptr;  // A chunk update or a range tombstone.
  RunList entry_runs;            // Its whole region, unless `is_clipped`.
  RunList runs;                  // The part that is visible.
  // Whether `entry_runs` is a slice of the region, and the region's bytes before that slice.
  bool is_clipped = false;
  uint32_t payload_offset = 0;

  bool is_whole() const { return !is_clipped && runs == entry_runs; }
};

// Finds the record that decides each byte of a chunk at `epoch`. It passes the versions and the
// object's range tombstones once, newest first, and each claims the bytes that are still unclaimed.
// A region of a few bytes can have millions of runs, so the work is divided into bounded steps.
class ChunkOverlay {
 public:
  // `runs` is not empty. The other arguments outlive the overlay.
  ChunkOverlay(std::string_view sort_key, const ObjectRangeTombstones& object_versions,
               EpochNumber epoch, const RunList& runs, ListPositionCache* positions = nullptr);

  // `versions` are older than those added before, and outlive their parts. The steps end with the
  // last of them, or else with the range tombstones of `first_epoch`.
  void add_versions(std::span<const Entry> versions,
                    std::optional<EpochNumber> first_epoch = std::nullopt);
  // Lets kLostKeys records claim and erase nothing. It precedes the first step.
  void ignore_losses() { ignores_losses_ = true; }
  // Returns the next part, which can be empty and is valid until the next call, or null at the end.
  // The parts are disjoint, and those of one record are consecutive and ascend.
  const VisiblePart* run_step();
  // The WorkSlicer cost of the last step.
  uint64_t get_step_cost() const { return step_cost_; }
  // If the last step found bytes that the record's own rank erased, the records that can have.
  std::span<const Entry* const> get_applied_sender_erasures() const;
  // Whether no older version can be visible.
  bool is_complete() const { return unclaimed_.is_empty(); }

 private:
  using RegionSet = boost::unordered_flat_set<std::string_view, std::hash<std::string_view>>;

  std::string_view get_key() const { return sort_key_.substr(kObjectPrefixBytes); }
  uint32_t get_end() const { return unclaimed_.get_range().get_end(); }
  bool is_applicable(const Entry& erasure) const;
  // Returns false at the end.
  bool begin_next_record();
  void begin_erasure(const Entry& erasure);
  void begin_update(const Entry& update);
  void update_sender_erasures(const OrderKey& order);
  void decode_slice();
  // Sets `kept_runs_` to what the sender's erasures leave of the slice from `offset_`, and returns
  // the offset at which it stopped.
  uint32_t select_kept_runs();

  const std::string_view sort_key_;
  const ObjectRangeTombstones& object_versions_;
  const EpochNumber epoch_;
  ListPositionCache* const positions_;
  ByteSet unclaimed_;
  bool ignores_losses_ = false;

  // The records that have not begun.
  std::span<const Entry> versions_;
  std::span<const Entry* const> boxes_;
  std::span<const Entry* const> erasures_;
  std::optional<EpochNumber> first_epoch_;

  // Records that repeat what a newer one claimed need no expansion.
  RegionSet claimed_regions_;
  RegionSet claimed_boxes_;
  EntryPointers claimed_erasures_;

  // The range tombstones of the last update's epoch and rank: those that precede the update, and
  // those that erase it in part, with the regions that they keep. Consecutive truncations of one
  // chunk grid share a region.
  std::optional<OrderKey> sender_order_;
  std::span<const Entry> earlier_sender_tombstones_;
  EntryPointers sender_erasures_;
  std::vector<std::string> sender_kept_regions_;
  std::string last_sender_truncation_;  // That of the last region, or empty.

  // The current record.
  std::string tombstone_region_;
  std::optional<RegionCursor> cursor_;
  bool is_erasure_ = false;  // It claims the bytes outside the cursor's region.
  uint32_t offset_;          // Where the next step starts.
  uint32_t slice_end_ = 0;
  bool has_erased_bytes_ = false;
  uint64_t step_cost_ = 0;
  // Reused, so that a version costs no allocation.
  VisiblePart part_;
  RunList kept_runs_;
};

// Whether a kLostKeys record that is visible at `epoch` covers any of `unsupplied_bytes`, the bytes
// for which an overlay found no chunk update.
Task<bool> has_lost_bytes(std::string_view sort_key, const ObjectRangeTombstones& object_versions,
                          EpochNumber epoch, ByteSet& unsupplied_bytes, WorkSlicer& slicer);

// A run that contains every version of the chunk.
RunList get_enclosing_runs(std::span<const Entry> versions);
// `pieces` are disjoint, and in any order.
RunList unite_runs(std::vector<Run> pieces);
RunList unite_part_runs(std::span<const VisiblePart> parts);
// The layout with which to compress the `runs` that are assembled from `compressed_write` and other
// records. Servers know neither an array's element type nor whether its compression is off.
ElementLayout choose_layout(const Entry& compressed_write, const RunList& runs);
// The `row_bytes` of that layout, from the region of the write.
uint32_t choose_row_bytes(std::string_view written_region, const RunList& runs);

}  // namespace epochstore::storage
