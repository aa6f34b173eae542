#pragma once

#include "server/read/read_memory.h"

namespace epochstore::server {

// What the regions of one read have in common. The views outlive the read.
struct ChunkQuery {
  ObjectId object;
  std::string_view key;
  std::string_view fill_value;
  storage::RegionOptions options;
  bool omits_lost_bytes = false;
};

// `bounds` are those of `region`, with the `byte_count` of the part that `cells` selects.
ReadCost estimate_region_cost(std::string_view region, const RegionBounds& bounds,
                              const CellFilter& cells = {});

// Reads within the regions' costs, and returns one result for each, which can be empty if nothing
// is written. A region is read in slices if it has more than kMaxSliceRunCount runs, or with
// `omits_lost_bytes`; it must then be the only one. Fails with kInvalidArgument unless the selected
// cells have each `byte_count`, which the caller has reserved memory for.
Task<Result<std::vector<RegionData>>> read_regions(
    Runtime& runtime, storage::View& view, ChunkQuery chunk,
    std::span<const storage::RegionRequest> requests);

}  // namespace epochstore::server
