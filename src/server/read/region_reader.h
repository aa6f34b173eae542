#pragma once

#include "server/read/read_memory.h"

namespace epochstore::server {

// The views outlive the read.
struct RegionQuery {
  ObjectId object;
  std::string_view key;
  std::string_view region;  // Valid.
  uint32_t byte_count = 0;  // What the caller has reserved memory for.
  std::string_view fill_value;
  storage::RegionOptions options;
  bool omits_lost_bytes = false;
};

// `bounds` are those of `region`, with the `byte_count` of the part that `cells` selects.
ReadCost estimate_region_cost(std::string_view region, const RegionBounds& bounds,
                              const CellFilter& cells = {});

// Reads within that cost, in slices if the region has many runs. The result can be empty if nothing
// is written. Fails with kInvalidArgument unless the selected cells have `query.byte_count` bytes.
Task<Result<RegionData>> read_region(Runtime& runtime, storage::View& view, RegionQuery query);

}  // namespace epochstore::server
