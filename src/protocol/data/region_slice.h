#pragma once

#include <optional>

#include "protocol/data/region.h"

// A box of a few bytes can have 32 million runs. These functions expand a part of it at a time.
namespace epochstore {

// Regions with more runs are read in slices.
inline constexpr size_t kMaxSliceRunCount = size_t{1} << 15;

// Returns an upper bound, in constant time for a list and in O(dimensions) for a box.
size_t estimate_run_count(std::string_view encoded);

// A sufficient test, in O(dimensions squared). It recognizes boxes that one dimension separates.
bool are_disjoint_boxes(std::string_view left, std::string_view right);

// The boundary before a run of an encoded list. A list can only be decoded forwards.
struct ListPosition {
  uint32_t encoded_offset = 1;  // The first byte is the tag.
  uint32_t chunk_offset = 0;    // The end of the previous run.
  uint32_t data_offset = 0;
};

// Replaces `runs` by the first `max_run_count` encoded runs that overlap `range`, uncut. Returns
// the offset of the first one in the region's data, or nothing if `encoded` is malformed up to
// there. A list is decoded from `position`, which is not above `range` and advances past `runs`.
std::optional<uint32_t> decode_region_slice(std::string_view encoded, Run range,
                                            size_t max_run_count, RunList& runs,
                                            ListPosition* position = nullptr);

// Expands the runs of a region that overlap `range`, in ascending slices.
class RegionCursor {
 public:
  // `position` is not above `range`.
  RegionCursor(std::string_view encoded, Run range, ListPosition position = {})
      : encoded_(encoded), range_(range), position_(position) {}

  // Replaces `runs` by the next slice, uncut. Returns false after the last or a malformed one.
  bool read_slice(RunList& runs);
  // The offset of the last slice in the region's data.
  uint32_t get_data_offset() const { return data_offset_; }
  const ListPosition& get_position() const { return position_; }

 private:
  std::string_view encoded_;
  Run range_;  // The part after the last slice.
  ListPosition position_;
  uint32_t data_offset_ = 0;
};

}  // namespace epochstore
