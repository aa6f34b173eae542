#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/work_slicer.h"
#include "storage/coding/expansion.h"
#include "storage/read/chunk_overlay.h"

namespace epochstore::storage {

// A version, or the part of it, that must be kept.
struct LiveVersion {
  const Entry* entry = nullptr;
  // Versions with equal indexes first appear in the same preserved view; -1 above the last view.
  int view_index = 0;
  // The data that is kept. If `has_hidden_bytes`, it includes some that no view needs.
  uint32_t decoded_bytes = 0;
  bool has_hidden_bytes = false;
  std::string region;  // The encoded part of a chunk update that is kept; empty for all of it.

  static LiveVersion keep_whole(const Entry& entry, int view_index) {
    return {&entry, view_index, entry.get_decoded_bytes()};
  }
  // The kept share of the stored payload.
  uint64_t get_payload_bytes() const {
    if (region.empty()) return entry->payload_bytes;
    return entry->is_coded() ? estimate_expanded_bytes(*entry, decoded_bytes)
                             : entry->estimate_stored_bytes(decoded_bytes);
  }
};

// Evaluates the preserved views of one chunk in ascending order. The records that are new in a view
// compete only with each other, and hide each older byte that they claim. So each record is
// overlaid once, rather than once per later view.
class ChunkLiveness {
 public:
  struct Visitors {
    // `hides_data` tells whether the view would show an older write without a kPunch.
    absl::FunctionRef<void(LiveVersion, bool hides_data)> add_version;
    absl::FunctionRef<void(const Entry&)> keep_range_tombstone;
  };

  // `enclosing_runs` is one run. The other arguments outlive the object.
  ChunkLiveness(std::string_view sort_key, const ObjectRangeTombstones& object_versions,
                const RunList& enclosing_runs, WorkSlicer& slicer, bool may_expand,
                Visitors visitors)
      : sort_key_(sort_key),
        object_versions_(object_versions),
        enclosing_runs_(enclosing_runs),
        slicer_(slicer),
        may_expand_(may_expand),
        visitors_(visitors),
        visible_bytes_(enclosing_runs.front()) {}

  // `versions` are those of `epochs`, which follow the previous view and end with this one. Returns
  // the payload bytes of the previous view that this one hides.
  Task<uint64_t> evaluate_view(int view_index, EpochRange epochs, std::span<const Entry> versions);

  // Both are about the last evaluated view.
  bool has_visible_data() const { return !visible_bytes_.is_empty(); }
  uint64_t get_visible_payload_bytes() const { return visible_payload_bytes_; }

 private:
  // What the parts of one record add up to.
  struct VisibleRecord {
    const Entry* entry = nullptr;
    uint64_t byte_count = 0;
    bool is_whole = false;
    bool has_too_many_runs = false;
    bool hides_data = false;
  };

  void add_runs(const VisiblePart& part);
  bool should_expand(const Entry& entry, uint64_t live_bytes) const;
  void finish_record(int view_index);
  Task<> collect_written_bytes(std::span<const Entry> versions, ByteSet& written_bytes);

  const std::string_view sort_key_;
  const ObjectRangeTombstones& object_versions_;
  const RunList enclosing_runs_;
  WorkSlicer& slicer_;
  const bool may_expand_;
  const Visitors visitors_;
  ByteSet visible_bytes_;  // Those that a kWrite or a kLostRegion supplies.
  uint64_t visible_payload_bytes_ = 0;
  size_t region_bytes_ = 0;  // Of all LiveVersion::region so far.
  VisibleRecord record_;
  RunList record_runs_;
};

}  // namespace epochstore::storage
