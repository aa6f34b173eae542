#pragma once

#include "server/read/read_memory.h"

namespace epochstore::server {

// `bounds` are those of `region`.
ReadCost estimate_region_cost(std::string_view region, const RegionBounds& bounds);

// Reads the encoded `region` within that cost, in slices if it has many runs. The result can be
// empty if nothing in it is written. The arguments outlive the task.
Task<Result<RegionData>> read_region(Runtime& runtime, storage::View& view, ObjectId object,
                                     const std::string& key, std::string_view region,
                                     const std::string& fill_value, bool omits_lost_bytes = false);

}  // namespace epochstore::server
