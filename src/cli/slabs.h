#pragma once

#include <functional>

#include "epochstore/status.h"
#include "epochstore/types.h"

namespace epochstore::cli {

// Splits `box` into boxes of at most `max_element_count` elements, and visits them so that their
// elements concatenate to those of `box` in row-major order. Stops at the first error.
Status visit_slabs(const Hyperslab& box, uint64_t max_element_count,
                   const std::function<Status(const Hyperslab&, uint64_t element_count)>& visit);

}  // namespace epochstore::cli
