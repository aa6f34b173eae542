#pragma once

#include <string>
#include <vector>

#include "epochstore/types.h"

namespace epochstore::client {

// Finds disjoint strided boxes among the nonzero items of `mask`, which has one byte per element of
// `shape` in row-major order, and zeroes their items. A box is stored in a few bytes, and a list of
// its elements in two or more per contiguous run. Each box has at least `min_run_count` runs.
std::vector<Hyperslab> extract_strided_boxes(std::string& mask, const Shape& shape,
                                             uint64_t min_run_count);

}  // namespace epochstore::client
