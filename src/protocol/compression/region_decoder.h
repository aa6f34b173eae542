#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "epochstore/status.h"
#include "protocol/compression/region_data.h"

namespace epochstore {

// All that the servers have returned for one region or value.
struct RegionParts {
  std::string_view region;  // Empty for a value.
  size_t byte_count = 0;    // Of the region's data or the value.
  std::string_view fill_value;
  std::span<const RegionData> parts;  // One per data fragment of `grid`.
  CellGrid grid;
};

// Passes the plain data to `append` in order. It decodes one block at a time, which thus stays in
// the processor's cache. Malformed parts fail with kCorruption, after at most `byte_count` bytes.
Status decode_region_data(const RegionParts& input,
                          absl::FunctionRef<void(std::string_view)> append);
Result<Buffer> decode_region_data(const RegionParts& input, BufferPool& pool);

}  // namespace epochstore
