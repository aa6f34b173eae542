#pragma once

#include <optional>

#include "protocol/data/region.h"

// A box of a few bytes can have 32 million runs. These functions expand a part of it at a time.
namespace epochstore {

// Regions with more runs are read in slices.
inline constexpr size_t kMaxSliceRunCount = size_t{1} << 15;

// Returns an upper bound, in constant time for a list and in O(dimensions) for a box.
size_t estimate_run_count(std::string_view encoded);

// Replaces `runs` by the first `max_run_count` encoded runs that overlap `range`, uncut. Returns
// the offset of the first one in the region's data, or nothing if `encoded` is malformed.
std::optional<uint32_t> decode_region_slice(std::string_view encoded, Run range,
                                            size_t max_run_count, RunList& runs);

}  // namespace epochstore
